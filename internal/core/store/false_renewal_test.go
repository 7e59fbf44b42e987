package store

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A member that is catching up does not know whose incarnation it is, when a thief says that it has stopped.
func TestWhatAThiefSaidOfAnIncarnationIsForgottenOnceItsServerIsKnown(t *testing.T) {
	const incarnation = renewerIncarnation + 1000
	g := newGranting(t)
	g.Grants.Answer(g.at, "thief:1", g.catalog.Cluster, &msg.Renew{Incarnation: incarnation, Stopped: true})
	g.takeRenewals()
	if !g.contacts.byIncarnation[incarnation].Stopped {
		t.Fatal("the member did not take the renewal in")
	}
	g.expectRenewals(&view.Server{Address: "victim:1", Incarnation: incarnation, State: view.Live})
	if c := g.contacts.byIncarnation[incarnation]; c.Address != "victim:1" || c.Stopped {
		t.Errorf("the member believes that the incarnation is at %s, and that it has stopped: %t", c.Address, c.Stopped)
	}
}
