package tso

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/clientconn"
)

// handler gives the core what the connection receives. It is a type of its own to keep these methods out of the public API.
type handler struct{ *cell }

// ReceiveDatagram accepts a reply only from a process of the role that was asked, so that a
// server cannot answer for the store. All servers share one key, so a datagram proves no more than a role.
func (h handler) ReceiveDatagram(from trust.Role, under *ticket.Held, replies []wire.Reply) {
	now := h.beginEvent()
	h.source.Ticket, h.inBurst = under, true
	for i := range replies {
		if h.conn.ReceiveIP(&replies[i]) {
			continue
		}
		asked := h.core.Asked(replies[i].ID)
		if from.In(clientconn.RoleOf(h.core.AskedStore(replies[i].ID))) {
			clear(h.failures)
			h.conn.CheckSender(asked, &replies[i])
			h.receive(now, asked, &replies[i], false)
		}
	}
	h.endEvent(now)
}

// EndBurst has the agent write to each of its callers once, for all the datagrams that were waiting.
func (h handler) EndBurst() { h.writes.Flush() }

// ReceiveStreamed accepts a reply only from the very process that was asked.
func (h handler) ReceiveStreamed(from ids.Address, who *trust.Identity, reply wire.Reply) {
	now := h.beginEvent()
	switch {
	case who == nil:
	case who.Role == trust.Server:
		h.source.Server = who
	case h.core.AskedStore(reply.ID):
		h.source.Member = who
		h.conn.NoteStreamed(from)
	}
	h.conn.ReceiveIP(&reply)
	inquired := h.takeInquiryAnswer(from, who == nil || who.Role == trust.Store, &reply)
	if !inquired && h.core.Asked(reply.ID) == from {
		clear(h.failures)
		h.receive(now, from, &reply, true)
	}
	h.endEvent(now)
}

// receive gives the core a reply. A server that has no lease makes the core ask others, so that needs no revocation check.
func (h handler) receive(now clock.Instant, from ids.Address, reply *wire.Reply, streamed bool) {
	byStore, putOff := h.core.AskedStore(reply.ID), reply.Verdict == wire.Parked || reply.Verdict == wire.Refused
	if byStore && reply.Verdict == wire.Issued { // Members give this client no values, so only a thief would.
		return
	}
	if from != "" && !putOff && reply.Verdict != wire.WrongCluster {
		h.contact = clientconn.Contact{Address: from, Member: byStore, Streamed: streamed, Heard: now}
	}
	if from != "" && !byStore && reply.Verdict == wire.WrongCluster {
		h.noteStranger(now, from)
	}
	if byStore && !putOff && !h.core.Unchanged(reply) {
		h.conn.NoteWord(h.source, from)
		h.conn.LookUp(reply.Route.Members)
	}
	if byStore && reply.Reason == wire.FalseMilestone && h.conn.BelievesMember(h.source, from) && h.core.DropMilestone(now, reply) {
		h.warnLater("a stolen key may have made up a change of the timestamp oracle's members, so the client has forgotten it")
	}
	if byStore && h.follows(reply, from) {
		return
	}
	h.core.Receive(now, reply, streamed)
	if byStore {
		h.noteDescent(reply)
	}
	if len(h.core.Done) == 0 && !byStore && !(putOff && reply.Reason == wire.NoLease) {
		h.conn.NotePutOff(h.source)
	}
}

// errStartOver ends the calls in a core that is being replaced. They begin again in the new one.
var errStartOver = errors.New("the client starts over")

// StartOver replaces the core. A client that has returned no answer may have had even its cluster's ID from the thief.
func (h handler) StartOver(store []ids.Address) {
	now := h.beginEvent()
	h.startOvers.Add(1)
	cluster := cmp.Or(h.config.Cluster, ids.ClusterID(h.served.Load()))
	if cluster == 0 { // The configured addresses still decide which cluster it is.
		store = h.withConfigured(store)
	}
	h.replaceCore(cluster, store)
	h.doubtDescent()
	h.endEvent(now)
	h.log.Warn("a revoked key may have answered as the timestamp oracle's store, so the client has forgotten its routes")
}

// replaceCore gives the client a new core, in which the waiting calls begin again.
func (c *cell) replaceCore(cluster ids.ClusterID, store []ids.Address) {
	c.core.Fail(errStartOver)
	config, old := c.config, c.core
	config.Cluster = cluster
	c.core = client.New(config)
	c.core.Done = old.Done
	c.core.KeepMilestones(old)
	c.core.KeepTransport(old)
	c.core.SetStore(store)
	clear(c.failures)
}

func (c *cell) withConfigured(store []ids.Address) []ids.Address {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(store, c.config.Store))))
}

func (h handler) NoteAnswering(members []ids.Address) {
	now := h.beginEvent()
	h.core.NoteAnswering(now, members)
	h.endEvent(now)
}

func (h handler) Unreachable(address ids.Address, why error) {
	h.Failed(address, why)
	now := h.beginEvent()
	h.core.Unreachable(now, address)
	h.endEvent(now)
	h.conn.AskForIP(address)
}

func (h handler) Contact() clientconn.Contact {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.contact
}
