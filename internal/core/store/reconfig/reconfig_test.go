package reconfig

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/view"
)

// store is the leader "a" of four healthy members. It commits whatever it proposes at once.
type store struct {
	Leader
	down []ids.Address
}

func newStore() *store {
	s := &store{Leader: Leader{Now: clock.Instant(time.Hour), Catalog: catalog.New(), Peers: new(peers.Table), LongestLease: time.Second}}
	s.Hears = func(address ids.Address) bool { return !slices.Contains(s.down, address) }
	s.Catalog.Membership = view.Membership{Members: []ids.Address{"a", "b", "c", "d"}, Since: ids.Position{Term: 1, Revision: 1}}
	s.pass(0)
	s.pass(time.Minute)
	return s
}

// pass lets time go by, in which every process that is up applies and saves the present membership.
func (s *store) pass(d time.Duration) {
	s.Now = s.Now.Add(d)
	current := &s.Catalog.Membership
	s.Peers.Advance(s.Now)
	s.Peers.Set("a", slices.Sorted(slices.Values(current.Followers())), current.Has)
	for _, p := range s.Peers.All {
		if s.Hears(p.Address) {
			p.Heard = s.Now
			p.Heartbeat = msg.Heartbeat{Proven: true, Healthy: true, CanCommit: true, Build: version.Named("")}
			p.Heartbeat.Membership = msg.MembershipReport{Applied: current.Since, Saved: current.Since}
		}
	}
	s.commit(s.Spread.Follow(s.Now, *current, s.Peers))
}

func (s *store) commit(next *view.Membership) {
	if next == nil {
		return
	}
	if !slices.Equal(next.Members, s.Catalog.Membership.Members) {
		next.Since.Revision++
	}
	s.Catalog.Membership = *next
}

// repeat gives a command for a minute, and returns the members after each change, and the least time between two changes.
func (s *store) repeat(op catalog.Operation) (changes string, closest time.Duration) {
	const interval = 100 * time.Millisecond
	closest, changed := time.Hour, clock.Instant(0)
	for range time.Minute / interval {
		before := s.Catalog.Membership.Since
		if op.Replacement != "" && !s.Catalog.Membership.Has(op.Server) { // An operator's command follows the removal with the addition.
			op = catalog.Operation{Kind: catalog.AddMember, Server: op.Replacement, Members: op.Members}
		}
		s.commit(s.Toward(op).Propose)
		if s.Catalog.Membership.Since != before {
			changes += fmt.Sprint(s.Catalog.Membership.Members)
			closest, changed = min(closest, s.Now.Sub(changed)), s.Now
		}
		s.pass(interval)
	}
	return changes, closest
}

func TestStepsOfAChange(t *testing.T) {
	replace := catalog.Operation{Kind: catalog.RemoveMember, Server: "d", Replacement: "e"}
	destroyed := replace
	destroyed.Members = []ids.Address{"d"}
	for name, test := range map[string]struct {
		op   catalog.Operation
		down []ids.Address
		want string
	}{
		"a healthy member is removed after its replacement is added": {replace, nil, "[a b c d e][a b c e]"},
		"a dead member is removed first":                             {destroyed, []ids.Address{"d"}, "[a b c][a b c e]"},
		"a disk that may come back holds up the second change":       {replace, []ids.Address{"d"}, "[a b c]"},
		"nothing changes for a replacement that does not run":        {replace, []ids.Address{"e"}, ""},
		"no removal leaves too few healthy members":                  {catalog.Operation{Kind: catalog.RemoveMember, Server: "d"}, []ids.Address{"c"}, ""},
	} {
		s := newStore()
		s.down = test.down
		s.pass(time.Second)
		if got, closest := s.repeat(test.op); got != test.want || closest < lease.GrantLength(s.LongestLease) {
			t.Errorf("%s: the members were %q, with changes %v apart; want %q, and the leases to run out between", name, got, closest, test.want)
		}
	}
}

func TestLeaderHandsOverBeforeItIsRemoved(t *testing.T) {
	if step := newStore().Toward(catalog.Operation{Kind: catalog.RemoveMember, Server: "a"}); step.Propose != nil || !step.HandOver {
		t.Errorf("the step is %+v", step)
	}
}
