package batch

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
)

type call struct {
	began int // The step in which it did.
	count uint32
	start Place
}

type request struct {
	built int
	calls Span
	count uint32
}

// Calls begin and are cancelled, and requests are built from any place and answered in any order.
func TestCallGetsOnlyUnusedValuesOfARequestThatWasBuiltAfterItBegan(t *testing.T) {
	for seed := range uint64(200) {
		var list List[call]
		var requests []request
		random, waiting := rand.New(rand.NewPCG(seed, 0)), map[*call]bool{}
		answer := func(r request) {
			const first = 1000
			unused := stamp.Timestamp(first)
			list.Finish(r.calls, first, func(c *call, got stamp.Timestamp) {
				end := got + stamp.Timestamp(c.count)
				if !waiting[c] || c.began > r.built || got < unused || end > first+stamp.Timestamp(r.count) {
					t.Fatalf("seed %d: call %+v got %d from request %+v", seed, c, got, r)
				}
				unused = end
				delete(waiting, c)
			})
		}
		build := func(step int, from Place) request {
			calls := list.Next(from)
			r := request{step, calls, list.Wanted(calls)}
			if r.count > stamp.MaxCount {
				t.Fatalf("seed %d: request %+v is too large", seed, r)
			}
			return r
		}
		var calls []*call
		for step := range 500 {
			switch action := random.IntN(6); {
			case action < 3:
				c := &call{began: step, count: []uint32{1, 1, 7, stamp.MaxCount - 1, stamp.MaxCount}[random.IntN(5)]}
				c.start, waiting[c], calls = list.Push(c, c.count), true, append(calls, c)
			case action == 3 && len(calls) > 0:
				if c := calls[random.IntN(len(calls))]; waiting[c] {
					list.Remove(c.start)
					delete(waiting, c)
				}
			case action == 4:
				requests = append(requests, build(step, Place(random.Uint64N(uint64(list.End())+1))))
			case len(requests) > 0:
				answer(requests[random.IntN(len(requests))])
			}
		}
		if listed := len(maps.Collect(list.Waiting(All()))); listed != len(waiting) || list.Len() != listed {
			t.Fatalf("seed %d: %d calls wait, but the list yields %d and counts %d", seed, len(waiting), listed, list.Len())
		}
		for range len(waiting) {
			answer(build(500, 0))
		}
		if len(waiting) > 0 || !list.Empty() {
			t.Fatalf("seed %d: %d calls are never asked for", seed, len(waiting))
		}
	}
}
