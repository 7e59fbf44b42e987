package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// With three groups, init puts tenant 1 in group A, 2 in B, 3 in C, 4 in A, and so on.
const (
	groupA = 1
	groupB = 2
	groupC = 3
)

// hour is an hour in timestamps.
const hour = uint64(time.Hour/time.Millisecond) << 18

// pushAhead puts a group ahead of real time, and its first tenant an hour further, and has each of its tenants take
// a value there. A later issuer that drops the floor or the offset then goes backward; among synchronised clocks it would get away with it.
func (r *rig) pushAhead(group uint64) {
	r.t.Helper()
	g := r.status().Group(group)
	if r.ahead {
		for range 8 { // In a group that is far ahead, each of these gains what a failover would.
			r.run("tenant advance %d --to %d", g.Tenants[0], r.ceilingOf(g.Tenants[0]))
		}
	}
	to, err := r.PushAhead(deadline(r.t, patience), g.Tenants[0])
	r.must(err)
	if got := r.get(g.Tenants[0]); got <= to {
		r.t.Fatalf("after an advance to %d, tenant %d got %d", to, g.Tenants[0], got)
	}
	r.serves(g.Tenants...)
}

func (r *rig) ceilingOf(tenant uint64) uint64 {
	r.t.Helper()
	ceiling, err := r.CeilingOf(deadline(r.t, patience), tenant)
	r.must(err)
	return ceiling
}

func (r *rig) get(tenant uint64) uint64 {
	r.t.Helper()
	timestamp, err := strconv.ParseUint(strings.TrimSpace(r.run("get %d", tenant)), 10, 64)
	r.must(err)
	return timestamp
}

// split returns the new group.
func (r *rig) split(group uint64, tenants ...uint64) uint64 {
	r.t.Helper()
	var result struct{ Group uint64 }
	r.must(json.Unmarshal([]byte(r.run("group split %d --tenants %s --json", group, join(tenants, ","))), &result))
	return result.Group
}

// expectIn checks that tenants are in a group, and are served there.
func (r *rig) expectIn(group uint64, tenants ...uint64) {
	r.t.Helper()
	status := r.status()
	for _, tenant := range tenants {
		if got := status.GroupOf(tenant).ID; got != group {
			r.t.Fatalf("tenant %d is in group %d; want %d", tenant, got, group)
		}
	}
	r.serves(tenants...)
}

func (r *rig) expectGone(group uint64) {
	r.t.Helper()
	if g := r.status().Group(group); g.ID != 0 {
		r.t.Errorf("group %d still exists: %+v", group, g)
	}
}

// expectNoChange checks that during leaves every group as it was, and does not lift it by an hour.
func (r *rig) expectNoChange(during func()) {
	r.t.Helper()
	before := r.status()
	during()
	after := r.status()
	for i, g := range after.Groups {
		if was := before.Group(g.ID).Ceiling; g.Ceiling-was < hour/2 {
			after.Groups[i].Ceiling = was // Ceilings follow the clock.
		}
	}
	if !reflect.DeepEqual(before.Groups, after.Groups) || !reflect.DeepEqual(before.Offsets, after.Offsets) || len(after.Transfers) > 0 {
		r.t.Errorf("the cluster changed from\n%+v\nto\n%+v", before, after)
	}
}

func startTransfers(t *testing.T, s shape) *rig {
	t.Helper()
	s.Lease, s.ahead = longLease, true
	r := start(t, s)
	r.pushAhead(groupA)
	return r
}

func TestTenantMovesThereAndBack(t *testing.T) {
	r := startTransfers(t, shape{})
	r.run("tenant move 1 4 --to %d", groupB)
	r.expectIn(groupB, 1, 4)

	r.pushAhead(groupB)
	r.run("tenant move 1 4 --to %d", groupA)
	r.expectIn(groupA, 1, 4)
}

func TestSplitAndMergeStraightBack(t *testing.T) {
	r := startTransfers(t, shape{})
	for _, pause := range []bool{false, true, false} {
		child := r.split(groupA, 1, 4, 7)
		if pause {
			r.expectIn(child, 1, 4, 7)
			r.pushAhead(child)
		}
		r.run("group merge %d --into %d", child, groupA)
		r.expectIn(groupA, 1, 4, 7)
		r.expectGone(child)
	}
}

func TestMergeCarriesTheHighestCeilingOfAllSources(t *testing.T) {
	r := startTransfers(t, shape{groups: 4})
	r.pushAhead(groupB)
	r.pushAhead(groupB)
	r.pushAhead(groupC)
	r.run("group merge %d %d %d --into 4", groupA, groupB, groupC)
	r.expectIn(4, r.tenants...)
}

// Nothing here is helped along by a request that happens to arrive.
func TestIdleAndEmptyGroupsTransferToo(t *testing.T) {
	r := startTransfers(t, shape{tenants: 2, idle: true}) // Group C is empty.
	r.run("group merge %d --into %d", groupA, groupC)
	r.expectIn(groupC, 1)

	r.run("tenant move 1 --to %d", groupB)
	r.run("group handover %d --to %s", groupC, without(r.Servers(), r.primary(groupC))[0].Address)
	r.run("group merge %d --into %d", groupC, groupB)
	r.expectIn(groupB, 1, 2)
	r.expectGone(groupC)
}

// The first primary must not pick its old allocator up again.
func TestHandoverThereAndBack(t *testing.T) {
	r := startTransfers(t, shape{Config: cluster.Config{Servers: 4}})
	home := r.primary(groupA)
	for _, away := range without(r.Servers(), home) { // Two standbys and a non-member.
		for _, to := range []*cluster.Process{away, home} {
			r.run("group handover %d --to %s", groupA, to.Address)
			if got := r.primary(groupA); got != to {
				t.Fatalf("after a handover to %v, the primary is %v", to, got)
			}
			r.pushAhead(groupA)
		}
	}
}

func TestRecreatedTenantContinuesAboveItsPast(t *testing.T) {
	r := startTransfers(t, shape{})
	const tenant = 1000 // Outside the load, which expects its tenants to exist.
	r.run("tenant create %d --group %d", tenant, groupA)
	r.expectIn(groupA, tenant)
	past := r.get(tenant)

	r.run("tenant delete %d", tenant)
	for _, p := range r.Processes() {
		if got := post(deadline(t, promise), fmt.Sprint(tenant), "", p.Address); got.status != http.StatusNotFound {
			t.Errorf("asked for a deleted tenant, %v answered %+v; want 404", p, got)
		}
	}

	r.run("tenant create %d --group %d", tenant, groupB)
	r.expectIn(groupB, tenant)
	if got := r.get(tenant); got <= past {
		t.Errorf("the recreated tenant got %d, after %d in its first life", got, past)
	}
}

func TestOverlappingTransfersQueue(t *testing.T) {
	r := startTransfers(t, shape{})
	var commands []func()
	for tenant := range uint64(9) { // Round a ring: A to B, B to C, C to A.
		commands = append(commands, r.begin("tenant move %d --to %d", tenant+1, (tenant+1)%3+1))
	}
	for _, wait := range commands {
		wait()
	}
	r.expectIn(groupB, 1, 4, 7)
	r.expectIn(groupC, 2, 5, 8)
	r.expectIn(groupA, 3, 6, 9)
}

func TestMergeOutlivesItsCommand(t *testing.T) {
	r := startTransfers(t, shape{})
	source := r.primary(groupA)
	source.Pause()
	command, kill := context.WithCancel(t.Context())
	defer kill()
	go r.Run(command, words("group merge %d --into %d", groupA, groupB)...)
	r.awaitTransfer(groupA, "sealed")

	kill()
	source.Resume()
	r.await("the merge is over", func(s cluster.Status) bool { return s.Group(groupA).ID == 0 })
	r.expectIn(groupB, 1)
}

func TestRepeatingACommandChangesNothing(t *testing.T) {
	r := startTransfers(t, shape{})
	for _, command := range []string{
		"init --groups 3 --tenants 60",
		"tenant create 1000 --group 1",
		fmt.Sprintf("tenant advance 1 --to %d", r.get(1)+hour),
		"tenant move 1 --to 2",
		"tenant delete 1000",
		"group split 1 --tenants 4,7",
		"group merge 1 --into 3",
		"group handover 2 --to " + r.primary(groupC).Address,
		"server drain " + r.primary(groupC).Address,
	} {
		r.run("%s", command)
		r.expectNoChange(func() { r.run("%s", command) })
	}
}

func TestImpossibleRequestSaysWhyAndChangesNothing(t *testing.T) {
	r := startTransfers(t, shape{})
	r.expectNoChange(func() {
		for _, request := range []struct{ command, mention string }{
			{"group merge 1 --into 1", "itself"},
			{"group merge 2 1 --into 1", "itself"},
			{"group merge 77 --into 1", "group 77"},
			{"group merge 1 77 --into 2", "group 77"},
			{"group merge 1 --into 77", "group 77"},
			{"group split 1 --tenants 1,2", "tenant 2"},
			{"group split 77 --tenants 1", "group 77"},
			{"group handover 1 --to 127.0.0.1:1", "127.0.0.1:1"},
			{"server drain 127.0.0.1:1", "127.0.0.1:1"},
			{"tenant move 1 --to 77", "group 77"},
			{"tenant move 1 7777 --to 2", "tenant 7777"},
			{"tenant create 7777 --group 77", "group 77"},
			{"tenant advance 2 --to 18446744073709551615 --force", "overflow"},
			{fmt.Sprintf("tenant advance 2 --to %d", r.get(2)+48*hour), "--force"},
			{"init --groups 0 --tenants 7", "groups"},
			{"init --groups 5 --tenants 7", "already"},
		} {
			rejects(t, r.Cluster, request.command, request.mention)
		}
	})
}

func (r *rig) awaitTransfer(source uint64, state string) {
	r.t.Helper()
	r.await(fmt.Sprintf("the transfer from group %d is %s", source, state), func(s cluster.Status) bool {
		return slices.ContainsFunc(s.Transfers, func(t cluster.Transfer) bool { return t.Source == source && t.State == state })
	})
}
