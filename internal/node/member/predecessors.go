package member

import (
	"context"
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/net/stream"
	"github.com/ledgerline/tso/internal/node"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (n *Node) hearSuccessor(call store.Succession) {
	n.Do(func(now clock.Instant) { n.member.Supersede(now, call) })
}

// callPredecessors tells the members of the clusters that this one has replaced of that, until ctx ends.
//
// Each call dials afresh, and none waits for the last: a dial that began while a machine was off is not answered when it starts.
// The calls avoid the links between peers, along which this member would take the old cluster's secrets and revocations.
func (n *Node) callPredecessors(ctx context.Context, credentials *trust.Credentials) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var warnedAt clock.Instant // Guarded by the core's lock.
	for dial.Sleep(ctx, store.SupersedeInterval) {
		var own ids.ClusterID
		var predecessors []catalog.Predecessor
		var restored uint64
		var ancestry []uint64
		n.Do(func(clock.Instant) {
			c := n.member.Catalog()
			own, restored = n.member.Cluster(), uint64(c.Horizon.RestoredAt)
			predecessors = slices.DeleteFunc(slices.Clone(c.Predecessors), func(p catalog.Predecessor) bool { return c.Membership.Has(p.Member) })
			ancestry = report.List(c.Ancestry(), func(id ids.ClusterID) uint64 { return uint64(id) })
		})
		for _, p := range predecessors {
			calls.Go(func() {
				found := supersede(ctx, credentials, p.Member, &tsov1.SupersedeRequest{
					Replaced: uint64(p.Cluster), Successor: uint64(own), Member: string(n.self), Stopped: uint64(p.Stopped), Real: true,
					Restored: restored, Ancestry: ancestry,
				})
				if found != p.Cluster {
					return
				}
				n.Do(func(now clock.Instant) {
					if warnedAt.TryReset(node.WarnInterval, now) {
						n.Log.Warn("a cluster that this one has replaced is running, and has been told to halt; stop it for good",
							"cluster", found.Hex(), "member", p.Member)
					}
				})
			})
		}
	}
}

// supersede makes one call, and returns the cluster of the member that answered it, or zero.
func supersede(ctx context.Context, credentials *trust.Credentials, to ids.Address, request *tsov1.SupersedeRequest) ids.ClusterID {
	ctx, cancel := context.WithTimeout(ctx, dial.HandshakeTimeout)
	defer cancel()
	conn, err := stream.Connect(string(to), credentials.IgnoringRevocations(), trust.Store) // The keys of lost machines are often revoked.
	if err != nil {
		return 0
	}
	defer conn.Close()
	response, _ := tsov1.NewAdminClient(conn).Supersede(ctx, request) // It is meant to fail, since nobody should be there.
	return ids.ClusterID(response.GetCluster())
}
