package replica

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reads"
)

// ConfirmRevokedKeys calls done, during this event or a later one. If current is true, then every key whose
// revocation was committed before this call is in the catalog or in pending. The caller must refuse both.
func (r *Replica) ConfirmRevokedKeys(done reads.Done) {
	if !r.Serving() && !r.IsProvisional() {
		done(nil, false)
		return
	}
	r.beginRead(0, reads.RevokedKeys, done)
	r.Settle()
}

// own returns what a read must know of this member.
func (r *Replica) own() reads.Own {
	own := reads.Own{Catalog: r.catalog, Log: &r.log, Voters: r.voters(), Serving: r.Serving()}
	if r.IsProvisional() {
		own.Provisional = r.start.provisional.catalog
	}
	return own
}

// Read calls done once the catalog is current, or once it has waited too long for that.
func (r *Replica) Read(about reads.Concern, done func(current bool)) { r.ReadFor(0, about, done) }

// ReadFor is Read for a request about a tenant.
func (r *Replica) ReadFor(tenant ids.TenantID, about reads.Concern, done func(current bool)) {
	r.beginRead(tenant, about, func(_ []ids.RevokedKey, current bool) { done(current) })
}

func (r *Replica) beginRead(tenant ids.TenantID, about reads.Concern, done reads.Done) {
	r.reads.Begin(r.now, tenant, about, r.config.Self, r.readReply(r.config.Rand.Uint64()|1), done)
	r.askWhatIsSaved()
}

// askWhatIsSaved sends the waiting reads' question, if one is due.
func (r *Replica) askWhatIsSaved() {
	if !r.reads.ShouldAsk(r.now, r.peers.Distance()) {
		return
	}
	token, unanswered := r.reads.Ask(r.now, r.ServedCatalog().Membership.Followers()) // A doubtful entry may make a newcomer a member.
	for _, address := range unanswered {
		r.sendPeer(r.peers.At(address), &msg.Message{Read: token})
	}
}

// tickReads ends the reads that have waited too long, and repeats the question for the others.
func (r *Replica) tickReads() {
	if r.role.leader != nil {
		r.led = r.now
	}
	r.reads.Finish(r.now, r.own(), r.peers.Distance())
	r.askWhatIsSaved()
}

func (r *Replica) readReply(token uint64) msg.ReadReply {
	if r.IsProvisional() {
		reply := r.start.provisional.learned
		reply.Token = token
		return reply
	}
	return r.reads.Reply(r.own(), token)
}

func (r *Replica) handleReadReply(p *peers.Peer, reply *msg.ReadReply) {
	if ids.EraOf(reply.Saved.Term) != r.ServedCatalog().Era || !r.reads.NoteReply(p.Address, reply) {
		return
	}
	if r.leadsWithout(reply.Saved) {
		r.startAfresh("another member has saved an entry that this leader did not write")
	}
	r.finishReads()
}

func (r *Replica) finishReads() {
	if r.reads.Waiting() > 0 {
		r.reads.FinishOldest(r.now, r.own(), r.peers.Distance())
	}
}

// ReadsAreFull reports whether so many reads wait that no other should begin.
func (r *Replica) ReadsAreFull() bool { return r.reads.Full() }

// MayRead reports whether this member may answer from its own catalog and log, once a read finds them current.
func (r *Replica) MayRead(about reads.Concern) bool { return r.own().MayRead(about) }
