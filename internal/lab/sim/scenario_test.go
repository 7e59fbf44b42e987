package sim

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

var (
	// -sim.trace shows how a scenario came to fail; its cost was not measured. It is off because it prints every call.
	// Turn it on for one scenario. See journal/decisions/simulator.md.
	tracing = flag.Bool("sim.trace", false, "print all that happens in each scenario")
	// -sim.thorough finds what goes wrong in one run of thousands; there is no gain to measure. It is off because of its
	// length. Turn it on after a change to claims or to restarts. See journal/bugs/late-claims.md.
	thorough     = flag.Bool("sim.thorough", false, "also run the scenarios that take thousands of seeds")
	scenarioSeed = flag.Uint64("sim.seed", 1, "the seed of each scenario, which should hold under any")
)

// scenario is a world that a test drives by hand. It has three groups, with tenants 1 and 4
// in the first, and so on. Tenant 1 has been advanced by an hour, so that losing its offset would show;
// and its first primary issues just below its ceilings, so that losing a floor would show.
// Clients ask throughout, and all that they get is judged when the scenario ends.
type scenario struct {
	*World
	t *testing.T
}

func newScenario(t *testing.T, changes ...func(*Setup)) scenario {
	t.Parallel()
	setup := Setup{
		Size: Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 3},
		Seed: *scenarioSeed, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms / 4, Sync: ms, CompactBytes: 1,
	}
	for _, change := range changes {
		change(&setup)
	}
	if *tracing {
		setup.Trace = os.Stdout
	}
	s := formStore(t, setup)
	t.Cleanup(func() {
		if err := s.Verdict(); err != nil {
			t.Error(err)
		}
	})
	s.do(catalog.Operation{Kind: catalog.Pause})
	s.do(s.advance(1, time.Hour))
	s.Primary(1).BiasTime(time.Hour)
	for _, m := range s.Clients {
		s.keepAsking(m)
	}
	s.served()
	return s
}

// newOrderScenario is tell with no help from the clock: all servers but that first primary count up from their floors.
func newOrderScenario(t *testing.T, changes ...func(*Setup)) scenario {
	s := newScenario(t, changes...)
	each(where(s.Servers, func(m *Machine) bool { return m.timeBias == 0 }), func(m *Machine) { m.BiasTime(-time.Hour) })
	return s
}

// formStore forms a world's cluster. An odd number of members is what is left once one has been removed.
func formStore(t *testing.T, setup Setup) scenario {
	members := setup.Members
	setup.Members += members % 2
	s := scenario{NewWorld(setup), t}
	s.Form()
	if len(s.Members) > members {
		removed := s.follower()
		s.do(removeMember(removed))
		removed.Retire()
	}
	return s
}

func withLease(d time.Duration) func(*Setup) { return func(s *Setup) { s.Lease = d } }

func (s scenario) keepAsking(m *Machine) {
	s.After(s.about(30*ms), func() {
		if m.running() {
			m.Call(ids.TenantID(1+s.rand.IntN(s.setup.Tenants)), pick[uint32](s.rand, 1, 1, 7, stamp.MaxCount), 2*recoveryLimit)
		}
		s.keepAsking(m)
	})
}

func (s scenario) expect(ok bool, complaint string, args ...any) {
	s.t.Helper()
	if !ok {
		s.t.Fatalf("at %v: "+complaint, append([]any{s.now}, args...)...)
	}
}

// Run lets time pass, and ends the test if the judge has failed it. Time stops then, so a loop that waits for it would never end.
func (s scenario) Run(d time.Duration) {
	s.World.Run(d)
	if s.failure != nil {
		s.t.FailNow()
	}
}

// until lets time pass until something has happened, which it must within 10 s.
func (s scenario) until(what string, happened func() bool) {
	s.t.Helper()
	s.expect(s.Await(recoveryLimit, happened), "still waiting until %s", what)
}

func (s scenario) do(op catalog.Operation) catalog.Outcome {
	s.t.Helper()
	outcome, ok := s.Do(recoveryLimit, op)
	s.expect(ok, "%s did not succeed: %v", op.Kind, outcome.Err)
	return outcome
}

// begin submits an operation, and does not wait for it.
func (s scenario) begin(op catalog.Operation) { s.Submit(op, func(catalog.Outcome) {}) }

// get has one client ask for a tenant, which must be served within 10 s.
func (s scenario) get(client *Machine, tenant ids.TenantID) stamp.Timestamp {
	s.t.Helper()
	s.Run(1)
	call := client.Call(tenant, 1, recoveryLimit)
	s.Await(2*recoveryLimit, func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	return stamp.Timestamp(call.First)
}

// served demands that each client get a timestamp for each tenant, all within 10 s.
func (s scenario) served() {
	s.t.Helper()
	began := s.now
	for _, client := range s.Clients {
		for tenant := range s.setup.Tenants {
			s.get(client, ids.TenantID(tenant+1))
		}
	}
	s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
}

// undisturbed lets time pass, in which no server may lose its groups and no caller wait for long.
func (s scenario) undisturbed(d, longestWait time.Duration) {
	s.t.Helper()
	changed, calls := s.Catalog().Changed, len(s.judge.calls)
	s.Run(d)
	s.served()
	s.expect(s.Catalog().Changed == changed, "a server or a group has changed")
	longest := history.LongestWaits(s.judge.calls[calls:]).Longest()
	s.expect(longest.Wait() <= longestWait, "a caller waited %v: %v", longest.Wait(), longest)
}

// allRegister waits until every server has registered after a revision. One that leads no group may do so just after service is back.
func (s scenario) allRegister(after ids.Revision) {
	s.t.Helper()
	anew := func(r *catalog.Server) bool { return r.State == catalog.Live && r.Revision > after }
	all := func() bool { return len(s.Catalog().ServersWhere(anew)) == len(s.Servers) }
	s.expect(s.Await(500*ms, all), "a server has still not registered")
}

func (s scenario) group(tenant ids.TenantID) *catalog.Group { return s.Catalog().GroupOf(tenant) }

func (s scenario) standby(tenant ids.TenantID) *Machine { return s.at[s.group(tenant).Members[1]] }

func (s scenario) followers() []*Machine {
	leader := s.Leader()
	return where(s.Members, func(m *Machine) bool { return m != leader })
}

func (s scenario) follower() *Machine { return s.followers()[0] }

// failOver waits until a tenant's primary is another than it was.
func (s scenario) failOver(tenant ids.TenantID, from *Machine) {
	s.t.Helper()
	s.until("a successor is named", func() bool { return s.Primary(tenant) != nil && s.Primary(tenant) != from })
}

// disturb puts noise on all that a machine sends and receives.
func (s scenario) disturb(m *Machine, noise Noise) (heal func()) {
	return s.disturbBoth([]*Machine{m}, s.Others(m), noise)
}

func (s scenario) advance(tenant ids.TenantID, ahead time.Duration) catalog.Operation {
	return catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{tenant}, To: stamp.At(origin.Add(s.now + ahead))}
}

func move(to ids.GroupID, tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Move, Tenants: tenants, Target: to}
}

func handover(group ids.GroupID, to *Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.Handover, Groups: []ids.GroupID{group}, Server: to.Address}
}

func each(machines []*Machine, do func(*Machine)) {
	for _, m := range machines {
		do(m)
	}
}

func deltas(m *msg.Message) bool { return m != nil && m.Deltas != nil }

// proposals selects those that go on a connection, and so no confirmation of a seal.
func proposals(m *msg.Message) bool { return m != nil && m.Proposal != nil && !m.Urgent() }
