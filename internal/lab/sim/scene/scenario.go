// Package scene sets up the worlds that the scenarios in the packages beside it drive by hand.
package scene

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
)

var (
	// -sim.trace shows how a scenario came to fail; its cost was not measured. It is off because it prints every call.
	// Turn it on for one scenario. See journal/decisions/simulator.md.
	Tracing = flag.Bool("sim.trace", false, "print all that happens in each scenario")
	// -sim.thorough finds what goes wrong in one run of thousands; there is no gain to measure. It is off because of its
	// length. Turn it on after a change to claims or to restarts, as CI does. See journal/bugs/late-claims.md.
	Thorough     = flag.Bool("sim.thorough", false, "also run the scenarios that take thousands of seeds")
	ScenarioSeed = flag.Uint64("sim.seed", 1, "the seed of each scenario, which should hold under any")
)

// Scenario is a world that a test drives by hand. It has three groups, with tenants 1 and 4
// in the first, and so on. Tenant 1 has been advanced by an hour, so that losing its offset would show;
// and its first primary issues just below its ceilings, so that losing a floor would show.
// Clients ask throughout, and all that they get is judged when the scenario ends.
type Scenario struct {
	*sim.World
	T *testing.T
}

func NewScenario(t *testing.T, changes ...func(*sim.Setup)) Scenario {
	t.Parallel()
	setup := sim.Setup{
		Size: sim.Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 3},
		Seed: *ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli, CompactBytes: 1,
	}
	for _, change := range changes {
		change(&setup)
	}
	if *Tracing {
		setup.Trace = os.Stdout
	}
	s := formStore(t, setup)
	t.Cleanup(func() {
		if err := s.Verdict(); err != nil {
			t.Error(err)
		}
	})
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	s.Perform(s.Advance(1, time.Hour))
	s.Primary(1).BiasTime(time.Hour)
	for _, m := range s.Clients {
		s.keepAsking(m)
	}
	s.Served()
	return s
}

// NewOrderScenario is tell with no help from the clock: all servers but that first primary count up from their floors.
func NewOrderScenario(t *testing.T, changes ...func(*sim.Setup)) Scenario {
	s := NewScenario(t, changes...)
	Each(sim.Where(s.Servers, func(m *sim.Machine) bool { return m.TimeBias == 0 }), func(m *sim.Machine) { m.BiasTime(-time.Hour) })
	return s
}

// formStore forms a world's cluster. An odd number of members is what is left once one has been removed.
func formStore(t *testing.T, setup sim.Setup) Scenario {
	members := setup.Members
	setup.Members += members % 2
	s := Scenario{sim.NewWorld(setup), t}
	s.Form()
	if len(s.Members) > members {
		removed := s.Follower()
		s.Perform(RemoveMember(removed))
		removed.Retire()
	}
	return s
}

func WithLease(d time.Duration) func(*sim.Setup) { return func(s *sim.Setup) { s.Lease = d } }

func (s Scenario) keepAsking(m *sim.Machine) {
	s.After(s.About(30*sim.Milli), func() {
		if m.Running() {
			m.Call(ids.TenantID(1+s.Rand.IntN(s.Setup.Tenants)), sim.Pick[uint32](s.Rand, 1, 1, 7, stamp.MaxCount), 2*sim.RecoveryLimit)
		}
		s.keepAsking(m)
	})
}

func (s Scenario) Expect(ok bool, complaint string, args ...any) {
	s.T.Helper()
	if !ok {
		s.T.Fatalf("at %v: "+complaint, append([]any{s.Now()}, args...)...)
	}
}

// Run lets time pass, and ends the test if the judge has failed it. Time stops then, so a loop that waits for it would never end.
func (s Scenario) Run(d time.Duration) {
	s.World.Run(d)
	if s.Failure != nil {
		s.T.FailNow()
	}
}

// Until lets time pass until something has happened, which it must within 10 s.
func (s Scenario) Until(what string, happened func() bool) {
	s.T.Helper()
	s.Expect(s.Await(sim.RecoveryLimit, happened), "still waiting until %s", what)
}

func (s Scenario) Perform(op catalog.Operation) catalog.Outcome {
	s.T.Helper()
	outcome, ok := s.Do(sim.RecoveryLimit, op)
	s.Expect(ok, "%s did not succeed: %v", op.Kind, outcome.Err)
	return outcome
}

// Begin submits an operation, and does not wait for it.
func (s Scenario) Begin(op catalog.Operation) { s.Submit(op, func(catalog.Outcome) {}) }

// Get has one client ask for a tenant, which must be served within 10 s.
func (s Scenario) Get(client *sim.Machine, tenant ids.TenantID) stamp.Timestamp {
	s.T.Helper()
	s.Run(1)
	call := client.Call(tenant, 1, sim.RecoveryLimit)
	s.Await(2*sim.RecoveryLimit, func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	return stamp.Timestamp(call.First)
}

// Served demands that each client get a timestamp for each tenant, all within 10 s.
func (s Scenario) Served() {
	s.T.Helper()
	began := s.Now()
	for _, client := range s.Clients {
		for tenant := range s.Setup.Tenants {
			s.Get(client, ids.TenantID(tenant+1))
		}
	}
	s.Expect(s.Now()-began <= sim.RecoveryLimit, "service took %v", s.Now()-began)
}

// Undisturbed lets time pass, in which no server may lose its groups and no caller wait for long.
func (s Scenario) Undisturbed(d, longestWait time.Duration) {
	s.T.Helper()
	changed, calls := s.Catalog().Changed, len(s.Judge.Calls)
	s.Run(d)
	s.Served()
	s.Expect(s.Catalog().Changed == changed, "a server or a group has changed")
	longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest()
	s.Expect(longest.Wait() <= longestWait, "a caller waited %v: %v", longest.Wait(), longest)
}

// AllRegister waits until every server has registered after a revision. One that leads no group may do so just after service is back.
func (s Scenario) AllRegister(after ids.Revision) {
	s.T.Helper()
	anew := func(r *view.Server) bool { return r.State == view.Live && r.Revision > after }
	all := func() bool { return len(s.Catalog().ServersWhere(anew)) == len(s.Servers) }
	s.Expect(s.Await(500*sim.Milli, all), "a server has still not registered")
}

func (s Scenario) Group(tenant ids.TenantID) *view.Group { return s.Catalog().GroupOf(tenant) }

func (s Scenario) Standby(tenant ids.TenantID) *sim.Machine { return s.At[s.Group(tenant).Members[1]] }

func (s Scenario) Followers() []*sim.Machine {
	leader := s.Leader()
	return sim.Where(s.Members, func(m *sim.Machine) bool { return m != leader })
}

func (s Scenario) Follower() *sim.Machine { return s.Followers()[0] }

// FailOver waits until a tenant's primary is another than it was.
func (s Scenario) FailOver(tenant ids.TenantID, from *sim.Machine) {
	s.T.Helper()
	s.Until("a successor is named", func() bool { return s.Primary(tenant) != nil && s.Primary(tenant) != from })
}

// AddNoise puts noise on all that a machine sends and receives.
func (s Scenario) AddNoise(m *sim.Machine, noise sim.Noise) (heal func()) {
	return s.DisturbBoth([]*sim.Machine{m}, s.Others(m), noise)
}

func (s Scenario) Advance(tenant ids.TenantID, ahead time.Duration) catalog.Operation {
	return catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{tenant}, To: stamp.At(sim.Origin.Add(s.Now() + ahead))}
}

func Move(to ids.GroupID, tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Move, Tenants: tenants, Target: to}
}

func Handover(group ids.GroupID, to *sim.Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.Handover, Groups: []ids.GroupID{group}, Server: to.Address}
}

func Each(machines []*sim.Machine, do func(*sim.Machine)) {
	for _, m := range machines {
		do(m)
	}
}

func Deltas(m *msg.Message) bool { return m != nil && m.Deltas != nil }

// Proposals selects those that go on a connection, and so no confirmation of a seal.
func Proposals(m *msg.Message) bool { return m != nil && m.Proposal != nil && !m.Urgent() }
