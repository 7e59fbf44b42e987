package clientconn

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestMilestoneIsGivenUpOnlyIfMembersThatRefuseItListANewKey(t *testing.T) {
	server, member := Source{Server: &trust.Identity{Role: trust.Server, Key: 1}}, Source{Member: &trust.Identity{Role: trust.Store, Key: 2}}
	type keys = []ids.KeyID
	for name, test := range map[string]struct {
		served, between, refused keys // What checks list before the values, before the first refusal, and after it.
		forwarded, giveUp        bool
	}{
		"nothing is revoked":                      {},
		"the server is revoked":                   {refused: keys{1}, giveUp: true},
		"old disks know of an old revocation":     {served: keys{8, 9}, between: keys{8, 9}, refused: keys{8}},
		"the real store revokes, and is then cut": {between: keys{9}},
		"a forwarder may not have heard yet":      {served: keys{9}, between: keys{9}, refused: keys{9}, forwarded: true, giveUp: true},
	} {
		c := new(Conn)
		c.checks.news = make(chan struct{})
		c.checks.list.Store(new(revokedList))
		check := func(revoked keys) {
			for began := clock.Now(); clock.Now() == began; { // The events must be in order, however coarse the clock is.
			}
			c.checks.record(clock.Now(), revoked)
		}
		check(test.served)
		if !c.TrustMilestone(server, test.forwarded) {
			t.Errorf("%s: the server is not believed", name)
		}
		check(test.between)
		if c.NoteMilestoneRefused(member) {
			t.Errorf("%s: given up at the first refusal", name)
		}
		check(test.refused)
		if got := c.NoteMilestoneRefused(member); got != test.giveUp {
			t.Errorf("%s: giveUp = %t", name, got)
		}
	}
}

// The key was revoked long ago, so a second store lists it too. The client has only just heard of it.
func TestOldRevocationDoesNotUndoAForwardedMilestone(t *testing.T) {
	if knownbug.Expect(t, `gives the milestone up`) {
		return
	}
	c, member := new(Conn), Source{Member: &trust.Identity{Role: trust.Store, Key: 2}}
	c.checks.news = make(chan struct{})
	c.checks.list.Store(new(revokedList))
	c.checks.record(clock.Now(), []ids.KeyID{9})
	c.TrustMilestone(Source{Server: &trust.Identity{Role: trust.Server, Key: 1}}, true)
	c.NoteMilestoneRefused(member)
	time.Sleep(time.Millisecond)
	c.checks.record(clock.Now(), []ids.KeyID{9})
	if c.NoteMilestoneRefused(member) {
		t.Error("the client gives the milestone up")
	}
}

type startingOver struct{ Handler }

func (startingOver) StartOver([]ids.Address) {}

// A thief can be one of the two members whose lists make a client start over, and need not list its own key.
func TestMilestoneIsGivenUpThoughOnlyOneAccuserListsTheThief(t *testing.T) {
	c := &Conn{handler: startingOver{}, credentials: new(trust.Credentials)}
	c.checks.news = make(chan struct{})
	c.checks.list.Store(new(revokedList))
	thief, member := []ids.KeyID{9}, Source{Member: &trust.Identity{Role: trust.Store, Key: 2}}
	c.checks.record(clock.Now(), thief)
	c.TrustMilestone(Source{Server: &trust.Identity{Role: trust.Server, Key: 1}}, false)
	c.startOver(&witness{revoked: []ids.KeyID{7}}, &witness{revoked: thief}, nil)
	c.NoteMilestoneRefused(member)
	time.Sleep(time.Millisecond)
	c.checks.record(clock.Now(), thief)
	if !c.NoteMilestoneRefused(member) {
		t.Error("the client keeps a milestone that the thief may have named")
	}
}
