package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// The store is down, and the servers say so in datagrams, though slowly. Every client of the fleet is in the same position.
func TestClientSeldomDialsWhileServersAnswerDatagrams(t *testing.T) {
	s := begin(t)
	s.call(1)
	toServers, toStore := 0, 0
	for range 40 {
		sends := s.record(500*time.Millisecond, silence)
		for _, send := range sends {
			isServer := send.To != "store"
			switch {
			case send.Stream && isServer:
				toServers++
			case send.Stream:
				toStore++
			}
			if isServer {
				s.park(send.Requests[0], wire.NoLease)
			}
		}
	}
	if toServers > 0 || toStore == 0 || toStore > 12 {
		t.Errorf("in 20 s the client dialled servers %d times, and the store %d times", toServers, toStore)
	}
}

func TestClientDialsNoOtherProcessWhileAStreamIsExpected(t *testing.T) {
	s := begin(t)
	s.core.ExpectStream(s.at.Add(3 * time.Second))
	s.call(1)
	if dialled := streamed(s.record(2900*ms, silence)); len(dialled) > 0 {
		t.Errorf("dialled %v while a stream was opening", dialled)
	}
	if len(streamed(s.record(time.Second, silence))) == 0 {
		t.Error("the stream never opened, and the client dialled no other")
	}
}
