package grant

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

func entry(revision ids.Revision) ids.Position { return ids.Position{Term: 1, Revision: revision} }

// stuckAt is the standing of a member that has applied one entry, while others have saved entry 30.
func (r *renewer) stuckAt(applied ids.Revision) Standing {
	s := r.serving()
	s.Start, s.Changed, s.Applied, s.Later = 9, entry(1), entry(applied), Later{UpTo: entry(30), Lease: length}
	return s
}

// newLaterRenewer returns a server that a member which is stuck at entry 10 does not know.
func newLaterRenewer() *renewer {
	r := newRenewer()
	r.Forget(r.server.Incarnation)
	r.UpdateServers(r.stuckAt(10), nil)
	return r
}

func linked(link lease.Nonce) msg.Renew {
	renew := msg.Renew{View: entry(20)}
	for i := range renew.Links {
		renew.Links[i] = link
	}
	return renew
}

func TestAnUnknownServerGetsAGrantOnlyIfItRegisteredLater(t *testing.T) {
	for name, renew := range map[string]msg.Renew{
		"an entry that the member has passed": {View: entry(5)},
		"the member's last entry":             {View: entry(10)},
		"an entry that no member has":         {View: entry(31)},
		"another store's members":             {View: entry(20), Members: entry(15)},
	} {
		if granted(newLaterRenewer().renew(renew)) {
			t.Errorf("a server that has seen %s got a grant", name)
		}
	}
	if answer := newLaterRenewer().renew(linked(1)); !granted(answer) || answer.Grant.Start != 0 {
		t.Errorf("a later server got %+v; want a grant that counts at once", answer.Grant)
	}
}

func TestALaterServersCloneIsRefused(t *testing.T) {
	for name, meanwhile := range map[string]func(*renewer){
		"a long silence":      func(r *renewer) { r.Forget(r.server.Incarnation) },
		"an earlier snapshot": func(r *renewer) { r.ReplaceServers(r.stuckAt(15), nil) },
		"a later snapshot":    func(r *renewer) { r.ReplaceServers(r.stuckAt(25), []*view.Server{&r.server}) },
		"its registration":    func(r *renewer) { r.UpdateServers(r.stuckAt(20), []view.Server{r.server}) },
	} {
		r := newLaterRenewer()
		r.renew(linked(1))
		meanwhile(r)
		if !r.renew(linked(2)).Grant.Forked || !granted(r.renew(linked(1))) {
			t.Errorf("after %s, the member cannot tell the server from its clone", name)
		}
	}
}

func TestGrantsToALaterServerEndOnceTheCatalogPassesItBy(t *testing.T) {
	for name, catchUp := range map[string]func(*renewer){
		"entries":    func(r *renewer) { r.UpdateServers(r.stuckAt(20), nil) },
		"a snapshot": func(r *renewer) { r.ReplaceServers(r.stuckAt(25), nil) },
	} {
		r := newLaterRenewer()
		r.renew(linked(1))
		catchUp(r)
		if granted(r.renew(linked(1))) {
			t.Errorf("the server got a grant after %s without it", name)
		}
	}
}
