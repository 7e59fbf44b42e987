package homes

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
)

const unknown, here, east, west = 0, 1, 2, 3

// server leads the only group.
type server struct {
	*Tracker
	view view.View
	now  clock.Instant
}

func newServer() *server {
	s := &server{Tracker: &Tracker{Zone: here}, view: view.New(), now: clock.Instant(time.Hour)}
	s.view.Groups[1], s.view.Owners = &view.Group{ID: 1, Primary: "self"}, owners.RoundRobin(3*generation, 1)
	return s
}

func (s *server) ask(tenant ids.TenantID, each uint32, zones ...uint16) {
	var vote Vote
	for _, zone := range zones {
		vote.Add(zone, each)
	}
	s.Note(s.now, time.Second, tenant, vote)
}

func (s *server) report() []msg.Stray {
	defer func() { s.now = s.now.Add(time.Second) }()
	return s.TakeStrays(s.now, &s.view, "self")
}

// secondsUntilStray has tenant 1 ask from some zones in every second, and returns 0 if a minute does not make it a stray.
func (s *server) secondsUntilStray(zones ...uint16) int {
	for second := 1; second <= 60; second++ {
		s.ask(1, 1, zones...)
		if len(s.report()) > 0 {
			return second
		}
	}
	return 0
}

func TestATenantIsAStrayOnlyIfOneOtherZoneSendsMostOfItsRequests(t *testing.T) {
	for _, c := range []struct {
		zones []uint16
		want  int
	}{
		{[]uint16{east}, firstStreak}, {[]uint16{here, east, east, east}, firstStreak},
		{[]uint16{here}, 0}, {[]uint16{east, west}, 0}, {[]uint16{here, east}, 0}, {[]uint16{unknown, unknown, east}, 0},
	} {
		if got := newServer().secondsUntilStray(c.zones...); got != c.want {
			t.Errorf("requests from zones %v made a stray after %d s; want %d", c.zones, got, c.want)
		}
	}
}

func TestEachChangeOfHomeTakesMoreEvidence(t *testing.T) {
	s := newServer()
	for i, want := range []int{2, 8, 32, 32} {
		if got := s.secondsUntilStray(uint16(east + i%2)); got != want {
			t.Fatalf("home number %d took %d s; want %d", i+1, got, want)
		}
	}
}

func TestAStrayIsReportedUntilItLeavesFallsSilentOrIsPinned(t *testing.T) {
	for name, end := range map[string]func(*server){
		"leaves":       func(s *server) { s.view.Groups[1].Primary = "other" },
		"falls silent": func(s *server) { s.now = s.now.Add(strayLife) },
		"is pinned":    func(s *server) { s.view.Groups[1].Pinned = true },
		"is deleted":   func(s *server) { s.view.Owners = owners.Table{} },
	} {
		s := newServer()
		s.secondsUntilStray(east)
		if got, want := s.report(), (msg.Stray{Tenant: 1, Group: 1, Home: east, PerMinute: 60}); len(got) != 1 || got[0] != want {
			t.Fatalf("the next report has %v; want %v", got, want)
		}
		end(s)
		if got := s.report(); len(got) > 0 {
			t.Errorf("a stray that %s is still reported: %v", name, got)
		}
	}
}

func TestACrowdOfStraysTakesBoundedRoomAndHidesNoOtherHome(t *testing.T) {
	s := newServer()
	for tenant := range ids.TenantID(3 * generation) {
		for range firstStreak {
			s.now = s.now.Add(time.Microsecond)
			s.ask(tenant+1, uint32(tenant+1), uint16(west-min(tenant, 1)))
		}
	}
	strays := s.report()
	if len(strays) != 1+maxListed || strays[0].Tenant != 1 || strays[1].Tenant != 3*generation {
		t.Errorf("got %d strays, the first %v; want the one from the west, and the busiest %d from the east", len(strays), strays[:2], maxListed)
	}
	if kept := len(s.recent) + len(s.older); kept > 2*generation {
		t.Errorf("%d tenants are remembered; want %d at most", kept, 2*generation)
	}
}
