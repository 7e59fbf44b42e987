package server

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

func (s *fixture) registerAt(address ids.Address, incarnation ids.Incarnation) {
	register := &catalog.Register{Seen: s.catalog.Changed, Lease: leaseLength, Build: build}
	s.commit(catalog.Command{Proposal: &catalog.Proposal{Server: address, Incarnation: incarnation, Register: register}})
}

// expectOusted checks whom an answer names.
func (s *fixture) expectOusted(addresses ...ids.Address) {
	s.Helper()
	var want wire.Ousted
	for _, address := range addresses {
		want = want.With(wire.ZoneTag(string(address)))
	}
	s.Outbox.Reset()
	s.ask(wire.Request{Mode: wire.Locate, Cluster: 1})
	if got := s.Outbox.Answers[0].Reply.Ousted; got != want {
		s.Fatalf("the answer names %x; want %x, for %v", got, want, addresses)
	}
}

func TestServerIsOustedFromItsDismissalUntilItLeadsAgain(t *testing.T) {
	s := begin(t)
	s.expectOusted()
	s.dismiss("other")
	s.expectOusted("other")
	s.registerAt("other", 3)
	s.expectOusted("other")
	s.dismiss("me")
	s.expectOusted("me")
}

func TestRestartOfTheStoreOustsNobody(t *testing.T) {
	s := begin(t)
	s.registerAt("idle", 3)
	restart := catalog.Command{Time: 1000 * stamp.Second, Restart: &catalog.Restart{Cluster: 1, Version: version.Newest}}
	nextEra := ids.Position{Term: ids.Era(1).FirstTerm(), Revision: s.catalog.Applied.Revision + 1}
	s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{*s.catalog.Apply(nextEra, &restart).Delta}})
	if s.view.Servers["idle"].State != view.Dismissed {
		t.Fatal("the server has not followed the restart")
	}
	s.expectOusted()
}

func TestServerWhoseGroupsHaveNoSuccessorIsNotOusted(t *testing.T) {
	s := begin(t)
	s.dismiss("me")
	s.dismiss("other")
	s.expectOusted("me")
}

func TestTagThatAWorkingServerSharesIsNotNamed(t *testing.T) {
	s := begin(t)
	s.dismiss("other")
	var twin string
	for i := 0; wire.ZoneTag(twin) != wire.ZoneTag("other"); i++ {
		twin = fmt.Sprint("twin", i)
	}
	s.registerAt(ids.Address(twin), 3)
	s.expectOusted()
}

func TestListOfOustedServersIsThatOfAPassOverTheFleet(t *testing.T) {
	var fleet []ids.Address
	for i := 0; len(fleet) < 12; i++ { // Some share their tags.
		if address := ids.Address(fmt.Sprint("s", i)); tagOf(address) < 8 {
			fleet = append(fleet, address)
		}
	}
	random, followed := rand.New(rand.NewPCG(1, 2)), view.View{Servers: map[ids.Address]*view.Server{}}
	var o oustedServers
	ousted := map[ids.Address]bool{}
	for step := range 2000 {
		address, d := fleet[random.IntN(len(fleet))], view.Delta{}
		switch random.IntN(4) {
		case 0:
			benched := step%2 == 0
			d.Servers, ousted[address] = []view.Server{{Address: address, State: view.Live, Benched: benched}}, ousted[address] && benched
			followed.Servers[address] = &d.Servers[0]
		case 1:
			d.Servers, ousted[address] = []view.Server{{Address: address, State: view.Dismissed}}, true
			followed.Servers[address] = &d.Servers[0]
		case 2:
			d.RemovedServers, ousted[address] = []ids.Address{address}, false
			delete(followed.Servers, address)
		case 3:
			d.Successions, ousted[address] = []view.Succession{{Members: []ids.Address{address}}}, false
		}
		o.follow(&followed, &d)

		working := map[uint16]bool{}
		for address := range followed.Servers {
			working[tagOf(address)] = working[tagOf(address)] || !ousted[address]
		}
		maps.DeleteFunc(working, func(_ uint16, works bool) bool { return works })
		if got, want := slices.Collect(o.list.Tags()), slices.Sorted(maps.Keys(working)); !slices.Equal(got, want) {
			t.Fatalf("after step %d the list is %v; want %v", step, got, want)
		}
	}
}
