package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

var shapes = flag.Uint64("shapes", 16, "how many random clusters to try")

// `tso rebalance` repeats eager rounds until one is empty, so they must come to an end, and none may be refused.
func TestRebalanceEndsInAnyCluster(t *testing.T) {
	for seed := range *shapes {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 3))
			groups, zones := 1+r.Uint64N(60), 1+r.IntN(4)
			s := begin(t, 1+r.IntN(8), zones, groups, r.Uint64N(groups*12))
			s.noise = 0.1
			try := func(op catalog.Operation) {
				if _, err := s.Plan(op, ""); err == nil {
					s.do(op)
				}
			}
			for range 40 {
				address := ids.Address(fmt.Sprint("s", 1+r.IntN(12)))
				all := s.GroupsWhere(nil)
				group := []ids.GroupID{all[r.IntN(len(all))].ID}
				switch server := s.Servers[address]; r.IntN(12) {
				case 0, 1, 2:
					s.start(address, fmt.Sprint("z", 1+r.IntN(zones+1)))
				case 3:
					if server != nil {
						s.kill(address)
						s.commit(catalog.Command{Adopt: &struct{}{}})
					}
				case 4:
					try(catalog.Operation{Kind: catalog.Drain, Server: address})
				case 5:
					try(catalog.Operation{Kind: catalog.Pin, Groups: group})
				case 6:
					try(catalog.Operation{Kind: catalog.Handover, Groups: group, Server: address})
				case 7:
					try(catalog.Operation{Kind: catalog.RemoveServer, Server: address})
				case 8:
					s.zipf(float64(r.IntN(300_000)))
					s.pass(r.IntN(10))
				case 9:
					s.now += stamp.Timestamp(r.IntN(4000)) * stamp.Second
					s.pass(r.IntN(6))
				case 10:
					s.unheard[address] = !s.unheard[address]
				case 11:
					for rounds := 0; s.round(eager) > 0; rounds++ {
						if rounds == 200 {
							t.Fatalf("after 200 rounds it still plans %+v", s.done[len(s.done)-4:])
						}
					}
				}
				if err := s.Verify(); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
