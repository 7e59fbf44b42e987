package tso

import (
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Only hearsay can be disregarded when its member is revoked, as a second store may revoke an honest one.
func TestMilestoneIsFinalOnceAnotherMemberNamesItOrAValueIsReturned(t *testing.T) {
	reply := &wire.Reply{Milestone: ids.MilestoneOf(1, ids.Position{Revision: 50})}
	hear := func(c *Client, key ids.KeyID) {
		c.source.Member = &trust.Identity{Role: trust.Store, Key: key}
		c.noteNamer(reply)
		c.core.NoteServed(client.Origin{Milestone: reply.Milestone})
	}
	for name, test := range map[string]struct {
		then  func(*Client)
		final bool
	}{
		"the member repeats it":   {func(c *Client) { hear(c, 1) }, false},
		"another member names it": {func(c *Client) { hear(c, 2) }, true},
		"a value is returned": {func(c *Client) {
			c.accept(&waiter{call: client.Call{Origin: client.Origin{Milestone: reply.Milestone}}})
		}, true},
	} {
		c, _ := dialSilentStore(t, WithCluster(7))
		hear(c, 1)
		test.then(c)
		if final := len(c.hearsay) == 0; final != test.final {
			t.Errorf("%s: final is %t", name, final)
		}
	}
}
