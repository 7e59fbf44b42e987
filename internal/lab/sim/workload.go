package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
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

var OperationKinds = []catalog.Kind{
	catalog.Init, catalog.Create, catalog.Pin, catalog.Unpin, catalog.Assign, catalog.Undrain, catalog.Pause, catalog.Resume,
	catalog.Move, catalog.Split, catalog.Merge, catalog.Handover, catalog.Drain, catalog.Advance, catalog.Delete,
	catalog.Move, catalog.Split, catalog.Handover, catalog.Create,
}

func (r *SeededRun) startWorkload() {
	for range min(r.Setup.Tenants, hotTenants) {
		r.hot = append(r.hot, ids.TenantID(1+r.Rand.IntN(r.Setup.Tenants)))
	}
	r.lastTenant = ids.TenantID(r.Setup.Tenants)
	for range r.Rand.IntN(spareTenants + 1) {
		r.lastTenant++
		r.hot = append(r.hot, r.lastTenant)
	}
	r.Callers = slices.Clone(r.Clients)
	if r.Mix.watchPause != 0 {
		r.watch(r.NewClient())
	}
	r.startCalls()
	r.startBoundsCalls()
	r.startOperations()
}

// watch makes a client ask for each hot tenant throughout the run, and never give up, so that every outage is timed
// from its start.
func (r *SeededRun) watch(m *Machine) {
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(r.hot))) {
		var last *timedCall
		var again func()
		again = func() {
			if m.Running() && (last == nil || last.over()) {
				last = r.insist(m, tenant)
			}
			r.After(r.About(r.Mix.watchPause), again)
		}
		again()
	}
}

func (r *SeededRun) startCalls() {
	for _, m := range r.Callers {
		// A client that seldom asks is the one with a stale route.
		r.every(r.Between(15*time.Millisecond, 1500*time.Millisecond), func() { r.call(m, r.DrawTenant()) })
	}
}

func (r *SeededRun) startOperations() {
	if r.Mix.operationGap != 0 {
		r.every(r.Mix.operationGap, r.operate)
	}
}

// every calls do at random intervals whose mean is gap, until the phase ends.
func (r *SeededRun) every(gap time.Duration, do func()) {
	r.later(time.Duration(r.Rand.ExpFloat64()*float64(gap)), func() {
		do()
		r.every(gap, do)
	})
}

// later calls do after d, unless the phase has ended by then.
func (r *SeededRun) later(d time.Duration, do func()) {
	phase := r.Phase
	r.After(d, func() {
		if r.Phase == phase {
			do()
		}
	})
}

func (r *SeededRun) DrawTenant() ids.TenantID {
	if r.Chance(0.1) {
		return ids.TenantID(1 + r.Rand.IntN(int(r.lastTenant)))
	}
	return Pick(r.Rand, r.hot...)
}

func (r *SeededRun) call(m *Machine, tenant ids.TenantID) {
	if !m.Running() || m.Process.(*ClientShell).waiting >= maxWaiting {
		return
	}
	count := uint32(1)
	if r.Chance(r.Mix.bulk) {
		count = Pick(r.Rand, 2, 1+r.Rand.Uint32N(1000), stamp.MaxCount-1, stamp.MaxCount, stamp.MaxCount)
	}
	timeout := r.Between(r.Setup.Latency, 20*time.Second)
	if r.Chance(0.1) {
		timeout = NoTimeout
	}
	r.ask(m, tenant, count, timeout).Then = func(call *Call) {
		// The sharpest test of order is a call that begins the moment another has ended.
		if call.Outcome == history.Issued && r.Chance(r.Mix.chain) {
			r.later(0, func() { r.call(Pick(r.Rand, r.Callers...), tenant) })
		}
	}
	if r.Chance(0.2) {
		r.later(r.Between(r.Setup.Latency/10, 3*r.Setup.Latency), func() { r.call(m, tenant) })
	}
}

// probe makes a few clients ask for one tenant, one after another.
func (r *SeededRun) probe(tenant ids.TenantID) {
	for range 4 {
		r.later(r.Between(r.Setup.Latency, r.drawLength()), func() { r.call(Pick(r.Rand, r.Callers...), tenant) })
	}
}

func (r *SeededRun) operate() {
	if r.Catalog().Initial.Groups == 0 {
		r.Submit(r.InitOperation(), func(catalog.Outcome) {})
		return
	}
	if m := r.Leader(); m != nil && r.Chance(0.03) {
		r.Requests++
		request := r.Requests
		m.Perform(func(now clock.Instant) { _, _ = m.Member().Rebalance(now, request, nil) })
	}
	op := r.drawOperation(Pick(r.Rand, r.Mix.kinds...))
	if op.Kind == catalog.Create && r.Chance(0.3) {
		op.Tenants = []ids.TenantID{r.newTenant()}
	}
	submit := r.Submit
	if r.Chance(0.3) {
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
func (r *SeededRun) moveAhead() {
	groups, tenant := r.Catalog().GroupsWhere(nil), r.DrawTenant()
	if len(groups) == 0 {
		return
	}
	furthest := slices.MaxFunc(groups, func(a, b *view.Group) int { return cmp.Compare(a.Ceiling, b.Ceiling) })
	op := catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{tenant}, Target: furthest.ID}
	r.Submit(op, func(catalog.Outcome) { r.probe(tenant) })
}

// newTenant returns an ID that no other operation will name.
func (r *SeededRun) newTenant() ids.TenantID {
	r.created++
	return r.lastTenant + r.created
}

// drawOperation draws an operation of a kind. The store is likely to accept it, unless another operation gets
// there first.
func (r *SeededRun) drawOperation(kind catalog.Kind) catalog.Operation {
	c, tenant := r.Catalog(), r.DrawTenant()
	group := func(t ids.TenantID) ids.GroupID {
		if c.Owners.Of(t) == 0 || r.Chance(0.2) {
			return ids.GroupID(1 + r.Rand.IntN(int(c.LastGroup)))
		}
		return c.Owners.Of(t)
	}
	op := catalog.Operation{Kind: kind}
	tenants, groups, server := []ids.TenantID{tenant}, []ids.GroupID{group(tenant)}, Pick(r.Rand, r.Servers...).Address
	if r.Chance(0.3) && kind != catalog.Advance && kind != catalog.Split && kind != catalog.Assign {
		tenants, groups = append(tenants, r.DrawTenant()), append(groups, group(r.DrawTenant()))
	}
	switch kind {
	case catalog.Init:
		return r.InitOperation()
	case catalog.Create:
		op.Tenants, op.Target = tenants, Pick(r.Rand, 0, group(r.DrawTenant()))
		if r.Chance(0.3) {
			above := r.advance(tenant)
			op.To, op.Force = above.To, above.Force
		}
	case catalog.Delete:
		op.Tenants = tenants
	case catalog.Move:
		op.Tenants, op.Target = tenants, group(r.DrawTenant())
	case catalog.Split:
		op.Tenants, op.Groups = tenants, groups
	case catalog.Merge:
		op.Groups, op.Target = groups, group(r.DrawTenant())
	case catalog.Pin, catalog.Unpin:
		op.Groups = groups
	case catalog.Handover:
		op.Groups, op.Server = groups, server
	case catalog.Drain, catalog.Undrain:
		op.Server = server
	case catalog.Assign:
		if g := c.Groups[groups[0]]; g != nil {
			op.Groups, op.Members = groups, slices.Compact([]ids.Address{g.Members[0], server, Pick(r.Rand, r.Servers...).Address})
		}
	case catalog.Advance:
		return r.advance(tenant)
	}
	return op
}

func (r *SeededRun) advance(tenant ids.TenantID) catalog.Operation {
	ahead := Pick(r.Rand, 0, 2*time.Second, 5*time.Second, time.Hour, time.Hour+r.Judge.Advances[tenant].ahead)
	return catalog.Operation{
		Kind: catalog.Advance, Tenants: []ids.TenantID{tenant}, To: stamp.At(Origin.Add(r.now + ahead)),
		Force: r.Chance(0.5),
	}
}
