package member

import (
	"context"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/net/transport"
)

// Renewals and grants travel as express datagrams, so at each end they have a socket to themselves. A store member has
// several, its lanes, and answers renewals on their goroutines without the core's lock: see core/store/grant.

// receiveAtMember answers the renewals and gathered rounds among peers' messages, and only then passes the
// other messages to the core.
func (n *Node) receiveAtMember(arrivals []transport.Arrival) {
	//plant:grant-dated-by-tick value1 = n.ticked
	now, batch, others := clock.Now(), n.Endpoint.NewBatch(), arrivals[:0]
	n.member.Grants.NoteWall(now, stamp.At(time.Now()))
	gathering := n.beginGathering(now)
	for i := range arrivals {
		answered := n.answerRenewal(now, batch, &arrivals[i]) || gathering.take(&arrivals[i])
		if !answered {
			others = append(others, arrivals[i])
		}
	}
	gathering.finish(batch)
	batch.Finish()
	if len(others) > 0 {
		n.Receive(others)
	}
}

// answerRenewal adds the answer to a renewal to a batch. It returns false for any other message, and also for a renewal
// that is malformed or whose sender may not renew, which Shell.Receive then refuses and logs.
func (n *Node) answerRenewal(now clock.Instant, batch *transport.Batch, a *transport.Arrival) bool {
	if !msg.IsRenew(a.Payload) || !a.Role.In(trust.Server) {
		return false
	}
	var renew msg.Renew
	cluster, err := renew.Decode(a.Payload)
	if err != nil {
		return false
	}
	from := ids.Address(a.From)
	n.NoteArrival(now, a)
	n.Paths.NoteExchange(now, from, &msg.Message{Renew: &renew})
	//plant:grant-takes-core-lock before n.Lock(); n.Unlock()
	response := n.member.Grants.Answer(now, from, cluster, &renew)
	if renew.AsksLanes {
		response.Grant.Lanes = uint64(n.Endpoint.Lanes())
	}
	if response.Send {
		grant := msg.Message{Cluster: response.Cluster, Grant: &response.Grant}
		n.Post(now, batch, from, grant.AppendLease(batch.Scratch()), true)
	}
	if response.Wake {
		n.renewalWaits.Raise()
	}
	return true
}

// passRenewals has the core take renewals whenever the grant path asks for that, until ctx ends.
func (n *Node) passRenewals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.renewalWaits:
			n.Do(n.member.TakeRenewals)
		}
	}
}
