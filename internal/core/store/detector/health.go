package detector

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/store/health"
	"github.com/ledgerline/tso/internal/core/view"
)

// Health returns what is known of the machine that a server runs on.
func (d *Detector) Health(s *view.Server) *health.Server {
	if known := d.health[s.Address]; known != nil {
		return known
	}
	return new(health.Server)
}

// LastCut returns when a server was last found to have too much load.
func (d *Detector) LastCut() clock.Instant { return d.lastCut }

// LastStrain returns when the fleet was last found strained.
func (d *Detector) LastStrain() clock.Instant { return d.lastStrain }

// Full reports whether most servers have a queue.
func (d *Detector) Full() bool { return d.full }

// judgeHealth gives package health the symptoms of the servers that are running, and returns those that it would dismiss.
// Load returns the usual rate of the groups that a server leads.
func (j Judge) judgeHealth(load func(ids.Address) uint64) []ids.Incarnation {
	if j.healthSwept != j.routesChanged() {
		j.healthSwept = j.routesChanged()
		maps.DeleteFunc(j.health, func(address ids.Address, _ *health.Server) bool { return j.catalog.Servers[address] == nil })
	}
	running, machines := make([]*Server, 0, len(j.all)), make([]*health.Server, 0, len(j.all))
	var failover clock.Instant
	for _, c := range j.all {
		failover = max(failover, c.deposed)
	}
	restsDeeply := lease.LeastRest(len(j.catalog.Servers)) > 0
	starting := restsDeeply && j.mostAreNew()
	for _, c := range j.all {
		s := j.Record(c)
		if s == nil || s.State != view.Live || !c.renewed || !c.Awake().Within(lease.AdaptiveCap, j.now) {
			continue
		}
		machine := j.machineOf(c, s)
		if j.retryRests(c) > 0 && !machine.Sick && machine.Share() == 1 {
			continue // It sleeps through its stalls, so it is no measure of the others. And it keeps nobody waiting.
		}
		j.describe(c, s, machine)
		if starting {
			machine.NoteStrain(j.now)
		}
		machine.Failover, machine.Rests = failover, c.rest > 0
		machine.Atypical = restsDeeply && machine.Sick && j.entryOf(c).leads == 0 || j.retryRests(c) > 0
		running, machines = append(running, c), append(machines, machine)
	}
	verdict := health.Judge(j.now, machines, func(i int) uint64 { return load(running[i].Address) })
	j.full = verdict.Full
	if verdict.Cut {
		j.lastCut = j.now
	}
	if verdict.Strained {
		j.lastStrain = j.now
	}
	var sick, kept []*Server
	for _, i := range verdict.Dismiss {
		running[i].onTrial = true
		if relieved := machines[i].Busy && j.allowanceSpent.Within(sharedMemory, j.now); !relieved && !j.spared(running[i]) {
			sick = append(sick, running[i])
		}
	}
	overBudget := len(sick) > 0 && !j.budgetCovers(sick)
	for i, machine := range machines {
		if machine.TryKeep(j.now, overBudget && slices.Contains(sick, running[i])) {
			kept = append(kept, running[i])
		}
	}
	return incarnationsOf(slices.DeleteFunc(sick, func(c *Server) bool { return slices.Contains(kept, c) }))
}

// mostAreNew reports whether most live servers have only just registered. The start of a large fleet fills its machines, some before others.
func (j Judge) mostAreNew() bool {
	live, fresh := 0, 0
	for _, c := range j.all {
		if s := j.Record(c); s != nil && s.State == view.Live {
			live++
			if c.Registered.Within(reliefTime, j.now) {
				fresh++
			}
		}
	}
	return 2*fresh > live
}

// machineOf is like Health, but begins a record if there is none.
func (j Judge) machineOf(c *Server, s *view.Server) *health.Server {
	e := j.entryOf(c)
	if e.machine == nil {
		e.machine = j.Health(s)
		j.health[s.Address] = e.machine
	}
	return e.machine
}

// describe brings the facts about a machine up to date, from its present incarnation.
func (j Judge) describe(c *Server, s *view.Server, machine *health.Server) {
	machine.Symptoms, machine.Zone = c.symptoms, s.Zone
	machine.Busy = j.entryOf(c).leads > 0 && max(c.recentRate(j.now), c.symptoms.Rate) > harmlessRate
	machine.Queue = max(machine.Queue, c.path.lateness(c.Heard, lease.Interval(j.LeaseOf(c, s)))-c.roundTrip)
	machine.RoundTrip = cmp.Or(c.roundTrip, machine.RoundTrip) // A new incarnation has none at first.
	if !s.Adaptive {                                           // A fixed lease says what stalls and delays its operator accepts.
		machine.Stalled, machine.RoundTrip = 0, 0
	}
}

// addMissing appends the incarnations that a list lacks.
func addMissing(list, more []ids.Incarnation) []ids.Incarnation {
	return append(list, slices.DeleteFunc(more, func(i ids.Incarnation) bool { return slices.Contains(list, i) })...)
}
