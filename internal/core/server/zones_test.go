package server

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestARequestsZoneIsTheOneThatItNamesOrThatOfItsNearestServer(t *testing.T) {
	const apart, together = time.Millisecond, 100 * time.Microsecond
	for _, c := range []struct {
		round       time.Duration
		names, want string
	}{
		{together, "west", "west"}, {apart, "west1", "west"},
		{together, "west1", ""}, {apart, "no server's", ""},
	} {
		s := beginBusy(t)
		s.config.Zone = "east"
		s.traffic.queue.add(s.at, c.round)
		s.learnZones()
		if got := s.zoneOf(&pending{Request: wire.Request{Zone: wire.ZoneTag(c.names)}}); got != wire.ZoneTag(c.want) {
			t.Errorf("%+v: got zone %d", c, got)
		}
	}
}

// Clients of every release name a nearest server, and noise that follows load can mislead the best of them.
func TestAmidNoiseANearestServerCountsOnlyIfSomeMembersAreNearerThanOthers(t *testing.T) {
	for apart, want := range map[time.Duration]string{0: "", 2 * time.Millisecond: "west"} {
		s, noise := beginBusy(t), rand.New(rand.NewPCG(1, 2))
		s.config.Zone = "east"
		for range 10 {
			for range 100 {
				s.at = s.at.Add(10 * time.Millisecond)
				var round time.Duration
				for i, m := range s.store.members {
					round = time.Millisecond/2 + time.Duration(min(i, 1))*apart + time.Duration(noise.ExpFloat64()*float64(10*time.Millisecond))
					m.noteDistance(round)
				}
				s.traffic.queue.add(s.at, round)
			}
			s.learnZones()
		}
		if got := s.zoneOf(&pending{Request: wire.Request{Zone: wire.ZoneTag("west1")}}); got != wire.ZoneTag(want) {
			t.Errorf("with zones %v apart, got zone %d; want that of %q", apart, got, want)
		}
	}
}

func TestAVeryBusyTenantsForwardersStandForTheirClientsZone(t *testing.T) {
	s := beginBusy(t)
	s.config.Zone, s.busy.tenants[1] = "east", true
	s.learnZones()
	busy := pending{Request: wire.Request{Tenant: 1}, asker: msg.Peer("west1"), fromPeer: true}
	quiet := pending{Request: wire.Request{Tenant: 3}, asker: msg.Peer("west1"), fromPeer: true}
	if s.zoneOf(&busy) != wire.ZoneTag("west") || s.zoneOf(&quiet) != 0 {
		t.Errorf("got zones %d and %d; want the west, and none for a quiet tenant", s.zoneOf(&busy), s.zoneOf(&quiet))
	}
}
