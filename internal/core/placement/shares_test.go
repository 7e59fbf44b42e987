package placement

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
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
	clear(s.limits)
	s.pass(180)
	s.wantPrimaries("s1", 17, 23)
}

// The groups' rates were still rising when it was relieved, so it is left with all that it can carry.
func TestRelievedServerKeepsItsMarginWhenItsLoadRises(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 1100}
	s.pass(2)
	kept := s.Leads("s1")
	for tenant, group := range s.Owners.All() {
		if s.Groups[group].Primary == "s1" {
			s.rates[tenant] = 1080 / float64(20*kept)
		}
	}
	s.pass(20)
	s.wantPrimaries("s1", 1, kept-1)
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
	s.limits = map[ids.Address]float64{}
	var given []int
	for range 4 {
		s.start("new", "z1")
		for s.Leads("new") == 0 {
			s.pass(1)
		}
		s.healthOf("new").Queue, s.healthOf("new").Busy = 100*time.Millisecond, true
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

func TestQueueThatIsBriefOrThatAZoneSharesMovesNothing(t *testing.T) {
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{}
	s.wantStill(1, "all are well")
	// One stall, of any length. The server's reports of it are a tenth of a second apart here, and end with its backlog.
	s.script = map[ids.Address][]msg.Symptoms{"s1": {
		{Stalled: 75 * time.Millisecond, Queue: time.Second},
		{Stalled: 65 * time.Millisecond, Queue: 600 * time.Millisecond, Rate: 6000},
		{Stalled: 55 * time.Millisecond, Queue: 300 * time.Millisecond, Rate: 6000},
		{Stalled: 45 * time.Millisecond, Queue: 100 * time.Millisecond, Rate: 6000},
	}}
	s.wantStill(2, "one server has only stalled")
	s.wantStill(5, "the stall is over")
	s.detours = map[ids.Address]time.Duration{"s1": 100 * time.Millisecond, "s4": 100 * time.Millisecond, "s7": 100 * time.Millisecond}
	s.wantStill(30, "a zone's path to the store has become longer")
}

func TestServerThatFailedUnderItsLoadDoesNotGetItBackInAnOverloadedFleet(t *testing.T) {
	for name, borne := range map[string]stamp.Timestamp{"at once": stamp.Second / 10, "after it was relieved": 2 * stamp.Second} {
		t.Run(name, func(t *testing.T) {
			s := evenlyBusy(t)
			s.limits = map[ids.Address]float64{}
			for server := range s.Servers {
				s.limits[server] = 2050
			}
			s.limits["s1"] = 1200
			s.judgeFor(borne)
			s.kill("s1")
			s.start("s1", "z1")
			for range 30 {
				s.pass(1)
				s.wantPrimaries("s1", 0, 14)
			}
		})
	}
}
