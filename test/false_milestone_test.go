package test

import (
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// These tests use the theft of stolen_server_test.go.

// serveFromAnotherHistory gives each client one value, with a milestone that the cluster lacks. It does so in the server's
// place, which it then leaves.
func (s *theft) serveFromAnotherHistory(value tso.Timestamp, clients ...map[string]*tso.Client) {
	for _, other := range without(s.Servers(), s.server) { // No standby may answer first.
		other.Pause()
		defer other.Resume()
	}
	s.server.Kill()
	answer := func(wire.Request) wire.Reply {
		return wire.Reply{Verdict: wire.Issued, First: stamp.Timestamp(value), Milestone: ids.MilestoneOf(5, endOfTime)}
	}
	defer s.answerAt(s.server.Address, answer).Close()
	_, streams := answerStreamsAt(s.t, s.key, s.server.Address, answer)
	defer streams.Stop()
	for _, some := range clients {
		for name, client := range some {
			if got, err := client.Next(deadline(s.t, promise), 1); got != value {
				s.t.Fatalf("the client of %s got %d, %v, and not the stand-in's value", name, got, err)
			}
		}
	}
}

func TestStolenServerCannotPlantAMilestoneForGood(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	busy, idle := s.eachTransport(), s.eachTransport()
	s.serveFromAnotherHistory(1, busy, idle)
	for _, client := range busy {
		defer keepCalling(client)()
	}
	s.revoke()
	for _, clients := range []map[string]*tso.Client{busy, idle} {
		for _, client := range clients {
			s.expectTrueValue(client)
		}
	}
}

// Here the stand-in is an honest server of the real store, which has changed its members and advanced the tenant. The
// cluster plays a second store.
func TestOneValueKeepsAClientUnderTLSOutOfASecondStore(t *testing.T) {
	stayOutOfASecondStore(t, func(*theft) {})
}

// To the client, that looks like the revocation of a thief who has made the milestone up.
func TestClientStaysOutOfASecondStoreInWhichAKeyIsRevoked(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `went back to`) {
		return
	}
	stayOutOfASecondStore(t, func(s *theft) {
		s.run("cert revoke %s", certificateIn(certificatesOf(without(s.Servers(), s.server)[0])))
	})
}

func stayOutOfASecondStore(t *testing.T, meanwhile func(*theft)) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	clients, before := s.eachTransport(), s.last+tso.Timestamp(stamp.Span(time.Hour))
	s.serveFromAnotherHistory(before, clients)
	s.restart(s.server)
	meanwhile(s)
	s.expectTrueValue(s.client)
	for name, client := range clients {
		if got, err := client.Next(deadline(t, promise), 1); err == nil {
			t.Errorf("the client of %s went back to %d from %d", name, got, before)
		}
	}
}
