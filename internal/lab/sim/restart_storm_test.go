package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

// A seeded run's faults last for about as long as two restarts of the store. A storm strikes only the store, for a
// minute or so, and aims most faults at the steps of a restart, a join or a change of members.

var (
	restartsFirst = flag.Uint64("restarts.first", 1, "the first seed of the storms of restarts")
	restartsSeeds = flag.Uint64("restarts.seeds", 8, "how many storms of restarts to run")
)

type storeStorm struct {
	*World
	oldDisks  bool
	anyClocks bool
	changes   bool
	copies    map[*Machine][][]byte
	heals     []func()
	moment    [moments]int
	confirmed []ids.TenantID
	next      ids.TenantID
	over      bool
}

// One disk at a time is empty or old. No confirmed command may be lost, and no timestamp go back. Any wall clocks may be
// wrong.
func TestRestartStorm(t *testing.T) {
	for seed := *restartsFirst; seed < *restartsFirst+*restartsSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newStoreStorm(seed)
			s.guard(s.play)
			if err := s.Verdict(); err != nil {
				t.Errorf("%d members, strict %t, changing %t: %v", s.setup.Members, s.setup.Strict, s.changes, err)
			}
		})
	}
}

func newStoreStorm(seed uint64) *storeStorm {
	setup := drawSetup(seed, Size{Servers: 3, Groups: 2, Tenants: 2, Clients: 2})
	setup.Restored, setup.Fallback, setup.Encode, setup.StreamsOnly, setup.Skew = 0, false, false, false, ordinarySkew
	setup.Lease = []time.Duration{250 * ms, 250 * ms, time.Second}[seed%3]
	if seed%5 != 0 {
		setup.CompactBytes = 0 // Frequent snapshots would rescue a member that is stuck.
	}
	if *tracing {
		setup.Trace = os.Stdout
	}
	s := &storeStorm{World: NewWorld(setup), copies: map[*Machine][][]byte{}, next: 100}
	s.oldDisks, s.changes = s.chance(0.8), s.chance(0.6)
	s.anyClocks = s.chance(0.5)
	s.onMoment = func(m moment, _ *Machine) { s.moment[m]++ }
	s.judge.wallsAhead = 400 * day // How far timestamps lead is not judged.
	return s
}

func (s *storeStorm) play() {
	s.Form()
	for _, m := range s.Servers {
		m.BiasTime(pick(s.rand, time.Hour, -time.Hour, 0))
	}
	s.repeat(300*ms, func() { pick(s.rand, s.Clients...).Call(ids.TenantID(1+s.rand.IntN(2)), 1, 2*time.Second) })
	s.repeat(pick(s.rand, 100*ms, time.Second), s.command)
	if s.changes {
		s.changeMembers()
	}
	strikes := some(s.rand, []func(*Machine){
		s.kill, s.kill, s.bounce, s.bounce, s.blackout, s.halt, s.cut, s.cut, s.cutKind, s.echo, s.slowDisk, s.swapDisk, s.swapDisk,
		s.dropServers, s.setWall,
	})
	strikes = append(strikes, s.bounce, s.kill, s.swapDisk)
	for range 40 {
		s.waitForAStep()
		for _, m := range s.stores {
			if s.chance(0.3) && m.drive.formed {
				s.copies[m] = append(s.copies[m], m.Backup())
			}
		}
		for again := true; again; again = s.chance(0.35) {
			victim := pick(s.rand, s.Leader(), pick(s.rand, s.stores...), pick(s.rand, s.Members...))
			if victim == nil {
				victim = pick(s.rand, s.Members...)
			}
			pick(s.rand, strikes...)(victim)
		}
	}
	s.healAndJudge()
}

func (s *storeStorm) repeat(gap time.Duration, do func()) {
	s.After(s.about(gap), func() {
		if !s.over {
			do()
			s.repeat(gap, do)
		}
	})
}

func (s *storeStorm) command() {
	s.next++
	tenant := s.next
	if s.chance(0.05) {
		s.Submit(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{2}, To: s.Catalog().Horizon.Time + s.Catalog().Offsets[2].InUse + 20*catalog.Lead}, func(catalog.Outcome) {})
		return
	}
	s.Submit(create(tenant), func(o catalog.Outcome) {
		if o.Err == nil {
			s.confirmed = append(s.confirmed, tenant)
		}
	})
}

func (s *storeStorm) changeMembers() {
	var op catalog.Operation
	outsiders := where(s.stores, func(m *Machine) bool { return !slices.Contains(s.Members, m) })
	switch {
	case len(s.Members) > quorum.FewestMembers && (len(s.Members) == catalog.MaxMembers || s.chance(0.5)):
		op = removeMember(pick(s.rand, s.followers()...))
	case len(outsiders) > 0 && (len(s.stores) >= 8 || s.chance(0.5)):
		op = addMember(pick(s.rand, outsiders...))
	default:
		op = addMember(s.NewMember())
	}
	op.Members = addressesOf(s.stores) // Every disk is declared destroyed, and none is.
	op = s.named(op)
	giveUp, done := s.now+s.between(time.Second, 10*time.Second), false
	var again func()
	again = func() {
		switch {
		case s.over:
		case done || s.now > giveUp:
			s.After(s.between(ms, 2*time.Second), s.changeMembers)
		default:
			s.Submit(op, func(o catalog.Outcome) { done = done || o.Err == nil })
			s.After(s.between(20*ms, 300*ms), again)
		}
	}
	again()
}

// waitForAStep lets time pass until just after an election, a commit in a new era, a handing over of a log or a change of members.
func (s *storeStorm) waitForAStep() {
	if s.chance(0.3) {
		s.Run(s.between(10*ms, 5*time.Second))
		return
	}
	step := pick(s.rand, elected, elected, restarting, rejoining, reconfigured)
	seen := s.moment[step]
	s.Await(4*time.Second, func() bool { return s.moment[step] != seen })
	s.Run(s.between(s.setup.Latency/10, 4*(s.setup.Latency+s.setup.Sync)))
}

func (s *storeStorm) undoLater(undo func()) {
	undo = once(undo)
	s.heals = append(s.heals, undo)
	s.After(s.between(100*ms, 12*time.Second), undo)
}

func once(do func()) func() {
	done := false
	return func() {
		if !done {
			done = true
			do()
		}
	}
}

func (s *storeStorm) kill(m *Machine)   { m.PowerOff(); s.undoLater(m.Start) }
func (s *storeStorm) bounce(m *Machine) { m.Kill(); s.After(s.between(ms, 100*ms), m.Start) }

func (s *storeStorm) blackout(*Machine) {
	each(s.stores, pick(s.rand, s.kill, s.bounce))
}

func (s *storeStorm) halt(m *Machine) {
	if m.running() {
		pick(s.rand, m.Pause, m.Freeze, m.Stall)()
		s.undoLater(m.Resume)
	}
}

func (s *storeStorm) cut(m *Machine) { s.block(m, nil) }

func (s *storeStorm) cutKind(m *Machine) {
	memberships := func(m *msg.Message) bool { return m != nil && m.Membership != nil }
	s.block(m, pick(s.rand, pick(s.rand, selections...), pick(s.rand, selections...), memberships))
}

func (s *storeStorm) block(m *Machine, only func(*msg.Message) bool) {
	side := pick(s.rand, []*Machine{m}, append(some(s.rand, s.Others(m)), m))
	rest := pick(s.rand, s.Others(side...), s.Others(side...), []*Machine{pick(s.rand, s.Members...)})
	noise := Noise{Loss: 1, Stall: s.chance(0.4), Only: only}
	if !s.chance(0.2) {
		s.undoLater(s.disturbBoth(side, rest, noise))
	} else if s.chance(0.5) {
		s.undoLater(s.Disturb(side, rest, noise))
	} else {
		s.undoLater(s.Disturb(rest, side, noise))
	}
}

func (s *storeStorm) echo(m *Machine) {
	s.undoLater(s.disturbBoth([]*Machine{m}, s.stores, Noise{Repeat: 0.5, Late: pick(s.rand, 0, 0.3), Delay: s.between(100*ms, 15*time.Second)}))
}

func (s *storeStorm) slowDisk(m *Machine) {
	if s.chance(0.5) {
		m.HangDisk()
	} else {
		m.SlowDisk(s.between(50*ms, 2*time.Second))
	}
	s.undoLater(m.RepairDisk)
}

func (s *storeStorm) swapDisk(m *Machine) {
	if forgot := where(s.stores, func(other *Machine) bool { return other.drive.forgot }); len(forgot) > 0 {
		m = forgot[0]
	}
	var file []byte
	if s.oldDisks && len(s.copies[m]) > 0 && s.chance(0.9) {
		file = pick(s.rand, s.copies[m]...)
	} else if s.changes && (len(s.Members) < 4 || len(s.judge.membership.Unsaved) > 0) {
		return // Two members cannot spare a disk in a blackout.
	}
	m.SwapDisk(file)
	s.After(s.between(ms, time.Second), m.Start)
}

func (s *storeStorm) dropServers(*Machine) {
	each(s.Servers, pick(s.rand, s.kill, s.bounce, s.bounce))
}

func (s *storeStorm) setWall(*Machine) {
	by := pick(s.rand, 0, time.Second, 5*time.Second, time.Minute) * pick[time.Duration](s.rand, 1, -1)
	machines := s.stores[:1]
	if s.anyClocks {
		machines = pick(s.rand, some(s.rand, s.machines), s.machines)
	}
	each(machines, func(m *Machine) { m.SetWall(by) })
}

func (s *storeStorm) healAndJudge() {
	s.over = true
	s.tracef("heal everything")
	for _, heal := range s.heals {
		heal()
	}
	s.HealNetwork()
	each(s.machines, func(m *Machine) { m.SetWall(0); m.Resume(); m.Start() })
	s.Run(25 * time.Second) // Late copies arrive for 15 s.
	if len(s.Members) == 2 && slices.ContainsFunc(s.Members, func(m *Machine) bool { return ids.EraOf(m.drive.last.Term) == 0 }) {
		return // See TestEvenStoreRestartsWithAMajorityOfWhichOneDiskIsEmpty.
	}
	for tenant := range ids.TenantID(2) {
		call := s.NewClient().Call(tenant+1, 1, recoveryLimit)
		if s.Await(2*recoveryLimit, func() bool { return call.Ended }); call.Outcome != history.Issued {
			s.failf("no service: %v; %v", call.Outcome, s.readiness())
		}
	}
	for _, m := range s.Members {
		if s.failure == nil && (m.member().Ready() != nil || m.member().Catalog().Applied.Revision+20 < s.Catalog().Applied.Revision) {
			s.failf("stuck member: %v; %v", m, s.readiness())
		}
	}
	for _, tenant := range s.confirmed {
		if s.Catalog().Owners[tenant] == 0 {
			s.failf("undone create: tenant %d", tenant)
		}
	}
}

func (s *storeStorm) readiness() (all []string) {
	for _, m := range s.Members {
		if p := m.member(); p != nil {
			all = append(all, fmt.Sprintf("%v at %d: %v", m, p.Catalog().Applied.Revision, p.Ready()))
		}
	}
	return all
}
