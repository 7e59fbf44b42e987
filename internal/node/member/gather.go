package member

import (
	"sync"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/net/transport"
)

// A bundle must fit a datagram.
const _ = uint(transport.MaxPostBytes - msg.MaxGatheredBytes)

// gathering gives the grant path the gathered rounds among one batch of a member's datagrams, with no allocation.
type gathering struct {
	node *Node
	now  clock.Instant

	offers   msg.Offers
	receipts msg.Receipts

	// What the grant path sends is encoded under its lock, and encrypted and posted only afterwards.
	encoded []byte
	posts   []encodedPost
}

type encodedPost struct {
	to         ids.Address
	start, end int // Of its bytes in encoded.
	isBundle   bool
}

var spareGatherings = sync.Pool{New: func() any { return new(gathering) }}

// beginGathering returns a gathering, which the caller must end with finish.
func (n *Node) beginGathering(now clock.Instant) *gathering {
	g := spareGatherings.Get().(*gathering)
	g.node, g.now = n, now
	return g
}

// take handles a message of a gathered round. It returns false as answerRenewal does.
func (g *gathering) take(a *transport.Arrival) bool {
	var message msg.Message
	var err error
	switch {
	case msg.IsOffer(a.Payload) && a.Role.In(trust.Server):
		message.Offer = &g.offers
		message.Cluster, err = g.offers.Decode(a.Payload)
	case msg.IsBundle(a.Payload) && a.Role.In(trust.Store):
		message.Bundle = &g.offers
		message.Cluster, err = g.offers.Decode(a.Payload)
	case msg.IsReceipts(a.Payload) && a.Role.In(trust.Store):
		message.Receipts = &g.receipts
		message.Cluster, err = g.receipts.Decode(a.Payload)
	default:
		return false
	}
	if err != nil {
		return false
	}
	if fallback.ProvesPathToMember(&message) {
		g.node.NoteArrival(g.now, a)
	}
	g.node.member.Grants.Gather(g.now, ids.Address(a.From), &message, g.send)
	return true
}

func (g *gathering) send(to ids.Address, message *msg.Message) {
	start := len(g.encoded)
	g.encoded = message.AppendLease(g.encoded)
	g.posts = append(g.posts, encodedPost{to, start, len(g.encoded), message.Bundle != nil})
}

// finish adds the datagrams that are to be sent to a batch. Bundles go first: each datagram takes some 10 µs to send, and the
// other members can work on a bundle while the servers' answers leave.
func (g *gathering) finish(batch *transport.Batch) {
	g.node.member.Grants.Flush(g.now, g.send)
	for _, bundles := range []bool{true, false} {
		for _, post := range g.posts {
			if post.isBundle == bundles {
				g.node.Post(g.now, batch, post.to, g.encoded[post.start:post.end], true)
			}
		}
	}
	g.node, g.encoded, g.posts = nil, g.encoded[:0], g.posts[:0]
	spareGatherings.Put(g)
}
