package groups

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func expectGone(r *rig.Rig, group uint64) {
	r.T.Helper()
	if g := r.StatusNow().Group(group); g.ID != 0 {
		r.T.Errorf("group %d still exists: %+v", group, g)
	}
}

func TestTenantMovesThereAndBack(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	r.Operate("tenant move 1 4 --to %d", rig.GroupB)
	r.ExpectIn(rig.GroupB, 1, 4)

	r.PushGroupAhead(rig.GroupB)
	r.Operate("tenant move 1 4 --to %d", rig.GroupA)
	r.ExpectIn(rig.GroupA, 1, 4)
}

func TestSplitAndMergeStraightBack(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	for _, pause := range []bool{false, true, false} {
		child := r.Split(rig.GroupA, 1, 4, 7)
		if pause {
			r.ExpectIn(child, 1, 4, 7)
			r.PushGroupAhead(child)
		}
		r.Operate("group merge %d --into %d", child, rig.GroupA)
		r.ExpectIn(rig.GroupA, 1, 4, 7)
		expectGone(r, child)
	}
}

func TestMergeCarriesTheHighestCeilingOfAllSources(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{Groups: 4})
	r.PushGroupAhead(rig.GroupB)
	r.PushGroupAhead(rig.GroupB)
	r.PushGroupAhead(rig.GroupC)
	r.Operate("group merge %d %d %d --into 4", rig.GroupA, rig.GroupB, rig.GroupC)
	r.ExpectIn(4, r.Tenants...)
}

// Nothing here is helped along by a request that happens to arrive.
func TestIdleAndEmptyGroupsTransferToo(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{Tenants: 2, Idle: true}) // Group C is empty.
	r.Operate("group merge %d --into %d", rig.GroupA, rig.GroupC)
	r.ExpectIn(rig.GroupC, 1)

	r.Operate("tenant move 1 --to %d", rig.GroupB)
	r.Operate("group handover %d --to %s", rig.GroupC, rig.Without(r.Servers(), r.Primary(rig.GroupC))[0].Address)
	r.Operate("group merge %d --into %d", rig.GroupC, rig.GroupB)
	r.ExpectIn(rig.GroupB, 1, 2)
	expectGone(r, rig.GroupC)
}

// The first primary must not pick its old allocator up again.
func TestHandoverThereAndBack(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{Config: cluster.Config{Servers: 4}})
	home := r.Primary(rig.GroupA)
	for _, away := range rig.Without(r.Servers(), home) { // Two standbys and a non-member.
		for _, to := range []*cluster.Process{away, home} {
			r.Operate("group handover %d --to %s", rig.GroupA, to.Address)
			if got := r.Primary(rig.GroupA); got != to {
				t.Fatalf("after a handover to %v, the primary is %v", to, got)
			}
			r.PushGroupAhead(rig.GroupA)
		}
	}
}

func TestRecreatedTenantContinuesAboveItsPast(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	const tenant = 1000 // Outside the load, which expects its tenants to exist.
	r.Operate("tenant create %d --group %d", tenant, rig.GroupA)
	r.ExpectIn(rig.GroupA, tenant)
	past := r.Get(tenant)

	r.Operate("tenant delete %d", tenant)
	for _, p := range r.Processes() {
		if got := rig.Post(rig.Deadline(t, rig.Promise), fmt.Sprint(tenant), "", p.Address); got.Status != http.StatusNotFound {
			t.Errorf("asked for a deleted tenant, %v answered %+v; want 404", p, got)
		}
	}

	r.Operate("tenant create %d --group %d", tenant, rig.GroupB)
	r.ExpectIn(rig.GroupB, tenant)
	if got := r.Get(tenant); got <= past {
		t.Errorf("the recreated tenant got %d, after %d in its first life", got, past)
	}
}

func TestOverlappingTransfersQueue(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	var commands []func()
	for tenant := range uint64(9) { // Round a ring: A to B, B to C, C to A.
		commands = append(commands, r.Begin("tenant move %d --to %d", tenant+1, (tenant+1)%3+1))
	}
	for _, wait := range commands {
		wait()
	}
	r.ExpectIn(rig.GroupB, 1, 4, 7)
	r.ExpectIn(rig.GroupC, 2, 5, 8)
	r.ExpectIn(rig.GroupA, 3, 6, 9)
}

func TestMergeOutlivesItsCommand(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	source := r.Primary(rig.GroupA)
	source.Pause()
	command, kill := context.WithCancel(t.Context())
	defer kill()
	go r.Run(command, rig.Words("group merge %d --into %d", rig.GroupA, rig.GroupB)...)
	r.AwaitTransfer(rig.GroupA, "sealed")

	kill()
	source.Resume()
	r.Await("the merge is over", func(s cluster.Status) bool { return s.Group(rig.GroupA).ID == 0 })
	r.ExpectIn(rig.GroupB, 1)
}

func TestRepeatingACommandChangesNothing(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	for _, command := range []string{
		"init --groups 3 --tenants 60",
		"tenant create 1000 --group 1",
		fmt.Sprintf("tenant advance 1 --to %d", r.Get(1)+rig.Hour),
		"tenant move 1 --to 2",
		"tenant delete 1000",
		"group split 1 --tenants 4,7",
		"group merge 1 --into 3",
		"group handover 2 --to " + r.Primary(rig.GroupC).Address,
		"server drain " + r.Primary(rig.GroupC).Address,
	} {
		r.Operate("%s", command)
		r.ExpectNoChange(func() { r.Operate("%s", command) })
	}
}

func TestImpossibleRequestSaysWhyAndChangesNothing(t *testing.T) {
	r := rig.StartTransfers(t, rig.Shape{})
	r.ExpectNoChange(func() {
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
			{fmt.Sprintf("tenant advance 2 --to %d", r.Get(2)+48*rig.Hour), "--force"},
			{"init --groups 0 --tenants 7", "groups"},
			{"init --groups 5 --tenants 7", "already"},
		} {
			rig.Rejects(t, r.Cluster, request.command, request.mention)
		}
	})
}
