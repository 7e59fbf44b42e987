package catalog

import (
	"cmp"
	"container/heap"
	"iter"

	"github.com/ledgerline/tso/internal/base/ids"
)

// sized is a group, and its number of tenants.
type sized struct {
	size int
	id   ids.GroupID
}

func (a sized) compare(b sized) int {
	return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.id, b.id))
}

// sizeHeap is a binary heap of every group, so that a creation finds the smallest without a pass over them all.
type sizeHeap struct {
	groups []sized
	places map[ids.GroupID]int
}

func (h *sizeHeap) set(id ids.GroupID, size int) {
	at, found := h.places[id]
	if !found {
		heap.Push(h, sized{size, id})
		return
	}
	h.groups[at].size = size
	heap.Fix(h, at)
}

func (h *sizeHeap) remove(id ids.GroupID) { heap.Remove(h, h.places[id]) }

// ascending yields the groups by size and then by ID. It reads only those that it yields, and their children.
func (h *sizeHeap) ascending() iter.Seq[sized] {
	return func(yield func(sized) bool) {
		var frontier sizeHeap
		reach := func(from, upTo int) {
			for at := from; at < min(upTo, len(h.groups)); at++ {
				heap.Push(&frontier, h.groups[at])
			}
		}
		for reach(0, 1); frontier.Len() > 0; {
			next := heap.Pop(&frontier).(sized)
			if !yield(next) {
				return
			}
			reach(2*h.places[next.id]+1, 2*h.places[next.id]+3)
		}
	}
}

// These methods implement heap.Interface.

func (h *sizeHeap) Len() int           { return len(h.groups) }
func (h *sizeHeap) Less(i, j int) bool { return h.groups[i].compare(h.groups[j]) < 0 }

func (h *sizeHeap) Swap(i, j int) {
	h.groups[i], h.groups[j] = h.groups[j], h.groups[i]
	h.places[h.groups[i].id], h.places[h.groups[j].id] = i, j
}

func (h *sizeHeap) Push(g any) {
	if h.places == nil {
		h.places = map[ids.GroupID]int{}
	}
	h.places[g.(sized).id], h.groups = len(h.groups), append(h.groups, g.(sized))
}

func (h *sizeHeap) Pop() any {
	last := h.groups[len(h.groups)-1]
	h.groups = h.groups[:len(h.groups)-1]
	delete(h.places, last.id)
	return last
}
