package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// hotTenants is how many tenants get most calls and most operations, so that calls and operations collide even in
	// a large cluster.
	hotTenants = 12
	// spareTenants are created and deleted over and over.
	spareTenants = 2
	maxWaiting   = 24
)

var kinds = []catalog.Kind{
	catalog.Init, catalog.Create, catalog.Pin, catalog.Unpin, catalog.Assign, catalog.Undrain, catalog.Pause, catalog.Resume,
	catalog.Move, catalog.Split, catalog.Merge, catalog.Handover, catalog.Drain, catalog.Advance, catalog.Delete,
	catalog.Move, catalog.Split, catalog.Handover, catalog.Create,
}

func (r *run) startWorkload() {
	for range min(r.setup.Tenants, hotTenants) {
		r.hot = append(r.hot, ids.TenantID(1+r.rand.IntN(r.setup.Tenants)))
	}
	r.lastTenant = ids.TenantID(r.setup.Tenants)
	for range r.rand.IntN(spareTenants + 1) {
		r.lastTenant++
		r.hot = append(r.hot, r.lastTenant)
	}
	r.callers = slices.Clone(r.Clients)
	if r.mix.watchPause != 0 {
		r.watch(r.NewClient())
	}
	r.startCalls()
	r.startOperations()
}

// watch makes a client ask for each hot tenant throughout the run, and never give up, so that every outage is timed
// from its start.
func (r *run) watch(m *Machine) {
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(r.hot))) {
		var last *timedCall
		var again func()
		again = func() {
			if m.running() && (last == nil || last.over()) {
				last = r.insist(m, tenant)
			}
			r.After(r.about(r.mix.watchPause), again)
		}
		again()
	}
}

func (r *run) startCalls() {
	for _, m := range r.callers {
		// A client that seldom asks is the one with a stale route.
		r.every(r.between(15*time.Millisecond, 1500*time.Millisecond), func() { r.call(m, r.drawTenant()) })
	}
}

func (r *run) startOperations() {
	if r.mix.operationGap != 0 {
		r.every(r.mix.operationGap, r.operate)
	}
}

// every calls do at random intervals whose mean is gap, until the phase ends.
func (r *run) every(gap time.Duration, do func()) {
	r.later(time.Duration(r.rand.ExpFloat64()*float64(gap)), func() {
		do()
		r.every(gap, do)
	})
}

// later calls do after d, unless the phase has ended by then.
func (r *run) later(d time.Duration, do func()) {
	phase := r.phase
	r.After(d, func() {
		if r.phase == phase {
			do()
		}
	})
}

func (r *run) drawTenant() ids.TenantID {
	if r.chance(0.1) {
		return ids.TenantID(1 + r.rand.IntN(int(r.lastTenant)))
	}
	return pick(r.rand, r.hot...)
}

func (r *run) call(m *Machine, tenant ids.TenantID) {
	if !m.running() || m.process.(*clientShell).waiting >= maxWaiting {
		return
	}
	count := uint32(1)
	if r.chance(r.mix.bulk) {
		count = pick(r.rand, 2, 1+r.rand.Uint32N(1000), stamp.MaxCount-1, stamp.MaxCount, stamp.MaxCount)
	}
	timeout := r.between(r.setup.Latency, 20*time.Second)
	if r.chance(0.1) {
		timeout = noTimeout
	}
	r.ask(m, tenant, count, timeout).then = func(call *Call) {
		// The sharpest test of order is a call that begins the moment another has ended.
		if call.Outcome == history.Issued && r.chance(r.mix.chain) {
			r.later(0, func() { r.call(pick(r.rand, r.callers...), tenant) })
		}
	}
	if r.chance(0.2) {
		r.later(r.between(r.setup.Latency/10, 3*r.setup.Latency), func() { r.call(m, tenant) })
	}
}

// probe makes a few clients ask for one tenant, one after another.
func (r *run) probe(tenant ids.TenantID) {
	for range 4 {
		r.later(r.between(r.setup.Latency, r.drawLength()), func() { r.call(pick(r.rand, r.callers...), tenant) })
	}
}

func (r *run) operate() {
	if r.Catalog().Initial.Groups == 0 {
		r.Submit(r.initOperation(), func(catalog.Outcome) {})
		return
	}
	if m := r.Leader(); m != nil && r.chance(0.03) {
		r.requests++
		request := r.requests
		m.do(func(now clock.Instant) { _, _ = m.member().Rebalance(now, request, nil) })
	}
	op := r.drawOperation(pick(r.rand, r.mix.kinds...))
	if op.Kind == catalog.Create && r.chance(0.3) {
		op.Tenants = []ids.TenantID{r.newTenant()}
	}
	submit := r.Submit
	if r.chance(0.3) {
		submit = r.operateUntidily
	}
	submit(op, func(catalog.Outcome) {
		for _, tenant := range op.Tenants {
			r.probe(tenant)
		}
	})
}

// moveAhead moves a tenant to the group that is furthest ahead. If the store lost this move, the tenant's
// timestamps would go back the most.
func (r *run) moveAhead() {
	groups, tenant := r.Catalog().GroupsWhere(nil), r.drawTenant()
	if len(groups) == 0 {
		return
	}
	furthest := slices.MaxFunc(groups, func(a, b *catalog.Group) int { return cmp.Compare(a.Ceiling, b.Ceiling) })
	op := catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{tenant}, Target: furthest.ID}
	r.Submit(op, func(catalog.Outcome) { r.probe(tenant) })
}

// newTenant returns an ID that no other operation will name.
func (r *run) newTenant() ids.TenantID {
	r.created++
	return r.lastTenant + r.created
}

// drawOperation draws an operation of a kind. The store is likely to accept it, unless another operation gets
// there first.
func (r *run) drawOperation(kind catalog.Kind) catalog.Operation {
	c, tenant := r.Catalog(), r.drawTenant()
	group := func(t ids.TenantID) ids.GroupID {
		if c.Owners[t] == 0 || r.chance(0.2) {
			return ids.GroupID(1 + r.rand.IntN(int(c.LastGroup)))
		}
		return c.Owners[t]
	}
	op := catalog.Operation{Kind: kind}
	tenants, groups, server := []ids.TenantID{tenant}, []ids.GroupID{group(tenant)}, pick(r.rand, r.Servers...).Address
	if r.chance(0.3) && kind != catalog.Advance && kind != catalog.Split && kind != catalog.Assign {
		tenants, groups = append(tenants, r.drawTenant()), append(groups, group(r.drawTenant()))
	}
	switch kind {
	case catalog.Init:
		return r.initOperation()
	case catalog.Create:
		op.Tenants, op.Target = tenants, pick(r.rand, 0, group(r.drawTenant()))
		if r.mix.advances && r.chance(0.3) {
			above := r.advance(tenant)
			op.To, op.Force = above.To, above.Force
		}
	case catalog.Delete:
		op.Tenants = tenants
	case catalog.Move:
		op.Tenants, op.Target = tenants, group(r.drawTenant())
	case catalog.Split:
		op.Tenants, op.Groups = tenants, groups
	case catalog.Merge:
		op.Groups, op.Target = groups, group(r.drawTenant())
	case catalog.Pin, catalog.Unpin:
		op.Groups = groups
	case catalog.Handover:
		op.Groups, op.Server = groups, server
	case catalog.Drain, catalog.Undrain:
		op.Server = server
	case catalog.Assign:
		if g := c.Groups[groups[0]]; g != nil {
			op.Groups, op.Members = groups, slices.Compact([]ids.Address{g.Members[0], server, pick(r.rand, r.Servers...).Address})
		}
	case catalog.Advance:
		return r.advance(tenant)
	}
	return op
}

func (r *run) advance(tenant ids.TenantID) catalog.Operation {
	ahead := pick(r.rand, 0, 2*time.Second, 5*time.Second, time.Hour, time.Hour+r.judge.advances[tenant].ahead)
	return catalog.Operation{
		Kind: catalog.Advance, Tenants: []ids.TenantID{tenant}, To: stamp.At(origin.Add(r.now + ahead)),
		Force: r.chance(0.5),
	}
}
