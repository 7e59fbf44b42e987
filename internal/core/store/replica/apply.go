package replica

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/view"
)

// While an event runs, a member sends no heartbeat and answers none, and so looks dead. So an event applies only a page of the
// committed entries, and an entry that is slow by itself is a Job for the shell. To all else, a member that has yet to apply an
// entry is one that has yet to hear of its commit. The exceptions are in lagsCommits.

// An event's page ends with the entry that reaches either limit. A full one takes a few milliseconds.
const (
	pageEntries = 64
	pageBytes   = 32 << 10
)

// backlog is the committed entries that Raft has handed over, and that the catalog lacks.
type backlog struct {
	entries   []*pb.Entry
	responses []*pb.Message // They tell Raft that all have been applied.
}

// page is what the present event has applied.
type page struct{ entries, bytes int }

// add counts an entry and its delta, which may be nil. A small entry can carry many transfers.
func (p *page) add(e *pb.Entry, d *view.Delta) {
	p.entries, p.bytes = p.entries+1, p.bytes+len(e.Data)
	if d != nil {
		p.bytes += d.ApproximateBytes()
	}
}

// Job is the applying of one slow entry to a copy of the catalog. The member goes on with the original, which it does not
// change meanwhile.
type Job struct {
	base    *catalog.Catalog
	entry   *pb.Entry
	command *catalog.Command

	// Only Run may touch these, until the job is finished.
	next   *catalog.Catalog
	result catalog.Result

	taken, finished bool
	began           clock.Instant
	outpaced        clock.Instant // When a majority without this member was first seen to have applied the entry, or zero.
}

// Run does the work. It may run beside the member's events.
func (j *Job) Run() {
	j.next = j.base.Clone()
	j.result = j.next.ApplyEntry(storage.PositionOf(j.entry), j.command, j.entry.Data)
}

// TakeJob returns a job for the shell to Run and then to pass to FinishJob, or nil. There is one at a time.
func (r *Replica) TakeJob() *Job {
	if r.job == nil || r.job.taken {
		return nil
	}
	r.job.taken = true
	return r.job
}

// FinishJob says that the job has run.
func (r *Replica) FinishJob(j *Job) {
	assert.That(j == r.job && !j.finished, "a job was finished twice")
	j.finished = true
	r.log.AddReplayTime(r.now.Sub(j.began))
}

// takeResult applies the entry of a finished job, unless the member has since left Raft or replaced its catalog.
func (r *Replica) takeResult() {
	j, b := r.job, &r.role.backlog
	r.job = nil
	//plant:stale-job instead if len(b.entries) == 0 { b.entries = []*pb.Entry{j.entry} }
	if r.failure != nil || j.base != r.catalog || len(b.entries) == 0 || b.entries[0] != j.entry {
		return
	}
	b.entries = b.entries[1:]
	membership := r.catalog.Membership
	*r.catalog = *j.next // Others hold the pointer.
	r.noteApplied(j.entry, j.command, j.result, membership)
}

// LendCatalog returns the catalog, which any goroutine may then read until ReturnCatalog. No entry is applied meanwhile.
func (r *Replica) LendCatalog() *catalog.Catalog {
	r.lent = true
	return r.catalog
}

// ReturnCatalog ends the loan.
func (r *Replica) ReturnCatalog() { r.lent = false }

// applyPage applies as much of the backlog as the event has room for.
func (r *Replica) applyPage() {
	if r.lent {
		return
	}
	if r.job != nil && r.job.finished {
		r.takeResult()
	}
	b := &r.role.backlog
	for len(b.entries) > 0 && r.failure == nil {
		e := b.entries[0]
		switch {
		case r.job != nil:
			return
		case r.page.entries >= pageEntries || r.page.bytes >= pageBytes:
			r.tickBy(r.now)
			return
		}
		assert.That(ids.Revision(e.GetIndex()) == r.catalog.Applied.Revision+1, "a committed entry does not follow the catalog's last")
		command, membership := assert.Must(storage.CommandOf(e)), r.catalog.Membership
		if r.config.IsSlow != nil && r.config.IsSlow(r.catalog, command) {
			r.job = &Job{base: r.catalog, entry: e, command: command, began: r.now}
			return
		}
		b.entries = b.entries[1:]
		var result catalog.Result
		r.log.Timed(func() { result = r.catalog.ApplyEntry(storage.PositionOf(e), command, e.Data) })
		r.page.add(e, result.Delta)
		r.noteApplied(e, command, result, membership)
	}
	responses := b.responses
	*b = backlog{}
	r.deliver(responses)
}

// lagsCommits reports whether this member knows of commits that it has yet to apply. Changes of members may be among them. So it
// must not campaign: after two, a majority of the members that it knows need not meet a majority of the present ones. Nor may it take
// a snapshot, whose members Raft would use at once, and to which it would then apply those older changes. spec/backlog.pml models the first.
func (r *Replica) lagsCommits() bool { return len(r.role.backlog.entries) > 0 }

// handover is a leader's call for this member to succeed it, which came while the member lagged its commits.
type handover struct {
	call *pb.Message // Nil if there is none.
	came clock.Instant
}

// takeHandover gives Raft that call, as if it had been late. Each that is lost stops the leader's proposals for over half a second.
func (r *Replica) takeHandover() {
	h := r.role.handover
	r.role.handover = handover{}
	if h.came.Within(peers.LateLimit, r.now) {
		r.stepNode(h.call)
	}
}

// tickJob excuses the wait for a job, as for an entry that crosses a link, until a majority has shown that it can be done.
func (r *Replica) tickJob() {
	j := r.job
	if j == nil {
		return
	}
	done := func(p *peers.Peer) bool {
		return p != r.peers.Self && r.peers.Reachable(p) && !p.Heartbeat.Committed.Before(storage.PositionOf(j.entry))
	}
	if r.peers.Count(done) >= r.peers.Majority() {
		j.outpaced = cmp.Or(j.outpaced, r.now)
	} else {
		r.role.transferred = r.now
	}
}

// jobIsStuck reports whether another member would make a better leader, because a majority has applied the entry of this one's
// job. Unless a failover waits, this member gets as long again as they took, and as long as a silent leader would.
func (r *Replica) jobIsStuck() bool {
	j := r.job
	return j != nil && j.outpaced != 0 && (r.FailoverWaits() || !j.outpaced.Within(max(j.outpaced.Sub(j.began), electionTimeout), r.now))
}
