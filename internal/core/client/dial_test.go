package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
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

// The story of seed 40472078860566. One member keeps restarting, which says nothing about the way to the servers.
func TestClientDialsItsServersThoughAMemberKeepsReturning(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"steady", "flapping"}})
	s.know(1, "primary", "standby1", "standby2")
	s.call(1)
	var dialled []ids.Address
	for i := range 40 {
		dialled = append(dialled, streamed(s.record(500*ms, func(to ids.Address, r wire.Request) {
			if to == "steady" || to == "flapping" && i%5 == 4 {
				s.refuse(r, wire.NoPrimary)
			}
		}))...)
		if i == 19 { // The last of the servers may only now have come within reach.
			dialled = nil
		}
	}
	for _, server := range []ids.Address{"primary", "standby1", "standby2"} {
		if !slices.Contains(dialled, server) {
			t.Errorf("in 10 s the client did not dial %s, but only %v", server, dialled)
		}
	}
}
