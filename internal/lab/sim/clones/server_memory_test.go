package clones

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Each machine here is restored from a snapshot of its memory. As a control, a story is also told without the restore.

func withAndWithoutRestore(t *testing.T, story func(t *testing.T, restores bool)) {
	t.Parallel()
	t.Run("restored", func(t *testing.T) { story(t, true) })
	t.Run("control", func(t *testing.T) { story(t, false) })
}

// restorablePrimary returns a server that has just been handed tenant 2's group. The group is ahead of real time, as
// handOverAhead leaves it. Only the two clients that are returned ask.
func restorablePrimary(s scene.Scenario) (old *sim.Machine, process *restorable, first, second *sim.Machine) {
	scene.Each(s.Clients, (*sim.Machine).Kill)
	old = s.Primary(2)
	old.Kill()
	old.Launch = startRestorable
	old.Start()
	s.Run(15 * time.Second)
	handOverAhead(s, 2, old)
	first, second = s.NewClient(), s.NewClient()
	s.Get(first, 2)
	s.Get(second, 2)
	s.Run(150 * sim.Milli)
	return old, old.Process.(*restorable), first, second
}

// handOverAhead hands a tenant's group over, just after its primary has issued a value near its ceiling. For the next 1.8 s
// at least, the group's values come from the counter alone. A clock that moved them would hide a repeat.
func handOverAhead(s scene.Scenario, tenant ids.TenantID, to *sim.Machine) {
	client := s.NewClient()
	defer client.Kill()
	lead := func() time.Duration {
		return s.Get(client, tenant).Past(s.Catalog().Offsets[tenant].InUse).Time().Sub(sim.Origin) - s.Now()
	}
	s.Primary(tenant).BiasTime(time.Hour)
	for end := s.Now() + sim.RecoveryLimit; s.Now() < end && lead() < 2*time.Second; {
		s.Run(100 * sim.Milli)
	}
	s.Perform(scene.Handover(s.Group(tenant).ID, to))
	ahead := lead()
	s.Expect(ahead > 1800*sim.Milli, "the group is only %v ahead, so this test proves nothing", ahead)
}

// getMany takes so many of tenant 2's values that a restored copy repeats one, whichever try of a call it answers.
func getMany(s scene.Scenario, client *sim.Machine) {
	call := client.Call(2, 4096, sim.RecoveryLimit)
	s.Until("the call ends", func() bool { return call.Ended })
}

// The original hands its groups over, and the restored copy still believes in its lease.
func TestServerRestoredWithinTheReplyWindowRepeatsNothing(t *testing.T) {
	s := scene.NewScenario(t)
	old, process, first, second := restorablePrimary(s)
	process.taken = old.Clock()
	getMany(s, first)
	old.Perform(process.Leave)
	s.Until("it is dismissed", func() bool { return s.Catalog().Servers[old.Address].State == view.Dismissed })
	s.Until("the original has heard so", process.Left) // Otherwise the news could reach the restored copy.
	s.After(time.Second, s.CutOff(old, second))
	process.restore(true)
	s.Get(second, 2)
}

// The grants for a request are on their way at the snapshot, and reach only the restored copy. The original has
// meanwhile given up on that request, and given the next value to another.
func TestServerRestoredWithGrantsOnTheirWayRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		s := scene.NewScenario(t, scene.WithLease(lease.Max))
		old, process, first, waiting := restorablePrimary(s)
		primary, late := []*sim.Machine{old}, true
		deliverGrants := s.Disturb(s.Members, primary, sim.Noise{Stall: true, Only: func(m *msg.Message) bool { return late && m.Grant != nil }})
		call := waiting.Call(2, 1, sim.RecoveryLimit)
		s.Run(2 * sim.Milli)
		process.taken, late = old.Clock(), false

		reconnect := s.CutOff(waiting)
		healGrants := s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Grant != nil }})
		s.Run(1150 * sim.Milli)
		healGrants()
		s.Run(200 * sim.Milli)
		getMany(s, first)

		reconnect()
		if restores {
			process.restore(true)
		}
		deliverGrants()
		s.Until("the call ends", func() bool { return call.Ended })
	})
}

// The original stops before a second round has told the members that the first was completed.
func TestServerRestoredAfterOneRoundRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		s := scene.NewScenario(t)
		old, process, first, second := restorablePrimary(s)
		process.taken = old.Clock()
		getMany(s, first)
		if restores {
			process.restore(true)
		}
		s.Get(second, 2)
	})
}

// The original runs on for long enough, but the members then restart, one at a time. No server is
// dismissed meanwhile, because all are paused. All this takes under 3 s, so the groups are still ahead of real time.
func TestFleetRestoredAfterTheMembersRestartedRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		s := scene.NewScenario(t)
		before := s.Catalog().Applied.Revision
		for _, m := range s.Servers {
			m.Kill()
			m.Launch = startRestorable
			m.Start()
		}
		s.Served()
		s.AllRegister(before)
		scene.Each(s.Servers, func(m *sim.Machine) { m.Process.(*restorable).taken = m.Clock() })
		s.Run(500 * sim.Milli)
		s.Served()

		scene.Each(s.Servers, (*sim.Machine).Freeze)
		reconnect := s.CutOff(s.Servers...)
		for _, m := range s.Members {
			m.Kill()
			m.Start()
			s.Until("the member has joined", m.Member().Serving)
			s.Run(100 * sim.Milli)
		}
		reconnect()
		for _, m := range s.Servers {
			m.Backlog, m.Armed = nil, clock.Never // The timer may have fired into the backlog.
			m.Resume()
			m.Arm(m.Clock())
			if restores {
				m.Process.(*restorable).restore(true)
			}
		}
		s.Served()
	})
}

// The servers have had no round granted without the member that has joined, so they cannot count it, and must register anew.
func TestTenantsAreServedThoughAMemberIsLostJustAsAnotherHasJoined(t *testing.T) {
	s := scene.NewScenario(t)
	restarted, lost := s.Followers()[0], s.Followers()[1]
	s.Cut([]*sim.Machine{lost}, s.Servers)
	restarted.Kill()
	restarted.Start()
	s.Until("the member has joined", restarted.Member().Serving)
	lost.PowerOff()
	s.Served()
}

// twins is a server and its restored copy at one address. Both hear the store. One client, and other servers' requests, reach the copy.
type twins struct {
	*restorable
	copy       *sim.TimestampServer
	copyClient *sim.Machine
	lateUntil  time.Duration // Until then the original's timer does not fire.
}

func (p *twins) Deadline() clock.Instant { return min(p.restorable.Deadline(), p.copy.Deadline()) }

func (p *twins) OnTick(now clock.Instant) {
	if p.Machine.World.Now() >= p.lateUntil {
		p.restorable.OnTick(now)
	}
	p.copy.OnTick(now)
}

func (p *twins) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	if message.Requests == nil {
		p.restorable.Step(now, from, message)
	}
	p.copy.Step(now, from, message)
}

func (p *twins) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	if asker.(*sim.Sender).Machine == p.copyClient {
		p.copy.Ask(now, request, asker)
	} else {
		p.restorable.Ask(now, request, asker)
	}
}

func (p *twins) OnFlush(now clock.Instant) {
	p.restorable.OnFlush(now)
	p.Machine.Post(&p.copy.Outbox)
}

// The two race for each round, so this tries several seeds. Under the odd ones, the original is asked first, and
// its timer is then late.
func TestServerWhoseOriginalStillRunsRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := scene.NewScenario(t, func(s *sim.Setup) { s.Seed += seed })
				old, process, first, second := restorablePrimary(s)
				if restores {
					process.taken = old.Clock()
					process.kernel.Seed(s.Rand.Uint64(), 0)
					old.Process = &twins{process, &sim.TimestampServer{Machine: old, Server: process.snapshot}, second, s.Now() + time.Duration(seed%2)*100*sim.Milli}
				}
				first.Call(2, 4096, sim.RecoveryLimit)
				s.Run(time.Duration(seed%2) * 2 * sim.Milli)
				second.Call(2, 4096, sim.RecoveryLimit)
				s.Run(time.Second)
			})
		}
	})
}

// A member helps to dismiss a primary, forgets that, and joins those that never heard of it. But for the vacant seat, two
// majorities of three or five could share only that member.
func TestRestoredMemberSendsNothingBack(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(members))
			member, unaware := s.Followers()[0], s.Followers()[1:1+members-quorum.Most(members)]
			old, client := s.Primary(2), s.NewClient()
			s.Get(client, 2)
			snapshot := member.Snapshot()

			side := append([]*sim.Machine{old, client}, unaware...)
			reconnect := s.CutOff(side...)
			askBeside(s, old)

			s.Run(100 * sim.Milli)
			snapshot.Restore(true)
			reconnect()
			s.After(2*time.Second, s.CutOff(append(side, member)...))
			s.Get(client, 2)
		})
	}
}

// A member's machine is cut off and taken for dead, and a new one is started at its address. The primary reaches only the old one.
func TestTwoProcessesAtOneMembersAddressSendNothingBack(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(members))
			member, unaware := s.Followers()[0], s.Followers()[1:1+members-quorum.Most(members)]
			old, client := s.Primary(2), s.NewClient()
			s.Get(client, 2)
			s.Until("its disk is idle", func() bool { return member.Drive.Saving == nil })
			first, disk := member.Process, *member.Drive
			s.Cut([]*sim.Machine{old}, []*sim.Machine{member})
			member.SwapDisk(nil)
			member.Start()
			s.Until("the new process has joined", func() bool { return member.Member().Ready() == nil })

			side := append([]*sim.Machine{old, client}, unaware...)
			s.CutOff(side...)
			askBeside(s, old)

			s.Run(100 * sim.Milli)
			s.Until("its disk is idle", func() bool { return member.Drive.Saving == nil })
			s.HealNetwork()
			s.After(2*time.Second, s.CutOff(append(side, member)...))
			member.Process, *member.Drive, member.Armed = first, disk, clock.Never
			member.Arm(member.Clock())
			s.Get(client, 2)
		})
	}
}

// The leader forgets entries that it has written. It then proposes different ones in their place, which Raft would take for the same.
func TestRestoredLeaderUndoesNothing(t *testing.T) {
	t.Parallel()
	for name, downtime := range map[string]time.Duration{"after an election": time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			create := func(tenant ids.TenantID) catalog.Operation {
				return catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}}
			}
			leader := s.Leader()
			snapshot := leader.Snapshot()
			s.Perform(create(100))
			s.Run(10 * sim.Milli)
			reconnect := s.CutOff(leader)
			s.Run(downtime)
			snapshot.Restore(true)
			leader.Perform(func(now clock.Instant) {
				op := s.Named(create(101))
				op.Basis = new(leader.Member().Catalog().Applied)
				s.NoteBegun(op)
				_ = leader.Member().Submit(now, catalog.RequestID(op.ID), op) // It may rightly refuse.
			})
			s.Run(10 * sim.Milli)
			reconnect()
			s.Run(5 * time.Second)
			s.Served()
			s.Get(s.NewClient(), 100)
		})
	}
}

// askBeside asks for tenant 2 on the side of a cut that has most of the members, and lacks the primary. In an odd store those
// members are no majority, so the call need not be served.
func askBeside(s scene.Scenario, old *sim.Machine) {
	if quorum.Of(len(s.Members)).HasVacantSeat() {
		s.Run(2 * time.Second)
		s.Clients[0].Call(2, 1, time.Second)
		s.Run(time.Second)
		return
	}
	s.FailOver(2, old)
	s.Get(s.Clients[0], 2)
}
