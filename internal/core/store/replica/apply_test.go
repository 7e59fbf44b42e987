package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

func (s *store) leaderAndFollower() (leader, follower *process) {
	at := slices.Index(addresses, s.running["a:1"].Leader().Address)
	return s.running[addresses[at]], s.running[addresses[(at+1)%len(addresses)]]
}

// holdJobs makes each note a job for a member, and returns the job of the first.
func (s *store) holdJobs(p *process) *Job {
	p.config.IsSlow = func(_ *catalog.Catalog, command *catalog.Command) bool { return command.Note != nil }
	s.commit("slow")
	p.config.IsSlow = nil
	job := p.TakeJob()
	if job == nil || len(p.notes) > 0 {
		s.t.Fatalf("there is no job, or the member has applied %v", p.notes)
	}
	return job
}

func (s *store) finish(p *process, job *Job) {
	job.Run()
	p.Advance(s.now)
	p.FinishJob(job)
	p.endEvent()
}

func TestAnEventAppliesOnePageOfALongBacklog(t *testing.T) {
	s := newStore(t)
	leader, follower := s.leaderAndFollower()
	job := s.holdJobs(follower)
	for i := range 5 * pageEntries {
		leader.propose(catalog.Command{Note: &catalog.Event{What: fmt.Sprint(i)}})
		leader.endEvent()
		s.step()
	}
	s.run(time.Second)
	follower.deadline = s.now.Add(time.Hour)
	s.finish(follower, job)
	if len(follower.notes) > 1+pageEntries || follower.deadline > s.now {
		t.Errorf("one event applied %d entries, and the next is due in %v", len(follower.notes), follower.deadline.Sub(s.now))
	}
	s.run(time.Second)
	if !slices.Equal(follower.notes, leader.notes) || !slices.Equal(follower.catalog.Snapshot(), leader.catalog.Snapshot()) {
		t.Errorf("the follower has applied %d entries of %d, or has another catalog", len(follower.notes), len(leader.notes))
	}
}

func TestJobIsDiscardedIfItsCatalogHasBeenReplaced(t *testing.T) {
	s := newStore(t)
	leader, follower := s.leaderAndFollower()
	job := s.holdJobs(follower)
	follower.startAfresh("a test")
	s.commit("later")
	s.run(time.Second)
	s.finish(follower, job)
	s.awaitService()
	if !slices.Equal(follower.catalog.Snapshot(), leader.catalog.Snapshot()) {
		t.Errorf("the follower's catalog is at %v, and the leader's at %v", follower.catalog.Applied, leader.catalog.Applied)
	}
}

func TestSuccessorTakesOverOnceItHasAppliedItsBacklog(t *testing.T) {
	s := newStore(t)
	leader, follower := s.leaderAndFollower()
	job := s.holdJobs(follower)
	leader.node.TransferLeader(follower.peers.Self.ID)
	leader.endEvent()
	s.run(100 * time.Millisecond)
	if !leader.Leading() {
		t.Fatal("the successor has campaigned with a backlog")
	}
	s.finish(follower, job)
	s.run(100 * time.Millisecond)
	if !follower.Leading() {
		t.Error("the successor does not lead")
	}
}

func TestLentCatalogDoesNotChange(t *testing.T) {
	s := newStore(t)
	leader, _ := s.leaderAndFollower()
	job := s.holdJobs(leader)
	lent := leader.LendCatalog()
	before := lent.Snapshot()
	s.finish(leader, job)
	if !slices.Equal(lent.Snapshot(), before) {
		t.Fatal("the catalog has changed")
	}
	leader.ReturnCatalog()
	s.step()
	if len(leader.notes) != 1 {
		t.Errorf("after the loan the member has applied %v", leader.notes)
	}
}

// snapshotFor returns a large snapshot of the leader's, as the shell of a follower that has missed some entries prepares it.
func (s *store) snapshotFor(leader, follower *process) *msg.Message {
	self := follower.config.Self
	delete(s.running, self)
	leader.propose(catalog.Command{Note: &catalog.Event{What: "missed"}})
	leader.endEvent()
	s.run(50 * time.Millisecond)
	s.running[self] = follower
	snapshot := &pb.Message{
		Type: pb.MsgSnap.Enum(), From: &leader.peers.Self.ID, To: &follower.peers.Self.ID, Term: new(leader.log.Term()),
		Snapshot: leader.snapshotOf(leader.catalog).Snapshot, Context: make([]byte, msg.MinLargeBytes),
	}
	message := &msg.Message{Cluster: leader.cluster, Raft: &msg.Raft{Origin: leader.Origin(), Data: assert.Must(proto.Marshal(snapshot))}}
	Prepare(self, message)
	return message
}

func (s *store) deliver(from ids.Address, to *process, message *msg.Message) {
	to.Advance(s.now)
	to.Step(from, message)
	to.endEvent()
	s.tick(to)
	s.tick(to)
}

func TestLargeSnapshotIsLoadedBeforeItsEvent(t *testing.T) {
	s := newStore(t)
	leader, follower := s.leaderAndFollower()
	message := s.snapshotFor(leader, follower)
	_, loaded := message.Raft.Loaded()
	s.deliver(leader.config.Self, follower, message)
	if loaded == nil || follower.catalog != loaded {
		t.Error("the follower does not use the catalog that its shell has loaded")
	}
}

// Raft would take the snapshot's members at once, and then be told of the backlog's older changes to them.
func TestSnapshotDoesNotOvertakeABacklog(t *testing.T) {
	s := newStore(t)
	leader, follower := s.leaderAndFollower()
	job, before := s.holdJobs(follower), follower.catalog
	s.deliver(leader.config.Self, follower, s.snapshotFor(leader, follower))
	if follower.catalog != before {
		t.Fatal("the follower has taken the snapshot")
	}
	s.finish(follower, job)
	s.run(time.Second)
	if !slices.Equal(follower.notes, leader.notes) {
		t.Errorf("the follower has applied %v", follower.notes)
	}
}
