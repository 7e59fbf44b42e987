package clientconn

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A thief could otherwise call a true milestone false, and so leave the client free to go over to a second store.
func TestOnlyAMemberThatAnotherHasClearedIsBelieved(t *testing.T) {
	c := &Conn{credentials: new(trust.Credentials)}
	c.vouching.own = c.credentials
	c.store.Store(new([]ids.Address))
	c.checks.list.Store(&revokedList{checked: clock.Now()})
	member := func(name string, key ids.KeyID) *trust.Identity {
		return &trust.Identity{Role: trust.Store, Name: name, Key: key, Expires: time.Now().Add(time.Hour)}
	}
	honest, thief, server := Source{Member: member("a", 1)}, Source{Member: member("b", 2)}, Source{Server: &trust.Identity{Role: trust.Server}}
	if c.BelievesMember(honest, "a") {
		t.Error("one member is believed")
	}
	c.vouching.noteStanding("c", *member("c", 3), clock.Now(), ticket.Standing{Current: true, Revoked: []ids.KeyID{2}})
	if !c.BelievesMember(honest, "a") {
		t.Error("a member that another has cleared is not believed")
	}
	if c.BelievesMember(thief, "b") || c.BelievesMember(server, "b") {
		t.Error("a revoked member is believed, or a server")
	}
}

func TestChecksGoToEveryMemberOfATicketThatCompletesAPartialList(t *testing.T) {
	for name, test := range map[string]struct {
		named []ids.Address
		want  int
	}{
		"a true list":                {[]ids.Address{"a", "b", "c", "d"}, 4},
		"one without the known":      {[]ids.Address{"b", "c", "d", "e"}, 1},
		"one too long for any store": {[]ids.Address{"a", "b", "c", "d", "e", "f", "g"}, 1},
	} {
		if got := completeFrom(&ticket.Held{Members: test.named}, []ids.Address{"a"}); len(got) != test.want {
			t.Errorf("given %s, checks go to %v", name, got)
		}
	}
}
