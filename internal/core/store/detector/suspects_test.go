package detector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/grant"
)

// fleet is a detector and some live servers under the shortest lease, each of which leads a group.
type fleet struct {
	*Detector
	catalog *catalog.Catalog
	now     clock.Instant
	round   lease.Round
}

func newFleet(servers int) *fleet {
	f := &fleet{Detector: New(0), catalog: catalog.New(), now: clock.Instant(time.Hour)}
	apply := func(command catalog.Command) {
		command.Time = stamp.Second
		f.catalog.Apply(ids.Position{Term: 1, Revision: f.catalog.Applied.Revision + 1}, &command)
	}
	apply(catalog.Command{Restart: &catalog.Restart{Cluster: 1, Peers: []ids.Address{"a:1", "b:1", "c:1", "d:1"}}})
	for i := range ids.Incarnation(servers) {
		address, register := ids.Address(fmt.Sprint("s:", i)), &catalog.Register{Lease: lease.AdaptiveCap, Seen: f.catalog.Changed}
		apply(catalog.Command{Proposal: &catalog.Proposal{Server: address, Incarnation: i + 1, Register: register}})
		f.At(f.now, f.catalog).Expect(f.Add(f.now, address, i+1), f.catalog.Servers[address])
	}
	layout := catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 30, Tenants: 30}}
	apply(catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{layout}}})
	f.run(time.Second, 0, 0)
	return f
}

// run lets the servers renew until some are suspected, or for a time. The first few are silent, and the next few lose their grants.
func (f *fleet) run(limit time.Duration, silent, lossy int) (suspects []ids.Incarnation, took time.Duration) {
	interval := lease.Interval(lease.Min)
	for ; took < limit && len(suspects) == 0; took += interval {
		f.now, f.round = f.now.Add(interval), f.round+1
		j := f.At(f.now, f.catalog)
		for i, c := range f.All()[silent:] {
			renew := msg.Renew{Round: f.round, Completed: f.round - 1, Length: lease.Min, View: f.catalog.Changed, Ready: true, Missed: i < lossy}
			j.Observe(c, &grant.Renewal{Renew: renew, From: c.Address, Arrived: f.now, Gap: interval}, 0, ids.Position{})
		}
		suspects, _ = j.Suspects(0, func(ids.Address) uint64 { return 0 }, clock.Never)
	}
	return suspects, took
}

func TestWhoIsSuspectedAndHowSoon(t *testing.T) {
	const servers, never = 6, 20 * time.Second
	for name, test := range map[string]struct {
		silent, lossy, suspects int
		earliest, latest        time.Duration
	}{
		"none is in trouble":              {0, 0, 0, never, 2 * never},
		"one is silent":                   {1, 0, 1, lease.Min / 2, 2 * lease.Min},
		"as many as the allowance covers": {allowance, 0, allowance, lease.Min / 2, 2 * lease.Min},
		"more than it covers":             {allowance + 1, 0, allowance + 1, lease.TroubleCap / 2, 2 * lease.TroubleCap},
		"all are silent":                  {servers, 0, 0, never, 2 * never},
		"one loses its grants":            {0, 1, 1, lease.AdaptiveCap / 4, 2 * lease.AdaptiveCap},
		"two lose their grants":           {0, 2, 2, sharedPatience, 2 * sharedPatience},
		"all lose their grants":           {0, servers, 0, never, 2 * never},
	} {
		suspects, took := newFleet(servers).run(never, test.silent, test.lossy)
		right := len(suspects) == test.suspects && !slices.ContainsFunc(suspects, func(s ids.Incarnation) bool { return int(s) > test.suspects })
		if !right || took < test.earliest || took > test.latest {
			t.Errorf("%s: %v are suspected after %v; want the first %d, after %v to %v", name, suspects, took, test.suspects, test.earliest, test.latest)
		}
	}
}

// One server's renewal has been read since the stall, and the other's still waits in the socket.
func TestMembersOwnStallIsNoServersSilence(t *testing.T) {
	for _, excused := range []bool{true, false} {
		f := newFleet(2)
		due := f.now
		f.now = f.now.Add(time.Second)
		if excused {
			f.ExcuseStall(f.now, due, 0)
		}
		if suspects, _ := f.run(lease.Min/2, 1, 0); (len(suspects) == 0) != excused {
			t.Errorf("after a stall that was excused (%t), %v are suspected", excused, suspects)
		}
	}
}

func TestClaimsAgainstASilentPrimaryWaitForGoodOnlyIfItHasHungUp(t *testing.T) {
	f := newFleet(6)
	dead, paused := f.All()[0].Address, f.All()[1].Address
	f.catalog.Servers[dead].Adaptive, f.catalog.Servers[paused].Adaptive = true, true
	f.NoteHangUp(f.now, dead)
	j := f.At(f.now.Add(2*time.Second), f.catalog)
	if !j.HoldsBackClaims(f.catalog.Servers[dead]) {
		t.Error("claims against a dead process go to the log")
	}
	if j.HoldsBackClaims(f.catalog.Servers[paused]) {
		t.Error("claims against a primary that has been silent for 2 s are still held back")
	}
}

func TestSilentMemberOfAnotherZoneDoesNotHastenAFailover(t *testing.T) {
	const lost = allowance + 1
	for zone, hastens := range map[string]bool{"lost": true, "": true, "other": false} {
		f := newFleet(3 * lost)
		for _, c := range f.All()[:lost] {
			f.catalog.Servers[c.Address].Zone = "lost"
		}
		f.NoteSilentMembers([]string{zone})
		if suspects, took := f.run(time.Second, lost, 0); len(suspects) != lost || (took < togetherSilence) != hastens {
			t.Errorf("beside a silent member of zone %q, %v are suspected after %v", zone, suspects, took)
		}
	}
}
