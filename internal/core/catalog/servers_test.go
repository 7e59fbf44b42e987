package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestSuccessorStartsAboveTheCeilingAndOnlyAfterDismissing(t *testing.T) {
	s := small(t)
	s.unchangedBy("Dismissed without Dismissing", func() { s.commit(Command{Dismissed: s.dismissal([]ids.Address{"s1"})}) })
	s.suspect("s1")
	g := *s.Groups[1]
	if g.Primary != "s1" {
		t.Fatal("replaced a primary that may hold a lease")
	}
	raised := s.from("s1", Proposal{Raise: []Raise{{Group: 1, Epoch: g.Epoch, Ceiling: g.Ceiling + stamp.Second}}}).Raised
	s.kill("s1")
	s.servedAbove(1, 1, raised[0].Ceiling)
	if successor := s.Groups[1].Primary; !slices.Contains(g.Members[1:], successor) {
		t.Fatalf("the successor is %s; want one of the standbys of %v", successor, g.Members)
	}
}

func TestOnlyTheCurrentPrimaryRaisesACeiling(t *testing.T) {
	s := small(t)
	old := s.Servers["s1"].Incarnation
	s.kill("s1")
	s.register("s1", "")
	s.do(handover("s1", 1))
	raise := []Raise{{Group: 1, Epoch: s.Groups[1].Epoch, Ceiling: dawn + 2*hour}}
	s.unchangedBy("a raise by another", func() {
		s.from("s2", Proposal{Raise: raise})
		s.commit(Command{Proposal: &Proposal{Server: "s1", Incarnation: old, Raise: raise}})
	})
}

func TestRaiseIsBoundedAndTellsOnlyItsWriter(t *testing.T) {
	s := small(t)
	s.Horizon.Limit += hour // As after a restore. Otherwise the horizon would be the tighter bound.
	g := *s.Groups[2]
	result := s.from("s2", Proposal{Raise: []Raise{{Group: 2, Epoch: g.Epoch, Ceiling: stamp.Max}}})
	if result.Delta != nil || result.Raised[0].Ceiling != g.Ceiling+Lead {
		t.Fatalf("a wild raise from %d gave %s; want one lead more, and no delta", g.Ceiling, show(result))
	}
}

func TestLateRegistrationCannotReviveTheDismissed(t *testing.T) {
	s := small(t)
	late := Command{Proposal: &Proposal{Server: "s5", Incarnation: 555, Register: &Register{Seen: s.Changed, Build: s.build}}}
	again := func() { s.commit(late) }
	again()
	s.unchangedBy("a repeat while it is live", again)
	s.kill("s5")
	s.unchangedBy("a repeat once it is dismissed", again)
	s.register("s5", "")
	s.kill("s5")
	s.unchangedBy("a repeat once its successor is dismissed", again)
	s.wait(2 * view.ForgetAfter)
	s.kill("s4")
	if s.Servers["s5"] != nil {
		t.Fatal("a server long gone was not forgotten")
	}
	s.unchangedBy("a repeat once it is forgotten", again)
}

func TestServerThatLeavesIsReplacedAtOnce(t *testing.T) {
	s := small(t)
	past := s.Groups[1].Ceiling
	s.from("s1", Proposal{Leave: true})
	s.servedAbove(1, 1, past)
}

func TestGroupThatLostEveryMemberIsAdopted(t *testing.T) {
	s := small(t)
	past := s.Groups[1].Ceiling
	s.kill(s.Groups[1].Members...)
	s.commit(Command{Adopt: &struct{}{}})
	s.servedAbove(1, 1, past)
}

func TestRepeatedFailoversDoNotPileUpALead(t *testing.T) {
	s := small(t)
	for range 100 {
		primary := s.Groups[2].Primary
		s.kill(primary)
		s.register(primary, "")
		s.wait(100 * stamp.Millisecond)
	}
	if lead := s.Groups[2].Ceiling - s.now; lead > Lead {
		t.Fatalf("the ceiling is %d ms ahead", lead/stamp.Millisecond)
	}
}

func TestRestartFromOldDisksClearsAllThatTheyMayHaveLost(t *testing.T) {
	s := small(t)
	oldDisk := s.Snapshot()
	s.wait(600 * stamp.Second)
	s.do(move(2, 1))
	s.do(Operation{Kind: Create, Tenants: []ids.TenantID{50}, Target: 2})
	s.do(move(3, 2))
	past := s.highest()

	s.Catalog, _ = Load(oldDisk)
	s.newEra()
	for _, server := range s.ServersWhere(nil) {
		if server.State != view.Dismissed {
			t.Fatalf("%s outlived the restart", server.Address)
		}
		s.register(server.Address, "")
	}
	s.do(Operation{Kind: Create, Tenants: []ids.TenantID{50}, Target: 4})
	for tenant, group := range s.Owners.All() {
		s.servedAbove(tenant, group, past)
	}
}

func TestNewEraAcceptsNothingBeforeItsRestartAndNoSecondOne(t *testing.T) {
	s := small(t)
	s.term = ids.Era(1).FirstTerm()
	s.unchangedBy("a command before the restart", func() { s.ask(Operation{Kind: Pause}) })
	s.newEra()
	s.unchangedBy("a second restart", func() { s.commit(Command{Restart: &Restart{}}) })
}

// Members keep grants by incarnation. A thief who shared one could take the other server's renewals, and end its lease early.
func TestNoServerRegistersAnothersIncarnation(t *testing.T) {
	s := small(t)
	s.unchangedBy("a registration under another server's incarnation", func() {
		s.commit(Command{Proposal: &Proposal{Server: "thief", Incarnation: s.Servers["s1"].Incarnation, Register: &Register{Seen: s.Changed, Build: s.build}}})
	})
}
