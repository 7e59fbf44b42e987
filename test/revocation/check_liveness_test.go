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

// The client reaches the servers, and too few members. If it dropped the values and asked again, it would wait 30 s to pay for them.
func TestCallThatAwaitsACheckIsChargedOnce(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, c := range map[string]struct {
		reached int
		options []tso.Option
	}{"no member": {}, "one member": {reached: 1}, "no member on streams": {options: []tso.Option{tso.WithStreamsOnly()}}} {
		t.Run(name, func(t *testing.T) {
			config := rig.Secure
			config.Network = true
			r := rig.Start(t, rig.Shape{Config: config, Idle: true})
			client := r.Dial(append(c.options, tso.WithCertificates(r.Credentials().Dir()))...)
			assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
			r.Operate("tenant limit 1 --values 500")
			defer r.Operate("tenant limit 1 --values 0")
			heal := r.Network().Cut([]string{cluster.Clients}, r.Store()[c.reached:])
			time.Sleep(ticket.CheckLife)

			const partition = 7 * time.Second
			healing := time.AfterFunc(partition, heal)
			if _, err := client.Reserve(rig.Deadline(t, partition+rig.Promise), 1, 15_000); err != nil {
				t.Error(err)
			}
			if healing.Stop() {
				heal()
				t.Error("the call ended before two members could be asked")
			}
		})
	}
}
