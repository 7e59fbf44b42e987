package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/grant"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/walltime"
)

var addresses = []ids.Address{"a:1", "b:1", "c:1", "d:1"}

// process is a replica and the least that it needs around it. Its disk is quick, unless it hangs.
type process struct {
	*Replica
	outbox   msg.Outbox
	deadline clock.Instant
	hangs    bool
	saving   bool

	notes  []string     // What the commands that it has applied say.
	states []life.State // That it has been seen in, in order.
}

func (p *process) Applied(_ *pb.Entry, command *catalog.Command, result catalog.Result) {
	if command.Note != nil {
		p.notes = append(p.notes, command.Note.What)
	}
	if result.Delta != nil {
		p.Published(result.Delta.Servers, 0)
	}
}
func (p *process) CatalogReplaced(*catalog.Catalog) {}
func (p *process) LeaderChanged()                   {}
func (p *process) Lock()                            {}
func (p *process) Unlock()                          {}

func (p *process) propose(command catalog.Command) {
	if p.Leading() && p.config.Clocks.Stamp(p.now, &command, new(walltime.Stopwatch)) {
		p.Propose(codec.Encode(command))
	}
}

func (p *process) endEvent() {
	p.Settle()
	if state := p.life.State(); p.states[len(p.states)-1] != state {
		p.states = append(p.states, state)
	}
}

// store is four replicas on a network that takes one step to deliver. A stopped one is missing from running.
type store struct {
	t       *testing.T
	now     clock.Instant
	running map[ids.Address]*process
	holds   func(msg.Addressed) bool // If set, it picks messages that never arrive.
}

func newStore(t *testing.T) *store {
	s := &store{t: t, now: clock.Instant(time.Hour), running: map[ids.Address]*process{}}
	for _, address := range addresses {
		s.start(address, raftlog.Image{})
	}
	s.awaitService()
	return s
}

func (s *store) start(address ids.Address, disk raftlog.Image) *process {
	p := &process{states: []life.State{life.Waiting}}
	p.Replica = New(Config{
		Self: address, Peers: addresses, Rand: rand.New(rand.NewPCG(uint64(s.now), uint64(address[0]))), Log: slog.New(slog.DiscardHandler),
		StateMachine: p, Grants: grant.NewPath(p, s.now), Clocks: walltime.New(address), Detector: detector.New(0),
		Outbox: &p.outbox, Deadline: &p.deadline,
	}, s.now)
	assert.Must(p.Open(disk))
	s.running[address] = p
	return p
}

func (s *store) step() {
	s.now = s.now.Add(5 * time.Millisecond)
	for _, address := range addresses {
		if p := s.running[address]; p != nil {
			s.tick(p)
			s.deliverFrom(p)
		}
	}
}

func (s *store) tick(p *process) {
	p.Advance(s.now)
	if p.saving && !p.hangs {
		p.saving = false
		p.Saved()
		p.endEvent()
	}
	p.NoteWall(1_800_000_000*stamp.Second + stamp.Span(time.Duration(s.now)))
	p.Tick(func() (suspects, released []ids.Incarnation) { return nil, nil })
	opens := p.Leading() && p.AppliedOwnTerm() && p.catalog.Restarting() && p.role.unreserved.Len() == 0 && p.log.Last() == p.catalog.Applied
	if opens {
		if restart := p.OpenEra(); restart != nil {
			p.propose(*restart)
		}
	}
	p.endEvent()
	p.saving = len(p.TakeWrites()) > 0 || p.saving
}

func (s *store) deliverFrom(sender *process) {
	sent := sender.outbox.Messages
	sender.outbox.Messages = nil
	for _, envelope := range sent {
		p := s.running[envelope.To]
		if p == nil || s.holds != nil && s.holds(envelope) {
			continue
		}
		p.Advance(s.now)
		if command := p.Step(sender.config.Self, envelope.Message).Forward; command != nil && p.Leading() {
			p.propose(*command)
		} else if command != nil {
			p.SendToLeader(command)
		}
		p.endEvent()
	}
}

func (s *store) run(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.step()
	}
}

func (s *store) awaitService() {
	s.t.Helper()
	s.run(10 * time.Second)
	for address, p := range s.running {
		if err := p.Ready(); err != nil {
			s.t.Fatalf("%s is not ready: %v", address, err)
		}
	}
}

// commit has the leader propose a note, and gives it time.
func (s *store) commit(what string) {
	for _, p := range s.running {
		p.propose(catalog.Command{Note: &catalog.Event{What: what}})
		p.endEvent()
	}
	s.run(time.Second)
}

func (s *store) stop(address ids.Address) (disk raftlog.Image) {
	disk = s.running[address].Image()
	delete(s.running, address)
	return disk
}

func TestEveryReplicaAppliesTheSameCommandsThoughTheLeaderDies(t *testing.T) {
	s := newStore(t)
	s.commit("first")
	s.stop(s.running["a:1"].Leader().Address)
	s.awaitService()
	s.commit("second")
	for address, p := range s.running {
		if !slices.Equal(p.notes, []string{"first", "second"}) {
			t.Errorf("%s has applied %v", address, p.notes)
		}
	}
}

func TestNothingIsAppliedUntilAMajorityHasSavedIt(t *testing.T) {
	s := newStore(t)
	leader := s.running[s.running["a:1"].Leader().Address]
	followers := slices.DeleteFunc(slices.Clone(addresses), func(a ids.Address) bool { return s.running[a] == leader })
	s.running[followers[0]].hangs, s.running[followers[1]].hangs = true, true
	s.commit("note")
	if len(leader.notes) > 0 {
		t.Fatal("two disks of four were enough")
	}
	s.running[followers[0]].hangs = false
	s.run(time.Second)
	if len(leader.notes) != 1 {
		t.Errorf("three disks have saved the note, and the leader has applied %v", leader.notes)
	}
}

func TestMemberWithAnOldOrEmptyDiskHasTheWholeLogBeforeItIsInRaft(t *testing.T) {
	for _, empty := range []bool{false, true} {
		s := newStore(t)
		disk, era := s.stop("d:1"), s.running["a:1"].catalog.Era
		if empty {
			disk = raftlog.Image{}
		}
		s.awaitService()
		s.commit("missed")
		missed, p := s.running["a:1"].catalog.Applied, s.start("d:1", disk)
		for range 1000 {
			s.step()
			if p.life.InRaft() && p.catalog.Applied.Before(missed) {
				t.Fatalf("the member is in Raft at %v, and the others were at %v", p.catalog.Applied, missed)
			}
		}
		if want := []life.State{life.Waiting, life.Entering, life.Proven}; !slices.Equal(p.states, want) || p.catalog.Era != era {
			t.Errorf("the member went through %v, into era %d; want %v, and no restart", p.states, p.catalog.Era, want)
		}
	}
}

func TestBlackoutEndsInANewEraOnlyOnceAMajorityOfDisksIsBack(t *testing.T) {
	s := newStore(t)
	old := s.running["a:1"].Image()
	s.commit("kept")
	before := *s.running["b:1"].catalog
	disks := map[ids.Address]raftlog.Image{}
	for _, address := range addresses {
		disks[address] = s.stop(address)
	}
	a, b := s.start("a:1", old), s.start("b:1", disks["b:1"])
	s.run(10 * time.Second)
	if len(a.states) > 1 || len(b.states) > 1 {
		t.Fatalf("half of the members went through %v and %v", a.states, b.states)
	}
	s.start("c:1", disks["c:1"])
	s.awaitService()
	kept := slices.ContainsFunc(a.catalog.History.Events(), func(e *catalog.Event) bool { return e.What == "kept" })
	if a.catalog.Era <= before.Era || a.catalog.Cluster != before.Cluster || !kept {
		t.Errorf("the member with the old disk is in era %d, after %d, and has the note: %t", a.catalog.Era, before.Era, kept)
	}
}
