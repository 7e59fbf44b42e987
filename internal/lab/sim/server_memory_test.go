package sim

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
	"github.com/ledgerline/tso/internal/core/wire"
)

// Each machine here is restored from a snapshot of its memory. As a control, a story is also told without the restore.

func withAndWithoutRestore(t *testing.T, story func(t *testing.T, restores bool)) {
	t.Parallel()
	t.Run("restored", func(t *testing.T) { story(t, true) })
	t.Run("control", func(t *testing.T) { story(t, false) })
}

// restorablePrimary returns a server that has just been handed tenant 2's group. The group is ahead of real time, as
// handOverAhead leaves it. Only the two clients that are returned ask.
func (s scenario) restorablePrimary() (old *Machine, process *restorable, first, second *Machine) {
	each(s.Clients, (*Machine).Kill)
	old = s.Primary(2)
	old.Kill()
	old.launch = startRestorable
	old.Start()
	s.Run(15 * time.Second)
	s.handOverAhead(2, old)
	first, second = s.NewClient(), s.NewClient()
	s.get(first, 2)
	s.get(second, 2)
	s.Run(150 * ms)
	return old, old.process.(*restorable), first, second
}

// handOverAhead hands a tenant's group over, just after its primary has issued a value near its ceiling. For the next 1.8 s
// at least, the group's values come from the counter alone. A clock that moved them would hide a repeat.
func (s scenario) handOverAhead(tenant ids.TenantID, to *Machine) {
	client := s.NewClient()
	defer client.Kill()
	lead := func() time.Duration {
		return s.get(client, tenant).Past(s.Catalog().Offsets[tenant].InUse).Time().Sub(origin) - s.now
	}
	s.Primary(tenant).BiasTime(time.Hour)
	for end := s.now + recoveryLimit; s.now < end && lead() < 2*time.Second; {
		s.Run(100 * ms)
	}
	s.do(handover(s.group(tenant).ID, to))
	ahead := lead()
	s.expect(ahead > 1800*ms, "the group is only %v ahead, so this test proves nothing", ahead)
}

// getMany takes so many of tenant 2's values that a restored copy repeats one, whichever try of a call it answers.
func (s scenario) getMany(client *Machine) {
	call := client.Call(2, 4096, recoveryLimit)
	s.until("the call ends", func() bool { return call.Ended })
}

// The original hands its groups over, and the restored copy still believes in its lease.
func TestServerRestoredWithinTheReplyWindowRepeatsNothing(t *testing.T) {
	s := newScenario(t)
	old, process, first, second := s.restorablePrimary()
	process.taken = old.clock()
	s.getMany(first)
	old.do(process.Leave)
	s.until("it is dismissed", func() bool { return s.Catalog().Servers[old.Address].State == catalog.Dismissed })
	s.After(time.Second, s.cutOff(old, second))
	process.restore(true)
	s.get(second, 2)
}

// The grants for a request are on their way at the snapshot, and reach only the restored copy. The original has
// meanwhile given up on that request, and given the next value to another.
func TestServerRestoredWithGrantsOnTheirWayRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		s := newScenario(t, withLease(lease.Max))
		old, process, first, waiting := s.restorablePrimary()
		primary, late := []*Machine{old}, true
		deliverGrants := s.Disturb(s.Members, primary, Noise{Stall: true, Only: func(m *msg.Message) bool { return late && m.Grant != nil }})
		call := waiting.Call(2, 1, recoveryLimit)
		s.Run(2 * ms)
		process.taken, late = old.clock(), false

		reconnect := s.cutOff(waiting)
		healGrants := s.Disturb(s.Members, s.Servers, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Grant != nil }})
		s.Run(1150 * ms)
		healGrants()
		s.Run(200 * ms)
		s.getMany(first)

		reconnect()
		if restores {
			process.restore(true)
		}
		deliverGrants()
		s.until("the call ends", func() bool { return call.Ended })
	})
}

// The original stops before a second round has told the members that the first was completed.
func TestServerRestoredAfterOneRoundRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		s := newScenario(t)
		old, process, first, second := s.restorablePrimary()
		process.taken = old.clock()
		s.getMany(first)
		if restores {
			process.restore(true)
		}
		s.get(second, 2)
	})
}

// The original runs on for long enough, but the members then restart, one at a time. No server is
// dismissed meanwhile, because all are paused. All this takes under 3 s, so the groups are still ahead of real time.
func TestFleetRestoredAfterTheMembersRestartedRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		s := newScenario(t)
		before := s.Catalog().Applied.Revision
		for _, m := range s.Servers {
			m.Kill()
			m.launch = startRestorable
			m.Start()
		}
		s.served()
		s.allRegister(before)
		each(s.Servers, func(m *Machine) { m.process.(*restorable).taken = m.clock() })
		s.Run(500 * ms)
		s.served()

		each(s.Servers, (*Machine).Freeze)
		reconnect := s.cutOff(s.Servers...)
		for _, m := range s.Members {
			m.Kill()
			m.Start()
			s.until("the member has joined", m.member().Serving)
			s.Run(100 * ms)
		}
		reconnect()
		for _, m := range s.Servers {
			m.backlog, m.armed = nil, clock.Never // The timer may have fired into the backlog.
			m.Resume()
			m.arm(m.clock())
			if restores {
				m.process.(*restorable).restore(true)
			}
		}
		s.served()
	})
}

// The servers have had no round granted without the member that has joined, so they cannot count it, and must register anew.
func TestTenantsAreServedThoughAMemberIsLostJustAsAnotherHasJoined(t *testing.T) {
	s := newScenario(t)
	restarted, lost := s.followers()[0], s.followers()[1]
	s.Cut([]*Machine{lost}, s.Servers)
	restarted.Kill()
	restarted.Start()
	s.until("the member has joined", restarted.member().Serving)
	lost.PowerOff()
	s.served()
}

// twins is a server and its restored copy at one address. Both hear the store. One client, and other servers' requests, reach the copy.
type twins struct {
	*restorable
	copy       *timestampServer
	copyClient *Machine
	lateUntil  time.Duration // Until then the original's timer does not fire.
}

func (p *twins) Deadline() clock.Instant { return min(p.restorable.Deadline(), p.copy.Deadline()) }

func (p *twins) tick(now clock.Instant) {
	if p.machine.world.now >= p.lateUntil {
		p.restorable.tick(now)
	}
	p.copy.tick(now)
}

func (p *twins) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	if message.Requests == nil {
		p.restorable.Step(now, from, message)
	}
	p.copy.Step(now, from, message)
}

func (p *twins) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	if asker.(*sender).Machine == p.copyClient {
		p.copy.Ask(now, request, asker)
	} else {
		p.restorable.Ask(now, request, asker)
	}
}

func (p *twins) flush(now clock.Instant) {
	p.restorable.flush(now)
	p.machine.post(&p.copy.Outbox)
}

// The two race for each round, so this tries several seeds. Under the odd ones, the original is asked first, and
// its timer is then late.
func TestServerWhoseOriginalStillRunsRepeatsNothing(t *testing.T) {
	withAndWithoutRestore(t, func(t *testing.T, restores bool) {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := newScenario(t, func(s *Setup) { s.Seed += seed })
				old, process, first, second := s.restorablePrimary()
				if restores {
					process.taken = old.clock()
					process.kernel.Seed(s.rand.Uint64(), 0)
					old.process = &twins{process, &timestampServer{machine: old, Server: process.snapshot}, second, s.now + time.Duration(seed%2)*100*ms}
				}
				first.Call(2, 4096, recoveryLimit)
				s.Run(time.Duration(seed%2) * 2 * ms)
				second.Call(2, 4096, recoveryLimit)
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
			s := newScenario(t, withMembers(members))
			member, unaware := s.followers()[0], s.followers()[1:1+members-quorum.Most(members)]
			old, client := s.Primary(2), s.NewClient()
			s.get(client, 2)
			snapshot := member.Snapshot()

			side := append([]*Machine{old, client}, unaware...)
			reconnect := s.cutOff(side...)
			s.askBeside(old)

			s.Run(100 * ms)
			snapshot.Restore(true)
			reconnect()
			s.After(2*time.Second, s.cutOff(append(side, member)...))
			s.get(client, 2)
		})
	}
}

// A member's machine is cut off and taken for dead, and a new one is started at its address. The primary reaches only the old one.
func TestTwoProcessesAtOneMembersAddressSendNothingBack(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := newScenario(t, withMembers(members))
			member, unaware := s.followers()[0], s.followers()[1:1+members-quorum.Most(members)]
			old, client := s.Primary(2), s.NewClient()
			s.get(client, 2)
			s.until("its disk is idle", func() bool { return member.drive.saving == nil })
			first, disk := member.process, *member.drive
			s.Cut([]*Machine{old}, []*Machine{member})
			member.SwapDisk(nil)
			member.Start()
			s.until("the new process has joined", func() bool { return member.member().Ready() == nil })

			side := append([]*Machine{old, client}, unaware...)
			s.cutOff(side...)
			s.askBeside(old)

			s.Run(100 * ms)
			s.until("its disk is idle", func() bool { return member.drive.saving == nil })
			s.HealNetwork()
			s.After(2*time.Second, s.cutOff(append(side, member)...))
			member.process, *member.drive, member.armed = first, disk, clock.Never
			member.arm(member.clock())
			s.get(client, 2)
		})
	}
}

// The leader forgets entries that it has written. It then proposes different ones in their place, which Raft would take for the same.
func TestRestoredLeaderUndoesNothing(t *testing.T) {
	t.Parallel()
	for name, downtime := range map[string]time.Duration{"after an election": time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			create := func(tenant ids.TenantID) catalog.Operation {
				return catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}}
			}
			leader := s.Leader()
			snapshot := leader.Snapshot()
			s.do(create(100))
			s.Run(10 * ms)
			reconnect := s.cutOff(leader)
			s.Run(downtime)
			snapshot.Restore(true)
			leader.do(func(now clock.Instant) {
				op := s.named(create(101))
				op.Basis = new(leader.member().Catalog().Applied)
				s.noteBegun(op)
				_ = leader.member().Submit(now, catalog.RequestID(op.ID), op) // It may rightly refuse.
			})
			s.Run(10 * ms)
			reconnect()
			s.Run(5 * time.Second)
			s.served()
			s.get(s.NewClient(), 100)
		})
	}
}

// askBeside asks for tenant 2 on the side of a cut that has most of the members, and lacks the primary. In an odd store those
// members are no majority, so the call need not be served.
func (s scenario) askBeside(old *Machine) {
	if quorum.Of(len(s.Members)).HasVacantSeat() {
		s.Run(2 * time.Second)
		s.Clients[0].Call(2, 1, time.Second)
		s.Run(time.Second)
		return
	}
	s.failOver(2, old)
	s.get(s.Clients[0], 2)
}
