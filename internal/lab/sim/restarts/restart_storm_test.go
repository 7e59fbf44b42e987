package restarts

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
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A seeded run's faults last for about as long as two restarts of the store. A storm strikes only the store, for a
// minute or so, and aims most faults at the steps of a restart, a join or a change of members.

var (
	restartsFirst = flag.Uint64("restarts.first", 1, "the first seed of the storms of restarts")
	restartsSeeds = flag.Uint64("restarts.seeds", 8, "how many storms of restarts to run")
)

type storeStorm struct {
	*sim.World
	oldDisks  bool
	anyClocks bool
	changes   bool
	copies    map[*sim.Machine][][]byte
	heals     []func()
	moment    [sim.Moments]int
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
			s.Guard(s.play)
			if err := s.Verdict(); err != nil {
				t.Errorf("%d members, strict %t, changing %t: %v", s.Setup.Members, s.Setup.Strict, s.changes, err)
			}
		})
	}
}

func newStoreStorm(seed uint64) *storeStorm {
	setup := sim.DrawSetup(seed, sim.Size{Servers: 3, Groups: 2, Tenants: 2, Clients: 2})
	setup.Restored, setup.Fallback, setup.Encode, setup.StreamsOnly, setup.Skew = 0, false, false, false, sim.OrdinarySkew
	setup.Lease = []time.Duration{250 * sim.Milli, 250 * sim.Milli, time.Second}[seed%3]
	if seed%5 != 0 {
		setup.CompactBytes = 0 // Frequent snapshots would rescue a member that is stuck.
	}
	if *scene.Tracing {
		setup.Trace = os.Stdout
	}
	s := &storeStorm{World: sim.NewWorld(setup), copies: map[*sim.Machine][][]byte{}, next: 100}
	s.oldDisks, s.changes = s.Chance(0.8), s.Chance(0.6)
	s.anyClocks = s.Chance(0.5)
	s.OnMoment = func(m sim.Moment, _ *sim.Machine) { s.moment[m]++ }
	s.Judge.WallsAhead = 400 * sim.Day // How far timestamps lead is not judged.
	return s
}

func (s *storeStorm) play() {
	s.Form()
	for _, m := range s.Servers {
		m.BiasTime(sim.Pick(s.Rand, time.Hour, -time.Hour, 0))
	}
	s.repeat(300*sim.Milli, func() { sim.Pick(s.Rand, s.Clients...).Call(ids.TenantID(1+s.Rand.IntN(2)), 1, 2*time.Second) })
	s.repeat(sim.Pick(s.Rand, 100*sim.Milli, time.Second), s.command)
	if s.changes {
		s.changeMembers()
	}
	strikes := sim.Some(s.Rand, []func(*sim.Machine){
		s.kill, s.kill, s.bounce, s.bounce, s.blackout, s.halt, s.cut, s.cut, s.cutKind, s.echo, s.slowDisk, s.swapDisk, s.swapDisk,
		s.dropServers, s.setWall,
	})
	strikes = append(strikes, s.bounce, s.kill, s.swapDisk)
	for range 40 {
		s.waitForAStep()
		for _, m := range s.Stores {
			if s.Chance(0.3) && m.Drive.Formed {
				s.copies[m] = append(s.copies[m], m.Backup())
			}
		}
		for again := true; again; again = s.Chance(0.35) {
			victim := sim.Pick(s.Rand, s.Leader(), sim.Pick(s.Rand, s.Stores...), sim.Pick(s.Rand, s.Members...))
			if victim == nil {
				victim = sim.Pick(s.Rand, s.Members...)
			}
			sim.Pick(s.Rand, strikes...)(victim)
		}
	}
	s.healAndJudge()
}

func (s *storeStorm) repeat(gap time.Duration, do func()) {
	s.After(s.About(gap), func() {
		if !s.over {
			do()
			s.repeat(gap, do)
		}
	})
}

func (s *storeStorm) command() {
	s.next++
	tenant := s.next
	if s.Chance(0.05) {
		s.Submit(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{2}, To: s.Catalog().Horizon.Time + s.Catalog().Offsets[2].InUse + 20*catalog.Lead}, func(catalog.Outcome) {})
		return
	}
	s.Submit(scene.Create(tenant), func(o catalog.Outcome) {
		if o.Err == nil {
			s.confirmed = append(s.confirmed, tenant)
		}
	})
}

func (s *storeStorm) changeMembers() {
	var op catalog.Operation
	outsiders := sim.Where(s.Stores, func(m *sim.Machine) bool { return !slices.Contains(s.Members, m) })
	switch {
	case len(s.Members) > quorum.FewestMembers && (len(s.Members) == view.MaxMembers || s.Chance(0.5)):
		op = scene.RemoveMember(sim.Pick(s.Rand, s.Followers()...))
	case len(outsiders) > 0 && (len(s.Stores) >= 8 || s.Chance(0.5)):
		op = scene.AddMember(sim.Pick(s.Rand, outsiders...))
	default:
		op = scene.AddMember(s.NewMember())
	}
	op.Members = sim.AddressesOf(s.Stores) // Every disk is declared destroyed, and none is.
	op = s.Named(op)
	giveUp, done := s.Now()+s.Between(time.Second, 10*time.Second), false
	var again func()
	again = func() {
		switch {
		case s.over:
		case done || s.Now() > giveUp:
			s.After(s.Between(sim.Milli, 2*time.Second), s.changeMembers)
		default:
			s.Submit(op, func(o catalog.Outcome) { done = done || o.Err == nil })
			s.After(s.Between(20*sim.Milli, 300*sim.Milli), again)
		}
	}
	again()
}

// waitForAStep lets time pass until just after an election, a commit in a new era, a handing over of a log or a change of members.
func (s *storeStorm) waitForAStep() {
	if s.Chance(0.3) {
		s.Run(s.Between(10*sim.Milli, 5*time.Second))
		return
	}
	step := sim.Pick(s.Rand, sim.Elected, sim.Elected, sim.Restarting, sim.Rejoining, sim.Reconfigured)
	seen := s.moment[step]
	s.Await(4*time.Second, func() bool { return s.moment[step] != seen })
	s.Run(s.Between(s.Setup.Latency/10, 4*(s.Setup.Latency+s.Setup.Sync)))
}

func (s *storeStorm) undoLater(undo func()) {
	undo = once(undo)
	s.heals = append(s.heals, undo)
	s.After(s.Between(100*sim.Milli, 12*time.Second), undo)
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

func (s *storeStorm) kill(m *sim.Machine) { m.PowerOff(); s.undoLater(m.Start) }

func (s *storeStorm) bounce(m *sim.Machine) {
	m.Kill()
	s.After(s.Between(sim.Milli, 100*sim.Milli), m.Start)
}

func (s *storeStorm) blackout(*sim.Machine) {
	scene.Each(s.Stores, sim.Pick(s.Rand, s.kill, s.bounce))
}

func (s *storeStorm) halt(m *sim.Machine) {
	if m.Running() {
		sim.Pick(s.Rand, m.Pause, m.Freeze, m.Stall)()
		s.undoLater(m.Resume)
	}
}

func (s *storeStorm) cut(m *sim.Machine) { s.block(m, nil) }

func (s *storeStorm) cutKind(m *sim.Machine) {
	memberships := func(m *msg.Message) bool { return m != nil && m.Membership != nil }
	s.block(m, sim.Pick(s.Rand, sim.Pick(s.Rand, sim.Selections...), sim.Pick(s.Rand, sim.Selections...), memberships))
}

func (s *storeStorm) block(m *sim.Machine, only func(*msg.Message) bool) {
	side := sim.Pick(s.Rand, []*sim.Machine{m}, append(sim.Some(s.Rand, s.Others(m)), m))
	rest := sim.Pick(s.Rand, s.Others(side...), s.Others(side...), []*sim.Machine{sim.Pick(s.Rand, s.Members...)})
	noise := sim.Noise{Loss: 1, Stall: s.Chance(0.4), Only: only}
	if !s.Chance(0.2) {
		s.undoLater(s.DisturbBoth(side, rest, noise))
	} else if s.Chance(0.5) {
		s.undoLater(s.Disturb(side, rest, noise))
	} else {
		s.undoLater(s.Disturb(rest, side, noise))
	}
}

func (s *storeStorm) echo(m *sim.Machine) {
	s.undoLater(s.DisturbBoth([]*sim.Machine{m}, s.Stores, sim.Noise{Repeat: 0.5, Late: sim.Pick(s.Rand, 0, 0.3), Delay: s.Between(100*sim.Milli, 15*time.Second)}))
}

func (s *storeStorm) slowDisk(m *sim.Machine) {
	if s.Chance(0.5) {
		m.HangDisk()
	} else {
		m.SlowDisk(s.Between(50*sim.Milli, 2*time.Second))
	}
	s.undoLater(m.RepairDisk)
}

func (s *storeStorm) swapDisk(m *sim.Machine) {
	if forgot := sim.Where(s.Stores, func(other *sim.Machine) bool { return other.Drive.Forgot }); len(forgot) > 0 {
		m = forgot[0]
	}
	var file []byte
	if s.oldDisks && len(s.copies[m]) > 0 && s.Chance(0.9) {
		file = sim.Pick(s.Rand, s.copies[m]...)
	} else if s.changes && (len(s.Members) < 4 || len(s.Judge.Membership.Unsaved) > 0) {
		return // Two members cannot spare a disk in a blackout.
	}
	m.SwapDisk(file)
	s.After(s.Between(sim.Milli, time.Second), m.Start)
}

func (s *storeStorm) dropServers(*sim.Machine) {
	scene.Each(s.Servers, sim.Pick(s.Rand, s.kill, s.bounce, s.bounce))
}

func (s *storeStorm) setWall(*sim.Machine) {
	by := sim.Pick(s.Rand, 0, time.Second, 5*time.Second, time.Minute) * sim.Pick[time.Duration](s.Rand, 1, -1)
	machines := s.Stores[:1]
	if s.anyClocks {
		machines = sim.Pick(s.Rand, sim.Some(s.Rand, s.Machines), s.Machines)
	}
	scene.Each(machines, func(m *sim.Machine) { m.SetWall(by) })
}

func (s *storeStorm) healAndJudge() {
	s.over = true
	s.Tracef("heal everything")
	for _, heal := range s.heals {
		heal()
	}
	s.HealNetwork()
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0); m.Resume(); m.Start() })
	s.Run(25 * time.Second) // Late copies arrive for 15 s.
	if len(s.Members) == 2 && slices.ContainsFunc(s.Members, func(m *sim.Machine) bool { return ids.EraOf(m.Drive.Last.Term) == 0 }) {
		return // See TestEvenStoreRestartsWithAMajorityOfWhichOneDiskIsEmpty.
	}
	for tenant := range ids.TenantID(2) {
		call := s.NewClient().Call(tenant+1, 1, sim.RecoveryLimit)
		if s.Await(2*sim.RecoveryLimit, func() bool { return call.Ended }); call.Outcome != history.Issued {
			s.Failf("no service: %v; %v", call.Outcome, s.readiness())
		}
	}
	for _, m := range s.Members {
		if s.Failure == nil && (m.Member().Ready() != nil || m.Member().Catalog().Applied.Revision+20 < s.Catalog().Applied.Revision) {
			s.Failf("stuck member: %v; %v", m, s.readiness())
		}
	}
	for _, tenant := range s.confirmed {
		if s.Catalog().Owners.Of(tenant) == 0 {
			s.Failf("undone create: tenant %d", tenant)
		}
	}
}

func (s *storeStorm) readiness() (all []string) {
	for _, m := range s.Members {
		if p := m.Member(); p != nil {
			all = append(all, fmt.Sprintf("%v at %d: %v", m, p.Catalog().Applied.Revision, p.Ready()))
		}
	}
	return all
}
