package groups

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// merge is a merge of group A into group B, and the processes that it needs.
type merge struct {
	*rig.Rig
	parties map[string]*cluster.Process
	wait    func() // For the command's end.
}

func (m *merge) begin() { m.wait = m.Rig.Begin("group merge %d --into %d", rig.GroupA, rig.GroupB) }

// steps begin a merge and hold it at one step, by pausing the process that it
// waits for there. They return that process.
var steps = map[string]func(*merge) *cluster.Process{
	// Behind a transfer out of B, which B's primary does not confirm.
	"queued": func(m *merge) *cluster.Process {
		held := m.parties["target"]
		held.Pause()
		m.T.Cleanup(m.Rig.Begin("tenant move 5 --to %d", rig.GroupC))
		m.AwaitTransfer(rig.GroupB, "sealed")
		m.begin()
		m.AwaitTransfer(rig.GroupA, "queued")
		return held
	},
	// The source has not heard of the seal, and still has its lease and its window.
	"sealed": func(m *merge) *cluster.Process {
		m.parties["source"].Pause()
		m.begin()
		m.AwaitTransfer(rig.GroupA, "sealed")
		return m.parties["source"]
	},
	// The catalog has given the tenants to a target that has not heard of its new floor.
	"carried": func(m *merge) *cluster.Process {
		m.parties["target"].Pause()
		m.begin()
		m.Await("the tenants are in B", func(s cluster.Status) bool { return s.GroupOf(1).ID == rig.GroupB })
		return m.parties["target"]
	},
}

// Each of faults is applied to a process, and returns the function that brings the process back.
var faults = map[string]func(*rig.Rig, *cluster.Process) (recover func()){
	"killed": func(r *rig.Rig, p *cluster.Process) func() {
		p.Kill()
		return func() { r.Restart(p) }
	},
	"paused": func(r *rig.Rig, p *cluster.Process) func() {
		p.Pause()
		stalled := time.After(rig.Stall)
		return func() {
			<-stalled
			p.Resume()
			r.Restart()
		}
	},
}

func TestMergeSurvivesAFaultAtEveryStep(t *testing.T) {
	t.Parallel()
	for step, hold := range steps {
		for _, party := range []string{"source", "target", "leader"} {
			for fault, inject := range faults {
				t.Run(fmt.Sprintf("%s/%s_%s", step, party, fault), func(t *testing.T) {
					if step != "sealed" { // The step at which the source could still answer from its old window.
						rig.LongTest(t)
					}
					m := prepareMerge(t)
					victim := m.parties[party]

					held := hold(m)
					bringBack := inject(m.Rig, victim)
					if held != victim {
						held.Resume()
					}
					m.ServesAll()
					m.finishes()

					bringBack()
					m.keepAsking("source", "target")
				})
			}
		}
	}
}

// A tenant moves from A into B in a merge while B's primary fails over, and
// clients that are still routed to A keep asking there.
func TestMergeIntoAGroupThatIsFailingOver(t *testing.T) {
	m := prepareMerge(t)
	m.parties["target"].Kill()
	m.Await("the store has noticed", func(s cluster.Status) bool { return !s.Server(m.parties["target"].Address).Alive })
	m.begin()
	m.keepAsking("source")
	m.ServesAll()
	m.finishes()
	m.keepAsking("source")
}

func prepareMerge(t *testing.T) *merge {
	m := &merge{Rig: rig.StartTransfers(t, rig.Shape{})}
	m.parties = map[string]*cluster.Process{"source": m.Primary(rig.GroupA), "target": m.Primary(rig.GroupB), "leader": m.Leader()}
	if m.parties["source"] == m.parties["target"] {
		t.Fatalf("init should give three groups three different primaries: %+v", m.StatusNow())
	}
	return m
}

// finishes checks the merge's end, then pushes B ahead again: whoever still
// answers from before the merge is now an hour behind.
func (m *merge) finishes() {
	m.T.Helper()
	m.wait()
	expectGone(m.Rig, rig.GroupA)
	m.ExpectIn(rig.GroupB, 1, 2)
	m.PushGroupAhead(rig.GroupB)
}

// keepAsking sends every tenant's request straight to each of the parties, as
// clients with old routes would. The answers go into the history.
func (m *merge) keepAsking(parties ...string) {
	for _, party := range parties {
		m.QueueAt(m.parties[party], m.Tenants)()
	}
}
