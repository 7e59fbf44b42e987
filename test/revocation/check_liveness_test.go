package revocation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Every member that the client knows has gone while it was idle. The test plays an honest server, which says that the members
// have changed, and whose first answer about their addresses is of no use, as if it had been lost.
func TestCallThatAwaitsACheckFindsNewMembersThoughAnAnswerIsLost(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	gone := rig.Without(s.Members(), s.Leader())[0]
	client := assert.Must(tso.Dial(dial.Dormant(t.Context()), []string{gone.Address}, tso.WithCertificates(s.Credentials().Dir()), tso.WithCluster(s.Client.Cluster())))
	defer client.Close()
	last := assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
	s.Must(s.ReplaceMember(rig.Deadline(t, rig.Patience), gone))
	gone.Kill()
	time.Sleep(ticket.CheckLife)
	moved := wire.Route{Seen: ids.Position{Term: 1, Revision: 1}, Members: []ids.Address{ids.Address(s.Leader().Address)}}

	s.Server.Kill()
	var asked atomic.Bool
	s.AnswerAt(s.Server.Address, func(request wire.Request) wire.Reply {
		switch {
		case request.Mode != wire.Locate:
			return wire.Reply{Membership: 1, Verdict: wire.Issued, First: stamp.Timestamp(last) + 1}
		case asked.Swap(true):
			return wire.Reply{Membership: 1, Verdict: wire.Redirected, Route: moved}
		}
		return wire.Reply{Membership: 1, Verdict: wire.Parked}
	})
	if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
		t.Error(err)
	}
}
