package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestBlanketRaisesEveryGroupOfItsServerAndNoOther(t *testing.T) {
	for v, works := range map[version.Cluster]bool{version.Fourth: false, version.BlanketRaises: true} {
		s := smallAt(t, v)
		s.do(handover("s2", 3))
		s.wait(10 * stamp.Second)
		result := s.from("s2", Proposal{Blanket: s.Changed.Revision})
		for id, g := range s.Groups {
			if raised := g.Ceiling == s.Time+Lead; raised != (works && g.Primary == "s2") {
				t.Errorf("at version %d, group %d of %s was raised: %t", v, id, g.Primary, raised)
			}
		}
		if result.Delta != nil || result.Raised != nil || (result.Blanket == s.Time+Lead) != works {
			t.Errorf("at version %d the result is %s", v, show(result))
		}
	}
}

func TestDismissedServerGetsNoBlanket(t *testing.T) {
	s := small(t)
	s.kill("s2")
	if result := s.from("s2", Proposal{Blanket: s.Changed.Revision}); result.Blanket != 0 {
		t.Errorf("the result is %s", show(result))
	}
}

func TestBlanketSaysNothingOfWhatAGroupHasPassedThatItsServerHasYetToHearOf(t *testing.T) {
	s := small(t)
	seen := s.Changed.Revision
	s.do(handover("s2", 3))
	before := s.Groups[3].Passed
	s.wait(10 * stamp.Second)
	s.from("s2", Proposal{Blanket: seen}) // No group can have passed its ceiling.
	s.from("s2", Proposal{Blanket: seen, Passed: s.now})
	if known, unknown := s.Groups[2].Passed, s.Groups[3].Passed; known != s.now || unknown != before {
		t.Errorf("the groups have passed %d and %d; want %d and %d", known, unknown, s.now, before)
	}
}

func TestSharedRaiseCoversItsLiveServersByTheLeastThatAnyHasPassed(t *testing.T) {
	for v, works := range map[version.Cluster]bool{version.Fourth: false, version.Rests: true} {
		s := smallAt(t, v)
		seen := s.Changed.Revision
		s.do(handover("s2", 3))
		s.wait(10 * stamp.Second)
		s.from("s2", Proposal{Blanket: seen}) // No group can have passed its ceiling.
		before := s.Groups[3].Passed
		var raise SharedRaise
		raise.Add(s.Servers["s1"].Incarnation, s.Changed.Revision, s.now)
		raise.Add(s.Servers["s2"].Incarnation, seen, s.now-1)
		raise.Add(404, s.Changed.Revision, s.now)
		s.wait(10 * stamp.Second)
		result := s.commit(Command{SharedRaise: &raise})
		for id, g := range s.Groups {
			if raised := g.Ceiling == s.Time+Lead; raised != (works && (g.Primary == "s1" || g.Primary == "s2")) {
				t.Errorf("at version %d, group %d was raised: %t", v, id, raised)
			}
		}
		if !works {
			continue
		}
		if len(result.Shared) != 2 || result.Blanket != s.Time+Lead || result.Delta != nil {
			t.Errorf("the result is %s", show(result))
		}
		if known, unknown := s.Groups[2].Passed, s.Groups[3].Passed; known != s.now-10*stamp.Second-1 || unknown != before {
			t.Errorf("the groups have passed %d and %d; want %d and %d", known, unknown, s.now-10*stamp.Second-1, before)
		}
	}
}

func TestSharersTakeEffectOnlyAtTheirVersionAndOnlyIfTheyMayShare(t *testing.T) {
	for v, works := range map[version.Cluster]bool{version.Fourth: false, version.SharedProposals: true} {
		s := smallAt(t, v)
		request := s.ask(move(3, 1))
		s.wait(10 * stamp.Second)
		from := func(address ids.Address, p Proposal) Proposal {
			p.Server, p.Incarnation = address, s.Servers[address].Incarnation
			return p
		}
		raiseOf := func(id ids.GroupID) Proposal {
			return from(s.Groups[id].Primary, Proposal{Raise: []Raise{{Group: id, Epoch: s.Groups[id].Epoch}}})
		}
		result := s.commit(Command{Proposal: new(raiseOf(2)), Sharers: []Proposal{
			from("s1", Proposal{Fenced: s.Changed.Revision}), raiseOf(4), from("s2", Proposal{Leave: true}),
		}})
		raised := len(result.Sharers) == 3 && len(result.Sharers[1].Raised) == 1 && result.Sharers[1].Raised[0].Group == 4
		if moved := len(s.outcomes[request]) > 0; moved != works || raised != works || len(result.Raised) != 1 || s.Servers["s2"].State != view.Live {
			t.Errorf("at version %d the result is %s", v, show(result))
		}
	}
}
