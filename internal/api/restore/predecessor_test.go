package restore

import (
	"context"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func (w *world) newClusterElsewhere() *testCluster {
	c := w.newCluster()
	c.members = []report.Member{{Address: "elsewhere:1"}}
	return c
}

func (c *testCluster) calls(other *testCluster) bool {
	return slices.ContainsFunc(c.Predecessors, func(p catalog.Predecessor) bool { return p.Cluster == other.Cluster })
}

func TestADrillsDescendantLeavesProductionAlone(t *testing.T) {
	l := newLife(t, 0)
	l.testCluster = l.newCluster()
	l.restores(Request{Drill: true, AdvancedTo: []string{"none"}}, l.files[0])
	l.backUp()
	live, descendant := l.newClusterElsewhere(), l.newCluster()
	live.restores(stopped("none"), l.files[0])
	descendant.restores(stopped("none"), l.files[1])
	if descendant.calls(live) {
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
		if second.calls(first) == calledOff {
			t.Errorf("called off: %t; told to halt: %t", calledOff, second.calls(first))
		}
	}
}

// Its receipt is the same as that of a restore that was called off.
func TestARestoreThatTookEffectUnseenIsReplaced(t *testing.T) {
	if knownbug.Expect(t, `never told to halt`) {
		return
	}
	l := newLife(t, 0)
	first, second := l.newClusterElsewhere(), l.newCluster()
	first.lostWith = context.DeadlineExceeded
	if _, err := stopped("none").run(t.Context(), first, nil, l.files[0].path); err == nil {
		t.Fatal("the command did not fail")
	}
	second.restores(stopped("none"), l.files[0])
	if !second.calls(first) {
		t.Error("the first cluster is never told to halt")
	}
}
