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
	// recoveryLimit is the promise.
	recoveryLimit = 10 * time.Second
	// tenantsPerClient is how many tenants one client is made to ask for at once.
	tenantsPerClient = 200
	// vigilPause is the time between a tenant's calls in a vigil, and so all of an outage that it can miss.
	vigilPause = 100 * time.Millisecond
)

// recover heals as little as the promise of service requires, and demands that service.
func (r *run) recover() {
	r.calm = true
	r.Mend()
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
	veterans := slices.Clone(r.Clients)
	newcomers := r.newClients(len(tenants))
	servers := r.chooseServers()
	r.tracef("service is owed through %v and %v", members, servers)
	healthy := slices.Concat(members, servers, r.Clients)
	r.heal(healthy)
	s := &r.suspensions
	s.tenants = map[ids.TenantID]bool{}
	for _, m := range r.Others(healthy...) {
		undo := r.abandon(m, servers)
		if m.drive != nil {
			s.missing, s.undo = append(s.missing, m), append(s.undo, undo)
		}
	}
	r.watchSuspensions()
	r.demandAll(tenants, newcomers, veterans, servers)
	r.endSuspensions(servers)
}

// newClients starts enough clients for two rounds of demands.
func (r *run) newClients(tenants int) (clients []*Machine) {
	for range 2 * (1 + tenants/tenantsPerClient) {
		clients = append(clients, r.NewClient())
	}
	return clients
}

// demandAll demands all that is owed within 10 s from now.
func (r *run) demandAll(tenants []ids.TenantID, newcomers, veterans, servers []*Machine) {
	began, endVigil := r.now, func() {}
	if r.flaky {
		endVigil = r.vigil(tenants[:min(len(tenants), tenantsPerClient)], servers)
	}
	// The second round shows that the first was not served from a lease that was about to end.
	for round, from := range []time.Duration{0, 2 * lease.Outlast(r.setup.Lease)} {
		r.Run(max(began+from-r.now, 0))
		clients := newcomers[round*len(newcomers)/2:][:len(newcomers)/2]
		if r.flapping {
			began = r.now // Such a server may have failed afresh just now, and its lease must run out again. The vigil times that.
		}
		r.demand(began+recoveryLimit-r.now, tenants, clients, veterans, servers)
	}
	endVigil()
	op := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{r.newTenant()}}
	if r.judge.excused && r.Catalog().Initial.Groups == 0 {
		op = r.initOperation() // A restart from old disks has lost it, and there is no group to create a tenant in.
	}
	if _, ok := r.Do(recoveryLimit, op); !ok {
		r.failf("no store: it accepted no operation within %v", recoveryLimit)
	}
}

// chooseMembers returns as few members as service can be demanded of, or nil if even all are not enough.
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

// heal makes machines run well. One that was on its way out is started again when it has gone.
func (r *run) heal(machines []*Machine) {
	for _, m := range machines {
		m.Resume()
		if m.leaving {
			m.Kill()
		}
		if m.drive != nil {
			m.MendDisk()
		}
		m.Start()
	}
}

// abandon leaves a machine that the promise does not need in some state that is no help. Undo ends what heal does not.
func (r *run) abandon(m *Machine, servers []*Machine) (undo func()) {
	self := []*Machine{m}
	const lossy, flapping, fates = 11, 12, 14
	fate := r.rand.IntN(fates)
	r.flaky = r.flaky || m.drive == nil && (fate == lossy || fate == flapping)
	r.flapping = r.flapping || m.drive == nil && fate == flapping
	switch fate {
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

// demand has each tenant asked for by a new client, and as many as they can by the old ones.
func (r *run) demand(limit time.Duration, tenants []ids.TenantID, newcomers, veterans, servers []*Machine) {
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
		if i < len(veterans)*tenantsPerClient {
			ask(veterans[i%len(veterans)], tenant)
		}
	}
	unserved := func(call *Call) bool { return call.Outcome == history.GaveUp }
	group := func(call *Call) *catalog.Group { return r.Catalog().GroupOf(ids.TenantID(call.Tenant)) }
	for end := r.now + limit; !r.Await(min(end-r.now, time.Second/4), func() bool { return waiting == 0 }) && r.failure == nil; {
		if calls = where(calls, func(call *Call) bool { return unserved(call) && r.owes(ids.TenantID(call.Tenant), servers) }); r.now >= end || len(calls) == 0 {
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

// vigil asks for tenants again and again, until end is called. An outage that begins
// between two rounds of demands is then timed from its start, not from the second round.
func (r *run) vigil(tenants []ids.TenantID, servers []*Machine) (end func()) {
	watcher, ended := r.NewClient(), false
	var ask func(tenant ids.TenantID)
	ask = func(tenant ids.TenantID) {
		watcher.Call(tenant, 1, recoveryLimit).then = func(call *Call) {
			switch g := r.Catalog().GroupOf(tenant); {
			case ended || !r.owes(tenant, servers):
			case call.Outcome == history.GaveUp:
				r.failf("no service: tenant %d got no answer for %v on end; its group is %+v", tenant, recoveryLimit, g)
			default:
				r.After(vigilPause, func() { ask(tenant) })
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
