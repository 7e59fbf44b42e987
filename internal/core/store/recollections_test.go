package store

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/witness"
)

func toldOfAnAdvance(t *testing.T) (*granting, *msg.Recollection) {
	g, r := newGranting(t), &msg.Recollection{Cluster: 77, Offset: stamp.Second}
	g.catalog.Groups, g.catalog.Initial = nil, catalog.Initial{}
	g.handleRecollection("old:1", r)
	return g, r
}

func TestAnOverrulingOfAServersFilesExpires(t *testing.T) {
	g, r := toldOfAnAdvance(t)
	g.OverruleFiles(g.now, []ids.Address{"old:1"})
	during := len(g.recollected())
	g.now = g.now.Add(2 * witness.OverruleTime)
	g.handleRecollection("old:1", r)
	if after := len(g.recollected()); during != 0 || after != 1 {
		t.Errorf("%d recollections count at first, and %d later", during, after)
	}
}

func TestToOverruleARunningServerAsAWitnessLeavesItsAdvancesInForce(t *testing.T) {
	g, _ := toldOfAnAdvance(t)
	for range 2 {
		g.Overrule(g.now, []ids.Address{"old:1"})
	}
	if left := g.recollected(); len(left) != 1 {
		t.Errorf("it leaves %v", left)
	}
}

func TestOnlyAnInitThatCouldSucceedIsToldHowToOverruleFiles(t *testing.T) {
	g, _ := toldOfAnAdvance(t)
	op := catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 1}}
	if err := g.refuseIfRecollected(op); err == nil || !strings.Contains(err.Error(), "tso member overrule") {
		t.Errorf("a sound init got %v", err)
	}
	op.Initial.Groups = catalog.MaxGroups + 1
	if err := g.refuseIfRecollected(op); err == nil || strings.Contains(err.Error(), report.InitGoesBack) {
		t.Errorf("an init of too many groups got %v", err)
	}
}
