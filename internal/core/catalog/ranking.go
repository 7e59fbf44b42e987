package catalog

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/ledgerline/tso/internal/core/view"
)

// ranking is a heap of the servers that may adopt any vacant group, with the best on top. It changes no choice. To weigh every server
// for every group would take seconds, if a thousand adopt the groups that are left after a restart.
type ranking struct {
	*election
	servers  []*candidate
	draining []*candidate // Their ranks depend on the group's members, so they stay out of the heap.
}

func (e *election) rankOthers() {
	r := &ranking{election: e}
	for i, s := range e.others {
		if s.Draining {
			r.draining = append(r.draining, s)
		} else {
			s.order, s.place = i, len(r.servers)
			r.servers = append(r.servers, s)
		}
	}
	heap.Init(r)
	e.ranking = r
}

// appendOthers appends those of the other candidates that could be chosen for g.
func (e *election) appendOthers(found []*candidate, g *view.Group) []*candidate {
	r := e.ranking
	if r == nil || g.Primary != "" {
		return append(found, e.others...)
	}
	return append(append(found, r.servers[:min(len(r.servers), 1)]...), r.draining...)
}

// fix takes in that a candidate's counts have changed.
func (r *ranking) fix(s *candidate) {
	if s.place < len(r.servers) && r.servers[s.place] == s {
		heap.Fix(r, s.place)
	}
}

func (r *ranking) Len() int { return len(r.servers) }

func (r *ranking) Less(i, j int) bool {
	a, b := r.servers[i], r.servers[j]
	rankA, rankB := a.rank(false, r.beyondFull(a)), b.rank(false, r.beyondFull(b))
	return cmp.Or(slices.Compare(rankA[:], rankB[:]), a.order-b.order) < 0
}

func (r *ranking) Swap(i, j int) {
	r.servers[i], r.servers[j] = r.servers[j], r.servers[i]
	r.servers[i].place, r.servers[j].place = i, j
}

func (*ranking) Push(any) { panic("a ranking does not grow") }
func (*ranking) Pop() any { panic("a ranking does not shrink") }
