package grant

import (
	"slices"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// offered is member "b", which has accepted link 10 in a server's first round, and a bundle that offers link 20 in its third.
type offered struct {
	*Path
	server view.Server
	from   ids.Address
	bundle msg.Offers
}

func newOffered() *offered {
	members := []ids.Address{"a", "b", "c", "d"}
	o := &offered{Path: NewPath(new(sync.Mutex), 1), from: "a", server: view.Server{Address: "s", Incarnation: 7, State: view.Live, Lease: lease.Max}}
	o.UpdateServers(Standing{Cluster: 1, Serving: true, Self: "b", Members: members, KeysAt: 5}, []view.Server{o.server})
	o.renew(1, lease.Links{10})
	o.bundle = msg.Offers{Roster: msg.RosterOf(ids.Position{}, members), KeysAt: 5, List: []msg.Offer{{Incarnation: 7, Round: 3, Members: 0b1111, Link: 20}}}
	o.bundle.List[0].Earlier[0] = 10
	return o
}

func (o *offered) renew(round lease.Round, links lease.Links) msg.Grant {
	return o.Answer(2, "s", 1, &msg.Renew{Incarnation: 7, Round: round, Links: links, Length: lease.Min}).Grant
}

func (o *offered) accepts() (accepted bool) {
	o.Gather(2, o.from, &msg.Message{Cluster: 1, Bundle: &o.bundle}, func(_ ids.Address, m *msg.Message) {
		accepted = slices.ContainsFunc(m.Receipts.List, func(r msg.Receipt) bool { return r.Link == 20 })
	})
	return accepted
}

func TestMemberGivesAReceiptOnlyWhereItWouldGrant(t *testing.T) {
	if !newOffered().accepts() {
		t.Fatal("a good offer got no receipt")
	}
	for name, spoil := range map[string]func(*offered){
		"the server is released": func(o *offered) {
			o.server.State = view.Dismissing
			o.Release(&o.server)
		},
		"the member does not serve":        func(o *offered) { o.standing.Serving = false },
		"the members have changed":         func(o *offered) { o.standing.MembersSince.Revision++ },
		"a further key is revoked":         func(o *offered) { o.standing.KeysAt++ },
		"the gatherer is no member":        func(o *offered) { o.from = "e" },
		"a clone has renewed":              func(o *offered) { o.renew(2, lease.Links{10, 11}) },
		"the offer leaves this member out": func(o *offered) { o.bundle.List[0].Members = 0b1101 },
	} {
		o := newOffered()
		spoil(o)
		if o.accepts() {
			t.Errorf("a link was accepted, though %s", name)
		}
	}
}

func TestRenewalThatAnOfferHasOvertakenIsGrantedAndLeavesTheLaterLink(t *testing.T) {
	o := newOffered()
	o.accepts()
	if grant := o.renew(2, lease.Links{10, 15}); grant.Round != 2 || grant.Link != 20 {
		t.Errorf("got %+v", grant)
	}
	if grant := o.renew(4, lease.Links{10, 15, 16}); !grant.Forked {
		t.Errorf("a clone that lacks the offer's link got %+v", grant)
	}
}
