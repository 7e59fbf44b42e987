package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

const us = time.Microsecond

// survey makes so many calls for tenant 1, whose servers are a, b and c at some distances, and each up to 1 ms late. A server
// with no distance is dead. It returns the zone that the last request named, and the number of probes.
func (s *fixture) survey(calls int, distances map[ids.Address]time.Duration) (zone uint16, probes int) {
	s.know(1, "a", "b", "c")
	noise := rand.New(rand.NewPCG(3, 4))
	for range calls {
		s.call(1)
		for sent := s.take(); len(sent) > 0; sent = s.take() {
			to, request := sent[0].To, sent[0].Requests[0]
			if len(sent) > 1 || sent[0].Stream || (to == "a") == (request.Mode == wire.Locate) {
				s.Fatalf("sent %+v; want a datagram with a request to the primary, or a probe to a standby", sent)
			}
			reply := wire.Reply{ID: request.ID, Verdict: wire.Issued, First: 1, Held: 2 * ms}
			if request.Mode == wire.Locate {
				reply = wire.Reply{ID: request.ID, Verdict: wire.Redirected}
				probes++
			}
			zone = request.Zone
			if distances[to] > 0 {
				s.pass(distances[to] + reply.Held + time.Duration(noise.Float64()*noise.Float64()*float64(ms)))
				s.core.Receive(s.at, &reply, false)
				s.flush()
			}
		}
	}
	return zone, probes
}

func TestAClientNamesItsNearestServerOnlyIfOthersAreFar(t *testing.T) {
	for _, c := range []struct {
		a, b, c time.Duration
		want    string
	}{
		{400 * us, 2 * ms, 2 * ms, "a"}, {ms, ms, 100 * us, "c"}, {ms, 0, 100 * us, "c"},
		{100 * us, 50 * us, 200 * us, ""}, {4 * ms, 3 * ms, 4 * ms, ""}, {ms, 0, 0, ""},
	} {
		zone, probes := newFixture(t, Config{}).survey(20_000, map[ids.Address]time.Duration{"a": c.a, "b": c.b, "c": c.c})
		if zone != wire.ZoneTag(c.want) || probes > 48 {
			t.Errorf("%+v: the client named zone %d, after %d probes; want %d, and 48 at most", c, zone, probes, wire.ZoneTag(c.want))
		}
	}
}

func TestAClientFindsOutThatAnotherServerIsNowTheNearest(t *testing.T) {
	s := newFixture(t, Config{})
	s.survey(5000, map[ids.Address]time.Duration{"a": ms, "b": 50 * us, "c": ms})
	s.pass(10 * time.Minute)
	if zone, _ := s.survey(5000, map[ids.Address]time.Duration{"a": ms, "b": ms, "c": 100 * us}); zone != wire.ZoneTag("c") {
		t.Errorf("the client names zone %d; want that of c", zone)
	}
}

func TestAClientThatIsToldItsZoneNamesThatAndSendsNoProbe(t *testing.T) {
	zone, probes := newFixture(t, Config{Zone: "east"}).survey(5000, map[ids.Address]time.Duration{"a": ms, "b": 100 * us, "c": ms})
	if zone != wire.ZoneTag("east") || probes > 0 {
		t.Errorf("the client named zone %d, after %d probes", zone, probes)
	}
}
