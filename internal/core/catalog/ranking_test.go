package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
)

// Members of two builds must choose the same successors.
func TestRankingChoosesAsAPassOverAllServersDoes(t *testing.T) {
	for seed := range uint64(50) {
		random, s := rand.New(rand.NewPCG(seed, 0)), formed(t, make([]string, 30)...)
		s.do(Operation{Kind: Init, Initial: Initial{Groups: 600, Tenants: 600}})
		s.change.fullAt = 20 + random.IntN(20)
		for _, server := range s.ServersWhere(nil) {
			server.Draining = random.IntN(8) == 0
			switch random.IntN(6) {
			case 0:
				server.State = view.Dismissed
			case 1:
				s.change.degraded = append(s.change.degraded, server.Incarnation)
			case 2, 3:
				server.Flaps, server.Since = 1, s.Time-stamp.Timestamp(random.IntN(3))*stamp.Second
			}
		}
		ranked, plain := s.newElection(s.anyServer()), s.newElection(s.anyServer())
		ranked.rankOthers()
		for _, g := range s.GroupsWhere(nil) {
			g.Primary = ""
			got, want := ranked.choose(g), plain.choose(g)
			if got.Address != want.Address {
				t.Fatalf("under seed %d, group %d goes to %s; want %s", seed, g.ID, got.Address, want.Address)
			}
			for _, successor := range []*candidate{got, want} {
				successor.leads++
				successor.inherited++
			}
			ranked.ranking.fix(got)
		}
	}
}

func BenchmarkAdoptionByAThousandServers(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s := formed(b, "")
		s.apply = s.Apply
		s.do(Operation{Kind: Init, Initial: Initial{Groups: 20_000, Tenants: 20_000}})
		s.kill("s1")
		for i := range 1000 {
			s.register(ids.Address(fmt.Sprint("new", i)), "")
		}
		b.StartTimer()
		s.commit(Command{Adopt: &struct{}{}})
		if s.Absentees() != 0 || s.Leads("new0") == 0 {
			b.Fatal("the groups were not adopted")
		}
	}
}
