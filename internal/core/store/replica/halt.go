package replica

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/store/restart"
	"github.com/ledgerline/tso/internal/core/store/witness"
	"github.com/ledgerline/tso/internal/core/trail"
)

// A running store halts when it has good evidence that its log is no longer the cluster's history. Each member that has the
// evidence leaves Raft, and counts as having started with a disk that may be old. So the store can go on only by a restart,
// which elects no log while there is a witness against it: see package witness. The usual evidence is a server's mark
// (see trail.Mark). A member that halts by mistake joins again, and then finds the entry.

// SupersedeInterval is how often a member calls each of its cluster's predecessors. It leaves the rest of a restart's wait
// for the call to connect and arrive.
const SupersedeInterval = restart.ListenTime / 2

// Supersede takes in a call from a member of a restored cluster. Once enough of them call, it passes their calls on, since they
// may reach no other member.
func (r *Replica) Supersede(call witness.Succession) {
	r.hearSuccessor(call)
	if r.hearsay.ReplacedBy() != "" {
		r.tellOthers(&msg.Message{Succession: new(msg.Succession(call))})
	}
}

func (r *Replica) hearSuccessor(call witness.Succession) {
	if r.hearsay.Supersede(r.now, call, r.Cluster(), r.catalog) {
		r.tickBy(r.now)
	}
}

// HandleReplacement takes in a server's word that this cluster has been replaced, and tells the server if that is overruled.
func (r *Replica) HandleReplacement(from ids.Address, call witness.Succession) {
	call.From = from
	halt, overruled := r.hearsay.HearReplacement(r.now, call, r.Cluster(), r.catalog)
	if halt {
		r.tickBy(r.now)
	}
	if overruled {
		r.Send(from, &msg.Message{Overruled: call.Successor})
	}
}

// HaltFor halts this member for a witness that is to be believed. The witness counts until an operator overrules it, even
// if it falls silent. A member that starts again has forgotten it, and must be told anew.
func (r *Replica) HaltFor(w witness.Witness) {
	if r.hearsay.Believe(r.now, w) {
		r.tickBy(r.now)
	}
}

// Halted reports whether this member has evidence that the store has gone back.
func (r *Replica) Halted() bool {
	return r.hearsay.Halts(r.catalog)
}

// tickHalt takes this member out of service, if it has grounds to.
func (r *Replica) tickHalt() {
	r.tickKeptLog()
	r.tickProofs()
	//plant:no-halt cond = true
	if !r.Halted() {
		return
	}
	r.endProvisional()
	if r.Serving() && r.life.InRaft() {
		r.withdraw(life.Halted)
		r.config.Log.Error("this member has halted, because the store lacks what a witness remembers; see `tso status`",
			"restart_waits_on", report.Abridge(r.Witnesses()))
	}
}

// HandleMark answers a server's mark with a later one, if this member's history has it. Otherwise it keeps the mark as a proof.
// Kept is as in msg.Message.
func (r *Replica) HandleMark(from ids.Address, mark trail.Mark, kept ids.Position) {
	r.countMarkForCopies(from, mark)
	switch {
	case !r.catalog.Admits(mark):
		r.hearsay.NoteMark(r.now, from, mark)
		r.checkProofs()
	case r.Serving():
		r.Send(from, &msg.Message{NextMark: &msg.NextMark{Shown: mark, Mark: r.catalog.Mark()}, Descent: new(r.catalog.Descent()), Kept: &kept})
	}
}

// handleLoss takes in that the store lacks a mark's entry, as this member or another has found.
func (r *Replica) handleLoss(loss msg.Loss) {
	if r.catalog.Cluster != 0 && !r.catalog.Admits(loss.Mark) {
		r.hearsay.NoteLoss(r.now, loss)
		r.tickBy(r.now)
	}
}

// tickProofs drops the proofs that the catalog has come to admit, and tells the other members of a loss. The witness may reach only this one.
func (r *Replica) tickProofs() {
	r.hearsay.DropAdmitted(r.catalog, &r.latest)
	r.checkProofs()
	if loss := r.hearsay.Loss(r.catalog); loss != nil {
		r.shareLoss(loss)
	}
}

func (r *Replica) shareLoss(loss *msg.Loss) {
	if r.hearsay.shared.TryReset(joinInterval, r.now) {
		r.tellOthers(&msg.Message{Loss: loss})
	}
}

func (r *Replica) tellOthers(message *msg.Message) {
	for _, other := range r.peers.All {
		if other != r.peers.Self {
			r.sendPeer(other, new(*message))
		}
	}
}

// checkProofs finds out whether the store has lost the proofs' entries, or this member only lags. Each was committed before
// the read begins, so a log that the read finds current must hold it.
func (r *Replica) checkProofs() {
	if !r.hearsay.HasMarks() || !r.Serving() || !r.hearsay.checked.TryReset(joinInterval, r.now) {
		return
	}
	before := r.hearsay.Marks()
	r.Read(reads.OnlyEra, func(current bool) {
		if !current || r.reads.InDoubt(r.own()) { // The members after a doubtful change may have committed more.
			return
		}
		for from, mark := range before {
			entry := mark.Position
			unapplied := entry.Revision > r.catalog.Applied.Revision && r.log.Holds(entry)
			if !unapplied {
				r.handleLoss(msg.Loss{Witness: from, Mark: mark})
			}
		}
	})
}
