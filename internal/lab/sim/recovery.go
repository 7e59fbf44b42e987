package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// recoveryLimit is the time within which the product guarantees service after faults end.
	recoveryLimit = 10 * time.Second
	// tenantsPerClient is how many tenants one client is made to ask for at once.
	tenantsPerClient = 200
	// monitorPause is the time between monitorOutages' calls for a tenant, and so the most by which an outage is
	// underestimated.
	monitorPause = 100 * time.Millisecond
)

// recover ends the faults, heals as few machines as the guarantee of service requires, and checks that service
// returns.
func (r *run) recover() {
	r.faultsEnded = true
	r.HealNetwork()
	members := r.chooseMembers()
	if members == nil {
		r.tracef("no service is owed: too many disks have forgotten")
		r.heal(r.machines)
		r.Run(3 * time.Second)
		return
	}
	r.owed = true
	if r.Catalog().Initial.Groups == 0 {
		r.heal(r.machines)
		r.Form()
		members = r.Members
	}
	tenants := slices.Sorted(maps.Keys(r.Catalog().Owners))
	oldClients := slices.Clone(r.Clients)
	newcomers := r.newClients(len(tenants))
	servers := r.chooseServers()
	r.tracef("service is owed through %v and %v", members, servers)
	healthy := slices.Concat(members, servers, r.Clients)
	r.heal(healthy)
	s := &r.suspensions
	s.tenants = map[ids.TenantID]bool{}
	for _, m := range r.Others(healthy...) {
		undo := r.leaveFaulty(m, servers)
		if m.drive != nil {
			s.missing, s.undo = append(s.missing, m), append(s.undo, undo)
		}
	}
	r.watchSuspensions()
	r.demandAll(tenants, newcomers, oldClients, servers)
	r.endSuspensions(servers)
}

// newClients starts enough clients for two rounds of demands.
func (r *run) newClients(tenants int) (clients []*Machine) {
	for range 2 * (1 + tenants/tenantsPerClient) {
		clients = append(clients, r.NewClient())
	}
	return clients
}

// demandAll checks that every tenant is served within 10 s from now, and that the store then commits an operation.
func (r *run) demandAll(tenants []ids.TenantID, newcomers, oldClients, servers []*Machine) {
	began, stopMonitor := r.now, func() {}
	if r.flaky {
		stopMonitor = r.monitorOutages(tenants[:min(len(tenants), tenantsPerClient)], servers)
	}
	// The second round shows that the first was not served from a lease that was about to end.
	for round, from := range []time.Duration{0, 2 * lease.GrantLength(r.setup.leaseCap())} {
		r.Run(max(began+from-r.now, 0))
		clients := newcomers[round*len(newcomers)/2:][:len(newcomers)/2]
		if r.flapping {
			// A flapping server may have failed again just now, and its lease must run out once more. monitorOutages times
			// that outage.
			began = r.now
		}
		r.demand(began+recoveryLimit-r.now, tenants, clients, oldClients, servers)
	}
	stopMonitor()
	op := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{r.newTenant()}}
	if r.judge.excused && r.Catalog().Initial.Groups == 0 {
		op = r.initOperation() // A restart from old disks has lost the Init, so there is no group to create a tenant in.
	}
	if _, ok := r.Do(recoveryLimit, op); !ok {
		r.failf("no store: it accepted no operation within %v", recoveryLimit)
	}
}

// chooseMembers returns the fewest store members with which service is owed, or nil if even all are not enough.
// The package comment lists the conditions.
func (r *run) chooseMembers() []*Machine {
	committed := r.judge.seen.applied
	if r.Catalog().Cluster == 0 {
		return r.Members
	}
	members := shuffled(r.rand, r.Members)
	for n := r.majority(); n <= len(members); n++ {
		disks := where(members[:n], func(m *Machine) bool { return ids.EraOf(m.drive.last().Term) != 0 })
		complete := !slices.ContainsFunc(members, func(m *Machine) bool { return m.drive.forgot }) ||
			slices.ContainsFunc(disks, func(m *Machine) bool { return !m.drive.last().Before(committed) })
		formed := slices.ContainsFunc(disks, func(m *Machine) bool { return m.drive.formed })
		if len(disks) >= r.majority() && complete && (n == len(members) || formed && !r.setup.Strict) {
			return members[:n]
		}
	}
	return nil
}

// chooseServers returns one member of each group.
func (r *run) chooseServers() (servers []*Machine) {
	chosen := map[ids.Address]bool{}
	for _, g := range r.Catalog().GroupsWhere(nil) {
		if !slices.ContainsFunc(g.Members, func(a ids.Address) bool { return chosen[a] }) {
			address := pick(r.rand, g.Members...)
			chosen[address], servers = true, append(servers, r.at[address])
		}
	}
	return servers
}

// heal ends the process and disk faults of machines. A process that was shutting down is killed and started again.
func (r *run) heal(machines []*Machine) {
	for _, m := range machines {
		m.Resume()
		if m.leaving {
			m.Kill()
		}
		if m.drive != nil {
			m.RepairDisk()
		}
		m.Start()
	}
}

// leaveFaulty puts a machine that the guarantee does not need into a random faulty state. The returned function
// ends the part of that state that heal does not: network faults and flapping.
func (r *run) leaveFaulty(m *Machine, servers []*Machine) (undo func()) {
	self := []*Machine{m}
	const lossy, flapping, states = 11, 12, 14
	state := r.rand.IntN(states)
	r.flaky = r.flaky || m.drive == nil && (state == lossy || state == flapping)
	r.flapping = r.flapping || m.drive == nil && state == flapping
	switch state {
	case 0:
		m.Kill()
	case 1:
		m.PowerOff()
	case 2:
		m.Pause()
	case 3:
		return r.isolate(m)
	case 4:
		return r.sever(self, r.Clients)
	case 5:
		return r.sever(self, slices.Concat(r.Clients, servers))
	case 6:
		if m.drive != nil {
			m.HangDisk()
		}
	case 7:
		if m.drive != nil {
			m.SlowDisk(r.between(50*time.Millisecond, 2*time.Second))
		}
	case 8:
		return r.cutLinks(m)
	case 9:
		return r.disturbBoth(self, r.Others(m), Noise{Loss: 1, Stall: r.chance(0.5), Only: pick(r.rand, datagrams, connections)})
	case 10:
		return r.firewall(m)
	case lossy:
		return r.disturbBoth(self, r.Others(m), Noise{Loss: r.rand.Float64(), Late: r.rand.Float64(), Delay: r.between(time.Millisecond, time.Second)})
	case flapping:
		return r.flap(m, pick(r.rand, (*run).crash, (*run).pause, (*run).isolate), r.between(50*time.Millisecond, 3*time.Second))
	}
	return func() {}
}

// flap does and undoes a fault until it is stopped.
func (r *run) flap(m *Machine, f fault, period time.Duration) (stop func()) {
	var undo, flip func()
	stopped := false
	flip = func() {
		switch {
		case undo != nil:
			undo()
			undo = nil
		case stopped:
			return
		default:
			undo = f(r, m)
		}
		r.After(r.about(period), flip)
	}
	flip()
	return func() { stopped = true; flip() }
}

// demand asks for every tenant from a new client, and for as many tenants as they can take from the old clients.
// The run fails if a call that is owed an answer gets none within limit.
func (r *run) demand(limit time.Duration, tenants []ids.TenantID, newcomers, oldClients, servers []*Machine) {
	var calls []*Call
	waiting := 0
	ask := func(m *Machine, tenant ids.TenantID) {
		waiting++
		r.After(r.about(time.Millisecond), func() {
			call := m.Call(tenant, 1, 2*recoveryLimit)
			call.then = func(*Call) { waiting-- }
			calls = append(calls, call)
		})
	}
	for i, tenant := range tenants {
		ask(newcomers[i%len(newcomers)], tenant)
		if i < len(oldClients)*tenantsPerClient {
			ask(oldClients[i%len(oldClients)], tenant)
		}
	}
	unserved := func(call *Call) bool { return call.Outcome == history.GaveUp }
	group := func(call *Call) *catalog.Group { return r.Catalog().GroupOf(ids.TenantID(call.Tenant)) }
	stillOwed := func(call *Call) bool { return unserved(call) && r.owes(ids.TenantID(call.Tenant), servers) }
	end := r.now + limit
	for {
		allEnded := r.Await(min(end-r.now, time.Second/4), func() bool { return waiting == 0 })
		if allEnded || r.failure != nil {
			break
		}
		calls = where(calls, stillOwed)
		if r.now >= end || len(calls) == 0 {
			break
		}
	}
	for _, call := range calls {
		if g := group(call); unserved(call) {
			r.failf("no service: %v got no answer for tenant %d within %v of the healing; its group is %+v",
				r.machines[call.Client], call.Tenant, recoveryLimit, g)
		}
	}
}

// monitorOutages asks for tenants again and again, until end is called. An outage that begins between two rounds
// of demands is then timed from its start, not from the second round.
func (r *run) monitorOutages(tenants []ids.TenantID, servers []*Machine) (end func()) {
	watcher, ended := r.NewClient(), false
	var ask func(tenant ids.TenantID)
	ask = func(tenant ids.TenantID) {
		watcher.Call(tenant, 1, recoveryLimit).then = func(call *Call) {
			switch g := r.Catalog().GroupOf(tenant); {
			case ended || !r.owes(tenant, servers):
			case call.Outcome == history.GaveUp:
				r.failf("no service: tenant %d got no answer for %v on end; its group is %+v", tenant, recoveryLimit, g)
			default:
				r.After(monitorPause, func() { ask(tenant) })
			}
		}
	}
	for _, tenant := range tenants {
		r.After(r.about(time.Millisecond), func() { ask(tenant) })
	}
	return func() { ended = true }
}

// owes reports whether service is still owed to a tenant through the servers that were healed.
func (r *run) owes(tenant ids.TenantID, healed []*Machine) bool {
	return !r.suspensions.tenants[tenant] && !r.outOfReach(r.Catalog().GroupOf(tenant), healed)
}

// outOfReach reports whether a change since the healing has left a group with a live primary but no healed member.
func (r *run) outOfReach(g *catalog.Group, healed []*Machine) bool {
	return g != nil && g.Primary != "" && r.at[g.Primary].running() &&
		!slices.ContainsFunc(healed, func(m *Machine) bool { return slices.Contains(g.Members, m.Address) })
}
