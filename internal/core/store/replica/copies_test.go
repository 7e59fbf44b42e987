package replica

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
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

func TestEmptyMemberDoubtsOldCopiesBeforeTheirOwnMembersDo(t *testing.T) {
	s := newStore(t)
	heard := s.running["a:1"].peers
	empty := s.start("a:1", raftlog.Image{})
	empty.peers = heard
	heard.Self.Heartbeat.Last = storage.Genesis
	end := heard.At(addresses[1]).Heartbeat.Last
	for _, address := range addresses[1:3] {
		heartbeat := &heard.At(address).Heartbeat
		heartbeat.MarkedCopy, heartbeat.Last = true, end
	}
	empty.countLogAgainstCopies(&msg.Heartbeat{Committed: end})
	if doubted := empty.copiesInDoubt(); len(doubted) != 0 {
		t.Fatalf("it doubts %v, though nothing is later", doubted)
	}
	end.Revision++
	empty.countLogAgainstCopies(&msg.Heartbeat{Committed: end})
	if doubted := empty.copiesInDoubt(); len(doubted) != 2 {
		t.Errorf("it doubts %v; want both copies", doubted)
	}
}
