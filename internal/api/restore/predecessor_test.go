package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/witness"
)

func (w *world) newClusterElsewhere() *testCluster {
	c := w.newCluster()
	c.members = []report.Member{{Address: "elsewhere:1"}}
	return c
}

func (c *testCluster) calls(other *testCluster) bool {
	return slices.ContainsFunc(c.Predecessors, func(p catalog.Predecessor) bool { return p.Cluster == other.Cluster })
}

// halts reports whether the cluster calls another's addresses, and the other obeys.
func (c *testCluster) halts(other *testCluster) (halt bool) {
	addresses, evidence := other.Membership.Members, witness.New()
	if other.members != nil {
		addresses = membersOf(report.Store{Members: other.members})
	}
	for _, p := range c.Predecessors {
		for _, from := range c.Membership.Members {
			call := witness.Succession{
				From: from, Replaced: p.Cluster, Successor: c.Cluster, Stopped: p.Stopped, Restored: c.Horizon.RestoredAt, Real: true, Ancestry: c.Ancestry(),
			}
			halt = halt || slices.Contains(addresses, p.Member) && evidence.Supersede(1, call, other.Cluster, other.Catalog)
		}
	}
	return halt
}

// The other site has only the first backup, and none of the receipts.
func TestRestoreHaltsAnyLaterGenerationAtTheOldAddresses(t *testing.T) {
	l := newLife(t, 0)
	first := savedFile{path: filepath.Join(t.TempDir(), "copy")}
	assert.NoError(os.Link(l.files[0].path, first.path))
	for generation := range 8 {
		l.testCluster = l.newCluster()
		l.restores(stopped("none"), l.files[generation])
		l.must(catalog.Operation{Kind: catalog.ForgetReplaced})
		l.backUp()
	}
	drill, unrelated := l.newCluster(), l.newCluster()
	drill.restores(Request{Drill: true, AdvancedTo: []string{"none"}}, l.files[8])
	live := l.newClusterElsewhere()
	live.restores(stopped("none"), first)
	if !live.halts(l.testCluster) || live.halts(drill) || live.halts(unrelated) {
		t.Errorf("it halts the eighth generation: %t; a drill: %t; another cluster: %t", live.halts(l.testCluster), live.halts(drill), live.halts(unrelated))
	}
	later := l.newCluster()
	later.restores(stopped("none"), l.files[8])
	if live.halts(later) {
		t.Error("it halts a cluster that was restored after it")
	}
}

func TestRestoreIntoAStoreThatHasYetToFormHaltsAnEarlierOne(t *testing.T) {
	l := newLife(t, 0)
	first, second := l.newClusterElsewhere(), l.newCluster()
	first.restores(stopped("none"), l.files[0])
	second.unformed = true
	second.restores(stopped("none"), l.files[0])
	if !second.halts(first) {
		t.Error("the first cluster is never told to halt")
	}
}

// Another operator's restore runs from its beginning to its end while this one waits.
func TestRestoresAtOnceLeaveTheReceiptOfTheOneThatTookEffect(t *testing.T) {
	for _, other := range []string{"into another cluster", "into the same", "into the same, unseen"} {
		t.Run(other, func(t *testing.T) {
			l := newLife(t, 0)
			waiting, into := l.newCluster(), l.newClusterElsewhere()
			if other != "into another cluster" {
				into = &testCluster{world: l.world, Catalog: waiting.Catalog, term: waiting.term}
			}
			waiting.meanwhile = func() error {
				if other == "into the same, unseen" {
					into.lostWith = context.DeadlineExceeded
				}
				_, _ = stopped("2=%d", l.now+hour).run(t.Context(), into, nil, l.files[0].path)
				if into.Catalog != waiting.Catalog {
					return admin.ErrRefused
				}
				return nil
			}
			_, _ = stopped("none").run(t.Context(), waiting, nil, l.files[0].path)
			l.newCluster().refuses(stopped("none"), l.files[0], "was itself an advance")
		})
	}
}

func TestManyRestoresAtOneSiteLeaveAnotherSitesClusterOnTheList(t *testing.T) {
	for _, fromTheLastBackup := range []bool{false, true} {
		l := newLife(t, 0)
		other := l.newClusterElsewhere()
		other.restores(stopped("none"), l.files[0])
		for range 8 {
			l.testCluster = l.newCluster()
			l.members = []report.Member{{Address: ids.Address(fmt.Sprint("site:", l.Cluster%4))}}
			l.restores(stopped("none"), l.files[len(l.files)-1])
			if fromTheLastBackup {
				l.backUp()
			}
		}
		if !l.halts(other) {
			t.Errorf("from the last backup: %t; the other site's cluster is never told to halt", fromTheLastBackup)
		}
	}
}

// The other restore began too late for this one to list its cluster, and may yet end first.
func TestRestoreIsCalledOffIfAnotherBeginsElsewhere(t *testing.T) {
	l := newLife(t, 0)
	waiting := l.newCluster()
	waiting.meanwhile = func() error {
		other := receipt{Format: receiptFormat, Into: ids.ClusterID(99).Hex(), Members: []ids.Address{"elsewhere:1"}, Pending: true}
		assert.NoError(newDraft(l.dir, l.files[0].read()).write(other))
		time.Sleep(2 * admin.LookInterval)
		return context.Canceled
	}
	synctest.Test(t, func(t *testing.T) {
		if _, err := stopped("none").run(t.Context(), waiting, nil, l.files[0].path); !errors.Is(err, admin.ErrRefused) {
			t.Errorf("the restore ended with %v", err)
		}
	})
}

func TestADrillsDescendantLeavesProductionAlone(t *testing.T) {
	l := newLife(t, 0)
	l.testCluster = l.newCluster()
	l.restores(Request{Drill: true, AdvancedTo: []string{"none"}}, l.files[0])
	l.backUp()
	live, descendant := l.newClusterElsewhere(), l.newCluster()
	live.restores(stopped("none"), l.files[0])
	descendant.refuses(stopped("none"), l.files[1], "the backup of a drill")
	descendant.restores(Request{Stopped: true, AdvancedTo: []string{"none"}, Overrule: true}, l.files[1])
	if descendant.calls(live) || descendant.halts(live) {
		t.Error("it tells production to halt")
	}
}

func TestOnlyARestoreThatWasSeenToTakeEffectIsReplaced(t *testing.T) {
	for _, calledOff := range []bool{true, false} {
		l := newLife(t, 0)
		first, second := l.newClusterElsewhere(), l.newCluster()
		first.interrupted, first.lostWith = calledOff, context.DeadlineExceeded
		if _, err := stopped("none").run(t.Context(), first, nil, l.files[0].path); err == nil {
			t.Fatal("the command did not fail")
		}
		if !calledOff {
			first.lostWith = nil
			first.restores(stopped("none"), l.files[0])
		}
		second.restores(stopped("none"), l.files[0])
		if second.calls(first) == calledOff || second.halts(first) == calledOff {
			t.Errorf("called off: %t; told to halt: %t", calledOff, second.calls(first))
		}
	}
}

// Its receipt is the same as that of a restore that was called off.
func TestARestoreThatTookEffectUnseenIsReplaced(t *testing.T) {
	l := newLife(t, 0)
	first, second := l.newClusterElsewhere(), l.newCluster()
	first.lostWith = context.DeadlineExceeded
	if _, err := stopped("none").run(t.Context(), first, nil, l.files[0].path); err == nil {
		t.Fatal("the command did not fail")
	}
	second.restores(stopped("none"), l.files[0])
	if !second.halts(first) {
		t.Error("the first cluster is never told to halt")
	}
}

// The other site has restored its own copy of the file, at addresses that the file's cluster no longer calls.
func TestRestoreReplacesAClusterAtTheAddressesOfAForgottenAncestor(t *testing.T) {
	l := newLife(t, 0)
	for generation, next := range []*testCluster{l.newClusterElsewhere(), l.newCluster()} {
		l.testCluster = next
		l.restores(stopped("none"), l.files[generation])
		l.must(catalog.Operation{Kind: catalog.ForgetReplaced})
		l.backUp()
	}
	copied := savedFile{path: filepath.Join(t.TempDir(), "copy")}
	assert.NoError(os.Link(l.files[2].path, copied.path))
	first, second := l.newClusterElsewhere(), l.newCluster()
	first.restores(stopped("none"), copied)
	second.restores(stopped("none"), l.files[2])
	if !second.halts(first) {
		t.Error("the other site's cluster is neither sought nor told to halt")
	}
}

func TestSlowRepeatTakesNoOldReceiptForAnotherRestore(t *testing.T) {
	l := newLife(t, 0)
	l.newClusterElsewhere().restores(stopped("none"), l.files[0])
	live := l.newCluster()
	live.restores(stopped("none"), l.files[0])
	live.meanwhile = func() error {
		time.Sleep(2 * admin.LookInterval)
		return context.DeadlineExceeded
	}
	synctest.Test(t, func(t *testing.T) {
		if _, err := stopped("none").run(t.Context(), live, nil, l.files[0].path); errors.Is(err, admin.ErrRefused) {
			t.Error(err)
		}
	})
}

// The store's disks stall as the wait ends, so its status shows no groups yet.
func TestRestoreThatIsCalledOffTooLateIsNotSaidToBeRefused(t *testing.T) {
	l := newLife(t, 0)
	stalled := l.newCluster()
	stalled.stalled = func() error {
		time.Sleep(16 * time.Second)
		other := receipt{Format: receiptFormat, Into: ids.ClusterID(99).Hex(), Members: []ids.Address{"elsewhere:1"}, Pending: true}
		assert.NoError(newDraft(l.dir, l.files[0].read()).write(other))
		time.Sleep(2 * admin.LookInterval)
		return context.Canceled
	}
	synctest.Test(t, func(t *testing.T) {
		if _, err := stopped("2=%d", l.now+hour).run(t.Context(), stalled, nil, l.files[0].path); err == nil || errors.Is(err, admin.ErrRefused) {
			t.Errorf("the restore ended with %v", err)
		}
	})
	l.newCluster().refuses(stopped("none"), l.files[0], "was itself an advance")
}

func TestRestoreSaysThatItHasLeftNoReceipt(t *testing.T) {
	l := newLife(t, 0)
	next := l.newCluster()
	next.meanwhile = func() error { return os.RemoveAll(l.dir) }
	if next.restores(stopped("none"), l.files[0]).Unrecorded == nil {
		t.Error("nothing says that a later restore will not know of this one")
	}
}

// The second operator has the receipt, and has never heard of the first restore.
func TestRestoreNeedsTheIDOfAnEarlierOneThatMayRunUnseen(t *testing.T) {
	for _, why := range []string{"nothing answers at elsewhere:1", "its addresses are not on record"} {
		l := newLife(t, 0)
		first, second := l.newClusterElsewhere(), l.newCluster()
		first.restores(stopped("none"), l.files[0])
		if second.sight = (sight{"elsewhere:1"}); !strings.Contains(why, "elsewhere") {
			f := assert.Must(receiptsIn(l.dir))[0]
			f.Members = nil
			assert.NoError(os.WriteFile(f.path, codec.Encode(f.receipt), 0o600))
		}
		request := stopped("none")
		request.Overrule, request.Gone = true, []string{"elsewhere:1," + l.Cluster.Hex()}
		if said := second.refuses(request, l.files[0], why); !strings.HasSuffix(said, "--gone "+first.Cluster.Hex()) {
			t.Errorf("the refusal says: %s", said)
		}
		request.Gone = []string{first.Cluster.Hex()}
		second.restores(request, l.files[0])
	}
}

// No check of the wait has had its turn, so only the gate can see these.
func TestGateChecksTheReceiptsAndTheStoreOnceMore(t *testing.T) {
	l := newLife(t, 0)
	waiting := l.newCluster()
	waiting.meanwhile = func() error {
		return os.WriteFile(newDraft(l.dir, l.files[0].read()).path, []byte("damaged"), 0o600)
	}
	waiting.refuses(stopped("none"), l.files[0], "is damaged")

	l = newLife(t, 0)
	waiting = l.newCluster()
	waiting.meanwhile = func() error {
		waiting.leaderless = true
		return nil
	}
	if _, err := stopped("none").run(t.Context(), waiting, nil, l.files[0].path); err == nil || len(waiting.Groups) > 0 {
		t.Errorf("with no leader to say what the servers remember, the restore gave %v", err)
	}
}

func TestDrillIsRefusedInAStoreThatMayHaveGivenItsIDAway(t *testing.T) {
	l := newLife(t, 0)
	for _, unformed := range []bool{false, true} {
		old := l.newCluster()
		old.Version, old.unformed = version.Fourth, unformed
		old.meanwhile = func() error {
			old.unformed = false
			return nil
		}
		b := l.files[0].read()
		b.Version = version.Fourth
		assert.NoError(os.WriteFile(l.files[0].path, backup.Encode(b), 0o600))
		old.refuses(Request{Drill: true, AdvancedTo: []string{"none"}}, l.files[0], "were not given its ID")
	}
}
