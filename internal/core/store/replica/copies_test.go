package replica

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/raftlog"
)

func TestLaterMarkCountsAgainstCopiesThoughMostServersHaveVouched(t *testing.T) {
	s := newStore(t)
	wentOn := *s.running["a:1"].catalog
	wentOn.Applied.Revision += 100
	p := s.start("a:1", raftlog.Image{})
	p.catalog.MilestoneKey, p.hearsay.disk.enough = wentOn.MilestoneKey, true
	if !p.copiesAreVouchedFor() || !p.catalog.Signed(wentOn.Mark()) {
		t.Fatal("the copies are in doubt already, or the store makes no marks")
	}
	p.countMarkForCopies("server:1", wentOn.Mark())
	if p.copiesAreVouchedFor() {
		t.Error("the mark was ignored")
	}
}
