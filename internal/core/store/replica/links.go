package replica

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// sendPeer sends a message to a member, by a detour if only a detour is known to work.
func (r *Replica) sendPeer(p *peers.Peer, message *msg.Message) {
	awaitsLog := r.peers.Reachable(p) && !peers.InRaft(p) && p.LogSentAt != 0 && !p.LogSentAt.Within(joinInterval, r.now)
	if (message.Raft != nil || message.Reserve != nil) && awaitsLog && r.Serving() {
		return // It would drop the message, which would only slow the log that it waits for.
	}
	if via := r.peers.NextHop(p); via != nil && via != p {
		r.detour(via, p, message)
	} else {
		r.Send(p.Address, message)
	}
	ofCommit := message.Forward != nil && message.Forward.Proposal != nil || message.Reserve != nil || message.Reserved != nil
	if (ofCommit || message.Read != 0 || message.ReadReply != nil) && r.needsHedges(p) {
		r.config.Outbox.Hedge(p.Address, message)
	}
}

// sendHeartbeat sends p a heartbeat and a probe. Unless the direct link is known to work, it also sends the heartbeat
// by every possible detour, which is how members learn which detours work.
func (r *Replica) sendHeartbeat(p *peers.Peer, heartbeat *msg.Heartbeat) {
	r.Send(p.Address, &msg.Message{Heartbeat: heartbeat})
	if r.needsProbes(p) {
		r.Send(p.Address, &msg.Message{Probe: &heartbeat.Origin})
	}
	if r.linkLagsNow(p) {
		p.Lagged = r.now
	}
	if !r.agrees(p) || !r.peers.Reachable(p) && r.latest.Changes > 0 {
		r.tellMembership(p.Address)
	}
	if r.peers.LinkWorks(p, r.peers.Self) {
		return
	}
	// Where every link is late, all the detours would multiply each heartbeat by nine, and make the links later still.
	if !p.Detoured.TryReset(r.peers.Distance()/2, r.now) {
		if via := r.peers.NextHop(p); via != nil {
			r.detour(via, p, &msg.Message{Heartbeat: heartbeat})
		}
		return
	}
	for _, via := range r.peers.All {
		if via != r.peers.Self && via != p && r.peers.LinkWorks(via, r.peers.Self) {
			r.detour(via, p, &msg.Message{Heartbeat: heartbeat})
		}
	}
}

func (r *Replica) detour(via, to *peers.Peer, message *msg.Message) {
	message.Cluster = r.cluster
	r.Send(via.Address, &msg.Message{Detour: &msg.Detour{From: r.peers.Self.Address, To: to.Address, Message: message}})
}

// handleDetour handles a detoured message that is meant for this member, or passes it on to its destination.
func (r *Replica) handleDetour(sender *peers.Peer, d *msg.Detour) (work Work) {
	switch from, to := r.peers.At(d.From), r.peers.At(d.To); {
	case from == nil || from == r.peers.Self || to == nil || d.Message == nil:
	case to == r.peers.Self:
		work = r.stepPeer(from, d.Message)
	case from == sender:
		r.Send(to.Address, &msg.Message{Detour: d})
	}
	return work
}

// SendToMember sends a message to another member, by a detour if need be.
func (r *Replica) SendToMember(to ids.Address, message *msg.Message) {
	if p := r.peers.At(to); p != nil {
		r.sendPeer(p, message)
	}
}
