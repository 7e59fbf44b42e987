package tso

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// An inquiry is a question about clusters that the shell asks by itself, on a stream. No answer changes the client's cluster.
//
// A successor may be at none of the addresses that the core uses: it is at the configured ones, which the old store had left, or it
// has only taken over the old servers. So a client that has long heard nothing from its cluster inquires there, and gives the core
// the addresses of any successor that it finds. The core's requests then lead to succession.go, with all their checks.

const (
	// scoutAfter is shorter than any restore, and longer than the outages after which a crowd's handshakes would do harm.
	scoutAfter = 12 * time.Second
	// inquiryGap is the least time between two inquiries for one cause.
	inquiryGap = 250 * time.Millisecond
)

type inquiries struct {
	id wire.RequestID // Random. An inquiry's ID is that plus its kind.

	stranger ids.Address   // The last of the client's servers to have said that it is of another cluster.
	startled clock.Instant // When such a word last made the client ask around.
	leads    []ids.Address // That cluster's members.
	turn     int

	askedNeighbors, askedOthers clock.Instant
	neighborsTurn, vainAsks     int
}

const (
	forMembers wire.RequestID = iota // Of a server.
	forDescent
	forNeighbors
)

func (c *cell) inquire(to ids.Address, about wire.RequestID, cluster ids.ClusterID) {
	c.conn.Inquire(to, about != forMembers, wire.Request{ID: c.inquiries.id + about, Cluster: cluster, Count: 1, Mode: wire.Locate})
}

// scout looks for a successor, if the client's cluster has long been silent. It runs at each poll.
func (c *cell) scout(now clock.Instant) {
	q := &c.inquiries
	if c.core.Cluster() == 0 || c.config.Cluster != 0 || c.contact.Heard == 0 || c.contact.Heard.Within(scoutAfter, now) {
		return
	}
	if q.stranger != "" {
		c.inquire(q.stranger, forMembers, 0)
	}
	if left := c.notInUse(c.config.Store); len(left) > 0 {
		c.inquire(left[rand.IntN(len(left))], forDescent, c.core.Cluster())
	}
}

// noteStranger takes in that a server is of another cluster. The core would go on asking its servers for 5 s, since they answer.
func (c *cell) noteStranger(now clock.Instant, server ids.Address) {
	q := &c.inquiries
	q.stranger = server
	if c.core.Cluster() != 0 && c.config.Cluster == 0 && q.startled.TryReset(inquiryGap, now) {
		q.turn++
		c.core.LocateAt(now, c.core.Store()[q.turn%len(c.core.Store())], c.tenant)
		c.scout(now)
	}
}

func (c *cell) notInUse(addresses []ids.Address) []ids.Address {
	return slices.DeleteFunc(slices.Clone(addresses), func(a ids.Address) bool { return slices.Contains(c.core.Store(), a) })
}

// takeInquiryAnswer takes in a reply on a stream, and reports whether it was to an inquiry.
func (c *cell) takeInquiryAnswer(from ids.Address, byMember bool, reply *wire.Reply) bool {
	q, own := &c.inquiries, c.identity.Load()
	switch about := reply.ID - q.id; {
	case about > forNeighbors:
		return false
	case about == forMembers && from == q.stranger && wire.Foreign(reply.Cluster, own.Cluster):
		q.leads = c.notInUse(reply.Route.Members[:min(len(reply.Route.Members), ids.GroupSize)])
		if len(q.leads) > 0 { // The server names them in a random order.
			c.inquire(q.leads[0], forDescent, own.Cluster)
		}
	case !byMember:
	case about == forNeighbors:
		c.takeNeighbors(reply)
	case about == forDescent && reply.Descent != nil && reply.Descent.Succeeds(own.Descent):
		found := c.config.Store
		if slices.Contains(q.leads, from) {
			found = q.leads
		}
		c.core.SetStore(slices.Concat(c.notInUse(found), c.core.Store()))
		c.core.LocateAt(clock.Now(), from, c.tenant).Stream = true // The ticket may be the old cluster's.
	}
	return true
}
