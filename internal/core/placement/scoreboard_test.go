package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// The scoreboard has no gain to measure, and is off because it asserts nothing. Turn it on before and after a change to
// the balancer. See journal/decisions/smaller.md.
var scoreSeeds = flag.Int("score.seeds", 0, "run TestScoreboard with this many seeds")

// TestScoreboard prints the figures by which to judge a change to the balancer. It asserts nothing.
//
// Each event is followed by five minutes of noisy reports. Skew is the busiest server's load over the mean, 30 s and
// 300 s after the event. Late handovers are those after the first 90 s. Scatter is the largest share of one server's
// groups that would fail over to one successor.
func TestScoreboard(t *testing.T) {
	if *scoreSeeds == 0 {
		t.Skip("run it with -score.seeds 4")
	}
	for _, servers := range []int{9, 60} {
		name := func(i int) ids.Address { return ids.Address(fmt.Sprint("s", i+1)) }
		zone := func(i int) string { return fmt.Sprint("z", i%3+1) }
		events := []struct {
			name string
			do   func(*fixture)
		}{
			{"grows from 3 servers", func(s *fixture) {
				for i := 3; i < servers; i++ {
					s.start(name(i), zone(i))
				}
			}},
			{"other tenants are busy", func(s *fixture) { s.zipf(50_000 * float64(servers)) }},
			{"a server is away", func(s *fixture) { s.kill("s1"); s.pass(30); s.start("s1", "z1") }},
			{"a zone is away", func(s *fixture) {
				for i := 0; i < servers; i += 3 {
					s.kill(name(i))
				}
				s.pass(30)
				for i := 0; i < servers; i += 3 {
					s.start(name(i), "z1")
				}
			}},
			{"a rolling restart", func(s *fixture) {
				for i := range servers {
					s.do(catalog.Operation{Kind: catalog.Drain, Server: name(i)})
					s.pass(2)
					s.kill(name(i))
					s.start(name(i), zone(i))
					s.pass(2)
				}
			}},
		}
		sums := make([][7]float64, len(events))
		for seed := range uint64(*scoreSeeds) {
			s := begin(t, 3, 3, uint64(servers*33), uint64(servers*660))
			s.rand, s.noise = rand.New(rand.NewPCG(seed, 0)), 0.1
			s.zipf(50_000 * float64(servers))
			for i, e := range events {
				s.done = nil
				e.do(s)
				s.pass(30)
				early := s.skew()
				s.pass(60)
				settled := s.count(catalog.Handover)
				s.pass(210)
				for j, figure := range []float64{early, s.skew(), settled, s.count(catalog.Handover) - settled, s.count(catalog.Assign), s.count(catalog.Split), s.scatter()} {
					sums[i][j] += figure / float64(*scoreSeeds)
				}
			}
		}
		for i, f := range sums {
			fmt.Printf("%2d servers, %-23s skew %.2f, then %.2f; handovers %5.0f, late %4.1f; new standbys %5.0f; splits %3.1f; scatter %.2f\n",
				servers, events[i].name+":", f[0], f[1], f[2], f[3], f[4], f[5], f[6])
		}
	}
}

func (s *fixture) count(kind catalog.Kind) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(s.done), func(op catalog.Operation) bool { return op.Kind != kind })))
}

// scatter kills each of the first nine servers in a copy of the catalog, and returns the mean.
func (s *fixture) scatter() (mean float64) {
	for _, dead := range s.ServersWhere(nil)[:9] {
		after := *s
		after.Catalog, _ = catalog.Load(s.Snapshot())
		after.kill(dead.Address)
		most := 0
		for address := range s.Servers {
			most = max(most, after.Leads(address)-s.Leads(address))
		}
		mean += float64(most) / float64(max(s.Leads(dead.Address), 1)) / 9
	}
	return mean
}
