package placement

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/core/catalog"
)

// These are shares of the level. Evening begins far from it and ends close to it,
// so that noise alone never starts it again.
const (
	overfull  = 1.15
	underfull = 0.8
	evenGap   = 0.05

	// A handover may carry this share of the gap between two servers. It leaves so small
	// a gap the other way that the group cannot come straight back.
	maxGapShare = 0.6
	// A heavy group may be too large for any gap that evening leaves.
	heavy = maxGapShare * (overfull - 1)
)

// evenPrimaries hands groups from the busiest servers to the least busy.
//
// Two heavy groups on one server would be stuck there, with no other server light
// enough to take one. So they are first parted as if the light groups were not there,
// and then the light ones flow around them.
func (r *round) evenPrimaries(begun bool) {
	if len(r.weighed) == 0 {
		return
	}
	hindered := len(r.plan.Operations) > 0 // The groups that it would pick may be taken.
	isHeavy := func(g *group) bool { return g.weight > heavy*r.level }
	r.sumWeights(func(g *group) bool { return isHeavy(g) || !r.movable(g) })
	begun = r.offload(isHeavy, func(from, _ *server) bool { return from.weight > overfull*r.level }) || begun

	every := func(*group) bool { return true }
	r.sumWeights(every)
	r.evacuate()
	begun = r.offload(every, func(from, to *server) bool {
		return from.weight > overfull*r.level || to.weight < underfull*r.level && from.weight > r.level
	}) || begun
	if begun {
		r.offload(every, func(from, to *server) bool { return from.weight-to.weight > evenGap*r.level })
	}
	r.plan.uneven = begun && (hindered || !r.withinBudget(catalog.Handover, maxHandovers))
}

// sumWeights sets each server's weight to that of its ballast, and of its groups that count.
func (r *round) sumWeights(counts func(*group) bool) {
	for _, s := range r.donors {
		s.weight = s.handicap
		for _, g := range s.leads {
			if counts(g) {
				s.weight += g.weight
			}
		}
	}
}

// evacuate finishes a drain: a failover gives a drained server a group if no other member can take it.
func (r *round) evacuate() {
	for _, s := range r.servers {
		for _, g := range slices.Backward(s.leads) {
			if s.Draining && r.movable(g) && r.withinBudget(catalog.Handover, maxHandovers) {
				g.weight = max(g.rate, evenGap*r.level)
				r.handOver(g, s, slices.MinFunc(r.weighed, byWeight))
			}
		}
	}
}

// offload moves eligible groups to the lightest server, from the heaviest that has one
// to give, for as long as the two are uneven. It reports whether it moved any.
func (r *round) offload(eligible func(*group) bool, uneven func(from, to *server) bool) (moved bool) {
	for givers := slices.Clone(r.donors); len(givers) > 0 && r.withinBudget(catalog.Handover, maxHandovers); {
		from, to := slices.MaxFunc(givers, byWeight), slices.MinFunc(r.weighed, byWeight)
		if !uneven(from, to) {
			break
		}
		if g := r.bestHandover(from, to, eligible); g != nil {
			r.handOver(g, from, to)
			moved = true
		} else {
			i := slices.Index(givers, from)
			givers = slices.Delete(givers, i, i+1)
		}
	}
	return moved
}

func byWeight(a, b *server) int { return cmp.Compare(a.weight, b.weight) }

// bestHandover returns the group that does most to close the gap between two servers, or nil.
// One that the taker stands by for counts double, since its members need not change.
func (r *round) bestHandover(from, to *server, eligible func(*group) bool) (best *group) {
	var most float64
	for _, g := range from.leads {
		if g.weight > maxGapShare*(from.weight-to.weight) || !eligible(g) || !r.movable(g) {
			continue
		}
		worth := g.weight
		if slices.Contains(g.members[:], to) {
			worth *= 2
		}
		if worth > most {
			best, most = g, worth
		}
	}
	return best
}

func (r *round) handOver(g *group, from, to *server) {
	r.start(g, catalog.Operation{Kind: catalog.Handover, Server: to.Address})
	i := slices.Index(from.leads, g)
	from.leads, from.weight = slices.Delete(from.leads, i, i+1), from.weight-g.weight
	to.leads, to.weight = append(to.leads, g), to.weight+g.weight
}
