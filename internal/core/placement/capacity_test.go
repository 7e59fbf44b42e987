package placement

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// evenlyBusy has nine servers, each with twenty groups and 2,000 requests a second.
func evenlyBusy(t *testing.T) *fixture {
	s := begin(t, 9, 3, 180, 3600)
	for tenant := range s.Owners.All() {
		s.rates[tenant] = 5
	}
	s.pass(30)
	return s
}

func TestServerWithAStandingQueueIsGivenLessThoughItNeverFails(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 1300}
	s.pass(10)
	s.wantPrimaries("s1", 8, 12)
	s.limits = nil
	s.pass(180)
	s.wantPrimaries("s1", 17, 23)
}

func TestQueueThatIsBriefOrThatAZoneSharesMovesNothing(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 0}
	s.wantStill(queueReports-1, "one server has only stalled")
	s.limits = nil
	s.wantStill(5, "the stall is over")
	s.limits = map[ids.Address]float64{"s1": 0, "s4": 0, "s7": 0}
	s.wantStill(30, "a zone's path to the store has become longer")
}

func TestOverloadedFleetUsesEveryServerInFull(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 0}
	s.pass(10)
	s.limits = map[ids.Address]float64{}
	for server := range s.Servers {
		s.limits[server] = 2050
	}
	s.pass(10)
	s.wantPrimaries("s1", 17, 23)
}

// Four servers of nine are too many to stand out by their queues, and their load is within the usual tolerance.
func TestServersWithQueuesGiveWayToServersWithNone(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 2150, "s2": 2150, "s3": 2150, "s4": 2150}
	for tenant, group := range s.Owners.All() {
		if _, limited := s.limits[s.Groups[group].Primary]; limited {
			s.rates[tenant] = 5.65
		}
	}
	s.pass(30)
	for server := range s.limits {
		s.wantPrimaries(server, 15, 19)
	}
}

// The groups' averages lag a rise in load by many seconds. A capacity that is set too low overloads the other servers.
func TestServerThatIsSwampedByARiseInLoadKeepsWhatItCanCarry(t *testing.T) {
	s := begin(t, 9, 3, 180, 3600)
	s.pass(30)
	s.limits = map[ids.Address]float64{"s1": 1800}
	for tenant := range s.Owners.All() {
		s.rates[tenant] = 5
	}
	s.pass(30)
	s.wantPrimaries("s1", 14, 18)
}

func TestServerThatFailsAsSoonAsItIsGivenItsShareIsThenGivenLess(t *testing.T) {
	s := evenlyBusy(t)
	var given []int
	for range 4 {
		s.start("new", "z1")
		for s.Leads("new") == 0 {
			s.pass(1)
		}
		given = append(given, s.Leads("new"))
		s.kill("new")
	}
	if given[3] > given[0]*9/10 {
		t.Errorf("it was given %v groups, and failed within a round each time", given)
	}
}

// The starved servers are each other's measure, so none stands out by its queue alone.
func TestSeveralStarvedServersAreGivenNoMoreThanTheyCanCarry(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 900, "s2": 900, "s3": 900}
	for range 30 {
		for server, limit := range s.limits {
			s.unheard[server] = float64(100*s.Leads(server)) > limit
		}
		s.pass(1)
	}
	for server := range s.limits {
		s.wantPrimaries(server, 4, 9)
	}
}

// The others have queues too, because they carry its load. To give that back would only make it fail again.
func TestServerThatFailedUnderItsLoadDoesNotGetItBackInAnOverloadedFleet(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{}
	for server := range s.Servers {
		s.limits[server] = 2050
	}
	s.limits["s1"] = 1200
	s.pass(2)
	s.kill("s1")
	s.start("s1", "z1")
	for range 30 {
		s.pass(1)
		s.wantPrimaries("s1", 0, 14)
	}
}
