package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The only member left on an old list has an empty disk when the client starts, and so knows of no former members at first.
func TestClientAsksAgainAMemberThatHadYetToLearnOfFormerMembers(t *testing.T) {
	const ours = ids.ClusterID(1)
	s := newFixture(t, Config{Store: []ids.Address{"former1", "former2", "member"}})
	s.call(1)
	member := func(hasLog bool) func(ids.Address, wire.Request) {
		return func(to ids.Address, r wire.Request) {
			switch {
			case to != "member":
			case r.Cluster == ours:
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.UnknownTenant})
			case r.Mode == wire.Locate && (hasLog || r.Cluster == identity.Name("member")):
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.Redirected})
			default:
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.WrongCluster})
			}
		}
	}
	s.live(5*time.Second, member(false))
	if s.core.Cluster() != 0 {
		t.Fatal("one address of three has chosen the cluster")
	}
	s.live(time.Second, member(true))
	if s.core.Cluster() != ours {
		t.Errorf("the member has had every address, and the client's cluster is %d", s.core.Cluster())
	}
}
