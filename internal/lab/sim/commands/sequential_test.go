package commands

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sequential"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

var modelSeeds = flag.Uint64("model.seeds", 32, "how many histories to check against each sequential model")

func forModelSeeds(t *testing.T, run func(scene.Scenario), changes ...func(*sim.Setup)) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(scene.NewScenario(t, append(slices.Clip(changes), func(s *sim.Setup) { s.Seed, s.Clients = s.Seed<<32+seed, 1 })...))
		})
	}
}

// insist gives a command as an operator's client does, until patience runs out, when it passes nil to then. Some attempts and some
// answers are late. It goes round the simulator's own judge of commands, which takes those on one tenant to come in turn.
func insist(s scene.Scenario, op catalog.Operation, patience time.Duration, then func(*catalog.Outcome)) {
	op, ended := s.Named(op), false
	op.Event = &catalog.Event{What: string(op.Kind)} // A retry takes the words of a failure from the history.
	end := func(outcome *catalog.Outcome) {
		if !ended {
			ended = true
			then(outcome)
		}
	}
	delay := func() time.Duration {
		if s.Chance(0.1) {
			return s.Between(sim.Milli, time.Second)
		}
		return s.Between(sim.Milli/10, sim.Milli)
	}
	var attempt func(pause time.Duration)
	attempt = func(pause time.Duration) {
		m := s.Leader()
		if !ended {
			s.After(pause, func() { attempt(min(2*pause, sim.RepeatInterval)) })
		}
		if ended || m == nil {
			return
		}
		s.Requests++
		request, sent := s.Requests, op
		sent.Basis = new(m.Member().Catalog().Applied)
		if op.Began == nil || sent.Basis.Before(*op.Began) {
			op.Began, sent.Began = sent.Basis, sent.Basis
		}
		answer := func(outcome catalog.Outcome) {
			if outcome.Err == nil || outcome.Err.Final() {
				s.After(delay(), func() { end(&outcome) })
			}
		}
		s.After(delay(), func() {
			m.Perform(func(now clock.Instant) {
				if m.Member().Submit(now, request, sent) == nil {
					m.Member().Submitted[request] = answer
				}
			})
		})
	}
	s.After(patience, func() { end(nil) })
	attempt(5 * sim.Milli)
}

// harm restarts one process, or the whole store, and returns once all run again.
func harm(s scene.Scenario) {
	victims := [][]*sim.Machine{{sim.Pick(s.Rand, s.Servers...)}, {sim.Pick(s.Rand, s.Members...)}, s.Members, slices.Concat(s.Members, s.Servers)}[s.Rand.IntN(4)]
	if leader := s.Leader(); leader != nil && s.Chance(0.3) {
		victims = []*sim.Machine{leader}
	}
	victims = slices.Clone(victims)
	scene.Each(victims, (*sim.Machine).PowerOff)
	s.Run(s.Between(10*sim.Milli, 500*sim.Milli))
	scene.Each(victims, (*sim.Machine).Start)
}

func seenIn(c *catalog.Catalog, server ids.Address) (seen sequential.Seen) {
	for id, g := range c.Groups {
		seen.Groups[id] = sequential.Group{Exists: true, Pinned: g.Pinned}
	}
	for i := range seen.Tenants {
		tenant := sequential.FirstTenant + ids.TenantID(i)
		if offset, _ := c.OffsetOf(tenant); c.Owners.Of(tenant) != 0 {
			seen.Tenants[i] = sequential.Tenant{Group: c.Owners.Of(tenant), Limit: c.Limits[tenant].Requests, Hours: sequential.HoursIn(offset)}
		}
	}
	seen.Drained = c.Servers[server].Draining
	return seen
}

func operationOf(c sequential.Command, server ids.Address) catalog.Operation {
	op := catalog.Operation{Kind: c.Kind, Tenants: c.Tenants, Target: c.Target, Rates: view.Rates{Requests: c.Limit}, MustChange: c.MustChange, Force: c.Force}
	if c.Group != 0 {
		op.Groups = []ids.GroupID{c.Group}
	}
	op.To = c.Value(sim.Origin)
	if c.Kind == catalog.Drain || c.Kind == catalog.Undrain || c.Kind == catalog.Handover {
		op.Server = server
	}
	return op
}

func TestConcurrentCommandsFollowASequentialModel(t *testing.T) { checkAgainstModel(t, 0) }

// Before the upgrade is finalized, only the leader checks for slips.
func TestConcurrentCommandsFollowASequentialModelAtVersionFive(t *testing.T) {
	checkAgainstModel(t, version.Fifth)
}

func checkAgainstModel(t *testing.T, v version.Cluster) {
	const operators, commands = 4, 150
	forModelSeeds(t, func(s scene.Scenario) {
		server, given, working := s.Servers[0].Address, 0, operators
		history := sequential.NewHistory(seenIn(s.Catalog(), server))
		read := func() { history.Saw(seenIn(s.Catalog(), server), s.Now(), s.Now()) }
		var operate func()
		operate = func() {
			read()
			if given++; given > commands {
				working--
				return
			}
			command, began := history.Draw(s.Rand), s.Now()
			patience := sim.Pick(s.Rand, s.Between(sim.Milli, 10*sim.Milli), time.Minute, time.Minute, time.Minute)
			insist(s, operationOf(command, server), patience, func(outcome *catalog.Outcome) {
				result := sequential.Result{Uncertain: true}
				if outcome != nil && outcome.Err != nil {
					result = sequential.RefusalOf(outcome.Err.Error())
				} else if outcome != nil {
					result = sequential.Result{Unchanged: outcome.Unchanged, Made: outcome.Group}
				}
				history.Gave(command, result, began, s.Now())
				s.After(s.Between(sim.Milli/10, 5*sim.Milli), operate)
			})
		}
		for range operators {
			operate()
		}
		for working > 0 {
			next := given + 5 + s.Rand.IntN(20)
			s.Expect(s.Await(2*time.Minute, func() bool { return given >= next || working == 0 }), "the commands are stuck")
			harm(s)
		}
		s.Run(5 * time.Second)
		read()
		succeeded, err := history.Check()
		s.Expect(err == nil, "%v", err)
		s.Expect(succeeded > commands/5, "only %d commands succeeded", succeeded)
	}, func(s *sim.Setup) { s.Version = v })
}
