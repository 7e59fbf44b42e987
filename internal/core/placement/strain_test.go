package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// weakenInTurn lets seconds pass, in each of which a server in thirty has a queue for 0.7 s, and reads 40 to 80% of the
// usual 2,000 requests a second. It returns the number of operations.
func (s *fixture) weakenInTurn(seconds int) (ops int) {
	s.limits, s.script = map[ids.Address]float64{}, map[ids.Address][]msg.Symptoms{}
	for range seconds {
		for _, server := range s.ServersWhere(nil) {
			if s.rand.IntN(30) == 0 {
				s.script[server.Address] = slices.Repeat([]msg.Symptoms{{Queue: 100 * time.Millisecond, Rate: 800 + s.rand.Uint64N(800)}}, 7)
			}
		}
		ops += s.pass(1)
	}
	return ops
}

// stolenFleet has been through a minute of weakenInTurn.
func stolenFleet(t *testing.T, servers int) *fixture {
	s := begin(t, servers, 3, uint64(33*servers), uint64(66*servers))
	for tenant := range ids.TenantID(66 * servers) {
		s.rates[tenant+1] = 2000.0 / 66 * s.rand.ExpFloat64()
	}
	s.noise = 0.1
	s.weakenInTurn(60)
	return s
}

func TestTroubleThatKeepsMovingAboutTheFleetCausesFewMoves(t *testing.T) {
	for _, servers := range []int{12, 60, 120} {
		t.Run(fmt.Sprint(servers), func(t *testing.T) {
			if ops := stolenFleet(t, servers).weakenInTurn(60); ops >= 5*60 {
				t.Errorf("%d operations in the second minute", ops)
			}
		})
	}
}

func TestFleetThatHasSpentItsAllowanceStillRelievesAStarvedServerAndFillsANewOne(t *testing.T) {
	s := stolenFleet(t, 60)
	load := func(server ids.Address) (rate float64) {
		for tenant, r := range s.rates {
			if s.GroupOf(tenant).Primary == server {
				rate += r
			}
		}
		return rate
	}
	starved := s.ServersWhere(func(server *view.Server) bool { return load(server.Address) > 1900 })[0].Address
	s.limits[starved] = 400
	s.start("new", "z1")
	s.pass(1)
	if load(starved) > 400 || load("new") < 800 {
		t.Errorf("the starved server has %.0f requests a second, and the new one %.0f", load(starved), load("new"))
	}
}

func TestZoneThatReturnsToAStolenFleetTakesItsLoadAtOnce(t *testing.T) {
	s := stolenFleet(t, 60)
	zone := s.ServersWhere(func(server *view.Server) bool { return server.Zone == "z1" })
	for _, server := range zone {
		s.kill(server.Address)
	}
	s.weakenInTurn(15)
	for _, server := range zone {
		s.start(server.Address, "z1")
	}
	s.weakenInTurn(8)
	if skew := s.skew(); skew > 1.4 { // A seventh of the fleet's room is withheld, from servers that have lately fallen short.
		t.Errorf("a server has %.2f times the mean load", skew)
	}
}

// overloaded gives every server but s1 a queue, for as long as s1 carries under half of its share.
func (s *fixture) overloaded() {
	s.limits = map[ids.Address]float64{}
	for server := range s.Servers {
		s.limits[server] = 2050
	}
}

func TestServerThatReadNothingWhenItFailedHelpsAnOverloadedFleetOnceItIsWell(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 0}
	s.judgeFor(stamp.Second / 10)
	s.kill("s1")
	s.start("s1", "z1")
	s.overloaded()
	s.pass(8)
	s.wantPrimaries("s1", 7, 20)
}

func TestServerThatHasOftenFailedHelpsAnOverloadedFleet(t *testing.T) {
	s := evenlyBusy(t)
	for s.Servers["s1"].Flaps < view.MaxFlaps {
		s.now += s.Servers["s1"].Probation()
		s.kill("s1")
		s.start("s1", "z1")
	}
	s.pass(15)
	s.wantPrimaries("s1", 0, 0)
	s.overloaded()
	s.pass(2)
	s.wantPrimaries("s1", 15, 23)
}

func TestServerThatWasKeptIdleAfterItsTroubleIsLoadedBySteps(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 0}
	s.pass(2)
	s.overloaded()
	s.unheard["s1"] = true
	s.pass(12)
	s.wantPrimaries("s1", 0, 1)
	s.unheard["s1"] = false
	s.pass(1)
	s.wantPrimaries("s1", 2, 8)
	s.pass(8)
	s.wantPrimaries("s1", 15, 23)
}

func TestShareRisesThoughNoiseGivesEveryServerAQueue(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 300}
	s.pass(2)
	s.wantPrimaries("s1", 0, 4)
	s.overloaded()
	s.detours = map[ids.Address]time.Duration{}
	for server := range s.Servers {
		s.detours[server] = 30 * time.Millisecond
	}
	s.pass(12)
	s.wantPrimaries("s1", 15, 23)
}
