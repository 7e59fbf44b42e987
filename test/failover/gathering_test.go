package failover

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Members take themselves to have three cores, and so the lanes that a gatherer needs.
func TestLargeFleetsRoundsAreGatheredByAnotherMemberOnceTheirGathererDies(t *testing.T) {
	rig.LongTest(t)
	config := cluster.Config{Binary: rig.WithoutRaceDetector(t), Servers: lease.GatherFrom, Lease: rig.LongLease}
	config.Prepare = func(p *cluster.Process) {
		if p.DataDir != "" {
			p.Env = append(p.Env, "GOMAXPROCS=3")
		}
	}
	r := rig.Start(t, rig.Shape{Ahead: true, Config: config, Groups: lease.GatherFrom, Tenants: lease.GatherFrom})
	awaitGatherer := func(among []*cluster.Process) (gatherer *cluster.Process) {
		gathered := func(m *cluster.Process) float64 { return rig.Scrape(t, m)["tso_store_gathered_rounds_total"] }
		before := map[*cluster.Process]float64{}
		for _, m := range among {
			before[m] = gathered(m)
		}
		rig.Eventually(t, "a member gathers rounds", func() bool {
			for _, gatherer = range among {
				if gathered(gatherer) > before[gatherer] {
					return true
				}
			}
			return false
		})
		return gatherer
	}
	first, primary := awaitGatherer(r.Members()), r.Primary(1)
	r.PushGroupAhead(1)
	first.Kill()
	primary.Kill()
	r.ServesAll()
	awaitGatherer(rig.Without(r.Members(), first))
}
