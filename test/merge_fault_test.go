package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// merge is a merge of group A into group B, and the processes that it needs.
type merge struct {
	*rig
	parties map[string]*cluster.Process
	wait    func() // For the command's end.
}

func (m *merge) begin() { m.wait = m.rig.begin("group merge %d --into %d", groupA, groupB) }

// steps begin a merge and hold it at one step, by pausing the process that it
// waits for there. They return that process.
var steps = map[string]func(*merge) *cluster.Process{
	// Behind a transfer out of B, which B's primary does not confirm.
	"queued": func(m *merge) *cluster.Process {
		held := m.parties["target"]
		held.Pause()
		m.t.Cleanup(m.rig.begin("tenant move 5 --to %d", groupC))
		m.awaitTransfer(groupB, "sealed")
		m.begin()
		m.awaitTransfer(groupA, "queued")
		return held
	},
	// The source has not heard of the seal, and still has its lease and its window.
	"sealed": func(m *merge) *cluster.Process {
		m.parties["source"].Pause()
		m.begin()
		m.awaitTransfer(groupA, "sealed")
		return m.parties["source"]
	},
	// The catalog has given the tenants to a target that has not heard of its new floor.
	"carried": func(m *merge) *cluster.Process {
		m.parties["target"].Pause()
		m.begin()
		m.await("the tenants are in B", func(s cluster.Status) bool { return s.GroupOf(1).ID == groupB })
		return m.parties["target"]
	},
}

// Each of faults is applied to a process, and returns the function that brings the process back.
var faults = map[string]func(*rig, *cluster.Process) (recover func()){
	"killed": func(r *rig, p *cluster.Process) func() {
		p.Kill()
		return func() { r.restart(p) }
	},
	"paused": func(r *rig, p *cluster.Process) func() {
		p.Pause()
		stalled := time.After(stall)
		return func() {
			<-stalled
			p.Resume()
			r.restart()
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
						longTest(t)
					}
					m := prepareMerge(t)
					victim := m.parties[party]

					held := hold(m)
					bringBack := inject(m.rig, victim)
					if held != victim {
						held.Resume()
					}
					m.servesAll()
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
	m.await("the store has noticed", func(s cluster.Status) bool { return !s.Server(m.parties["target"].Address).Alive })
	m.begin()
	m.keepAsking("source")
	m.servesAll()
	m.finishes()
	m.keepAsking("source")
}

func prepareMerge(t *testing.T) *merge {
	m := &merge{rig: startTransfers(t, shape{})}
	m.parties = map[string]*cluster.Process{"source": m.primary(groupA), "target": m.primary(groupB), "leader": m.leader()}
	if m.parties["source"] == m.parties["target"] {
		t.Fatalf("init should give three groups three different primaries: %+v", m.status())
	}
	return m
}

// finishes checks the merge's end, then pushes B ahead again: whoever still
// answers from before the merge is now an hour behind.
func (m *merge) finishes() {
	m.t.Helper()
	m.wait()
	m.expectGone(groupA)
	m.expectIn(groupB, 1, 2)
	m.pushAhead(groupB)
}

// keepAsking sends every tenant's request straight to each of the parties, as
// clients with old routes would. The answers go into the history.
func (m *merge) keepAsking(parties ...string) {
	for _, party := range parties {
		m.queueAt(m.parties[party], m.tenants)()
	}
}
