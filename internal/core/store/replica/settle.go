package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/reserve"
	"github.com/ledgerline/tso/internal/core/view"
)

// Settle carries out all the work that Raft has ready, and the queued steps that need no write. Every event ends with
// it, and so with the grant path up to date.
func (r *Replica) Settle() {
	defer r.updateGrantPath()
	if r.job != nil || r.lagsCommits() {
		r.applyPage()
		r.finishReads()
	}
	for {
		switch {
		//plant:forms-until-tick cond = $ && r.peers.Self.Heard == r.now
		case r.life.InRaft() && r.formsTooLate():
			r.withdraw(life.FormedTooLate)
		case r.life.InRaft() && r.node.HasReady():
			r.handle(r.node.Ready())
		case r.role.handover.call != nil && !r.lagsCommits():
			r.takeHandover()
		case !r.runStep():
			return
		}
	}
}

func (r *Replica) handle(ready raft.Ready) {
	if ready.SoftState != nil {
		r.setLeader(ready.Lead)
	}
	if ready.GetVote() != raft.None && (ready.GetVote() != r.log.Hard().GetVote() || ready.GetTerm() != r.log.Term()) {
		r.resetElection() // Give the candidate time.
	}
	r.deliver(ready.Messages)
	r.finishReads()
}

func (r *Replica) setLeader(id uint64) {
	leader := r.peers.WithID(id)
	if leader == r.role.leader {
		return
	}
	if r.Leading() {
		r.resetElection()
	}
	r.role.leader, r.role.progress = leader, r.now
	r.role.unreserved = reserve.Queue{}
	r.config.StateMachine.LeaderChanged()
	if leader == r.peers.Self && r.restarting() {
		r.config.Clocks.Forget(r.now)
	}
	if leader != nil {
		r.config.Log.Info("the store has a leader", "leader", leader.Address)
	}
}

// deliver takes each of Raft's messages to its place: the disk, the catalog, Raft itself or a peer.
func (r *Replica) deliver(messages []*pb.Message) {
	for _, message := range messages {
		switch to := message.GetTo(); to {
		case raft.LocalAppendThread:
			r.persist(message)
		case raft.LocalApplyThread:
			b := &r.role.backlog
			b.entries, b.responses = append(b.entries, message.Entries...), append(b.responses, message.Responses...)
			r.applyPage()
		case r.peers.Self.ID:
			err := r.node.Step(message)
			assert.That(err == nil || errors.Is(err, raft.ErrStepPeerNotFound), "Raft refused its own message") // This member may have been removed.
		default:
			p := r.peers.WithID(to)
			if p == nil || r.Leading() && r.hung() {
				continue
			}
			if message.GetType() == pb.MsgAppResp && ids.EraOf(message.GetTerm()) < ids.EraOf(r.log.Term()) {
				continue // The save has ended since this member entered a restart, which may have gone ahead without the entries.
			}
			if message.GetType() == pb.MsgAppResp && r.unsaved.some {
				message.Context = []byte(fromMemory)
			}
			if message.GetType() == pb.MsgSnap {
				r.sendSnapshot(p, message)
				continue
			}
			r.sendRaft(p, message)
		}
	}
}

// noteApplied follows each entry that the catalog has applied. Membership is the one from before the entry.
func (r *Replica) noteApplied(e *pb.Entry, command *catalog.Command, result catalog.Result, membership view.Membership) {
	r.stopIfTooNew(r.catalog.Version.Check())
	if r.catalog.Membership.Updated != membership.Updated {
		r.applyMembership(membership)
	}
	if command.Diskless != nil && !r.restarting() { // Until then a restart heeds the earlier record too.
		r.saveCommit(func() {})
	}
	r.role.progress = r.now
	r.updateProven()
	r.config.StateMachine.Applied(e, command, result)
	if command.Boot != nil {
		r.applyBoot(command.Boot)
	}
}

// replaceCatalog switches to a catalog that came from a snapshot or a loaded log, not from applying one more entry.
func (r *Replica) replaceCatalog(c *catalog.Catalog) {
	assert.That(r.log.Holds(c.Applied), "a catalog is not of the log that came with it")
	catchesUp := r.Serving() && c.Era == r.catalog.Era && !c.Restarting()
	r.endProvisional()
	r.catalog, r.savedMembership, r.deliveredBy = c, c.Membership.Since, 0
	r.hearsay.disk.last = lastServers{}
	r.learnMembership(c.Cluster, c.Membership)
	r.updateProven()
	r.config.StateMachine.CatalogReplaced(c)
	if catchesUp {
		r.config.Grants.CatchUpServers(r.standing(), c.ServersWhere(nil))
		return
	}
	r.config.Grants.ReplaceServers(r.standing(), c.ServersWhere(nil))
}
