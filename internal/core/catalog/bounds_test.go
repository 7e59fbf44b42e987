package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// allPass has every group's primary say that it has passed a value.
func (s *fixture) allPass(value stamp.Timestamp) {
	for _, g := range s.GroupsWhere(nil) {
		s.from(g.Primary, Proposal{Raise: []Raise{{Group: g.ID, Epoch: g.Epoch}}, Passed: value})
	}
}

func (s *fixture) minimum() stamp.Timestamp {
	low, _ := s.Bounds()
	return low
}

func TestMinimumFollowsThePrimariesAsFarAsTheStoresTime(t *testing.T) {
	s := small(t)
	s.allPass(dawn - 5)
	if got := s.minimum(); got != dawn-5 {
		t.Errorf("the minimum is %d; want %d", got, dawn-5)
	}
	s.allPass(stamp.Max)
	s.allPass(0)
	if got := s.minimum(); got != s.Time {
		t.Errorf("the minimum is %d; want %d", got, s.Time)
	}
}

func TestGroupHasNotPassedAFloorOfWhichItsPrimaryMayNotHaveHeard(t *testing.T) {
	s := small(t)
	before := s.Groups[2].Passed
	s.do(move(2, 5))
	if g := s.Groups[2]; g.Passed != before || g.Floor <= before {
		t.Errorf("with a floor of %d, it went from %d to %d", g.Floor, before, g.Passed)
	}
}

func TestNewIssuerStartsAboveTheMinimumThoughTheClocksWereSetBack(t *testing.T) {
	changes := map[string]func(*fixture, *Closing){"failover": func(s *fixture, _ *Closing) { s.killKnowing("s1", Taken{}) }}
	for _, name := range []string{"split", "handover", "leave"} {
		changes[name] = plannedChanges[name]
	}
	for name, change := range changes {
		s := small(t)
		s.allPass(0) // It raises the ceilings.
		s.now += stamp.Second
		s.allPass(s.now)
		low := s.minimum()
		s.now -= stamp.Second / 2
		change(s, &Closing{})
		if floor := s.GroupOf(5).Floor; floor < low || low <= s.now {
			t.Errorf("after a %s at %d, the floor is %d, and the minimum was %d", name, s.now, floor, low)
		}
	}
}

func TestMaximumCoversAdvancedAndDeletedTenants(t *testing.T) {
	for _, tenant := range []ids.TenantID{1, 5} {
		s := small(t)
		offset, _ := s.OffsetOf(tenant)
		received := s.Groups[1].Ceiling + offset
		s.do(remove(tenant))
		s.doWith(handover("s2", 1), "s1", &Closing{})
		for _, c := range []*Catalog{s.Catalog, s.Clone()} {
			if _, high := c.Bounds(); high < received {
				t.Errorf("tenant %d may have received %d above the maximum", tenant, received-high)
			}
		}
	}
}

func TestNoGroupPassesAnythingBeforeTheUpgrade(t *testing.T) {
	s := smallAt(t, version.Bounds-1)
	s.allPass(dawn)
	if passed := s.Groups[1].Passed; passed != 0 {
		t.Errorf("an older build could not read that a group has passed %d", passed)
	}
}
