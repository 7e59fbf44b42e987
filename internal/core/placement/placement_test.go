package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestFreshClusterIsLeftAlone(t *testing.T) {
	for _, size := range [][4]int{{1, 1, 4, 8}, {2, 1, 4, 8}, {3, 1, 4, 8}, {6, 3, 12, 24}, {4, 3, 100, 2000}, {7, 3, 100, 2000}} {
		s := begin(t, size[0], size[1], uint64(size[2]), uint64(size[3]))
		s.wantStill(700, fmt.Sprint("servers, zones, groups and tenants ", size, " are even and idle"))
	}
}

func TestGoneServerIsReplacedButARestartKeepsItsPlace(t *testing.T) {
	s := begin(t, 6, 3, 60, 1200)
	s.kill("s1")
	s.wantStill(9, "s1 may only be restarting")
	s.pass(1)
	s.wantWhole(3)
}

func TestLostZoneIsDoneWithoutAndThenUsedAgain(t *testing.T) {
	s := begin(t, 6, 3, 60, 1200)
	s.kill("s3")
	s.kill("s6")
	s.pass(60)
	s.wantWhole(2)
	s.start("s3", "z3")
	s.pass(60)
	s.wantWhole(3)
	s.wantStill(60, "the lone server of a zone has to be in every group")
}

func TestGroupsGrowToThreeMembersAsServersCome(t *testing.T) {
	s := begin(t, 1, 1, 6, 120)
	s.start("s2", "z1")
	s.start("s3", "z1")
	s.pass(25)
	s.wantWhole(1)
	s.wantPrimaries("s1", 2, 2)
}

func TestDeadMemberStaysWhileNothingCanReplaceIt(t *testing.T) {
	s := begin(t, 3, 1, 6, 120)
	s.kill("s1")
	s.wantStill(60, "there is no fourth server")
}

func TestDrainedServerIsEmptiedAndGivenNothing(t *testing.T) {
	s := begin(t, 4, 1, 40, 800)
	s.do(catalog.Operation{Kind: catalog.Drain, Server: "s1"})
	s.do(catalog.Operation{Kind: catalog.Handover, Groups: []ids.GroupID{1}, Server: "s1"})
	s.pass(60)
	s.wantWhole(1)
}

func TestNewServerGetsItsShareSoonAfterInit(t *testing.T) {
	s := begin(t, 5, 1, 120, 2400)
	s.start("s6", "z1")
	s.pass(23)
	s.wantPrimaries("s6", 20, 20)
	if got := s.memberships("s6"); got < 40 || got > 66 {
		t.Errorf("s6 is in %d groups; want two thirds of its share of 60, or more", got)
	}
	s.wantStill(60, "all is even")
}

func TestServerThatIsNotReadyIsGivenNothing(t *testing.T) {
	s := begin(t, 3, 1, 30, 600)
	s.start("s4", "z1")
	s.unheard["s4"] = true
	s.kill("s1")
	s.pass(60)
	s.round(eager)
	if got := s.memberships("s4"); got != 0 {
		t.Errorf("s4 was put in %d groups", got)
	}
}

// flap makes a server fail several times, each just after the probation for the failure before has ended.
func (s *fixture) flap(address ids.Address, times int) {
	for range times {
		for !s.Servers[address].Steady(s.now) {
			s.now += stamp.Second
		}
		s.kill(address)
		s.start(address, "z1")
	}
}

func TestFlappingServerWaitsLongerEachTime(t *testing.T) {
	for failures, seconds := range map[int]int{2: 2, 3: 9, 4: 39, 5: 159} {
		s := begin(t, 3, 1, 30, 600)
		s.pass(30)
		s.flap("s1", failures)
		s.wantStill(seconds, fmt.Sprintf("s1 has failed %d times", failures))
		s.pass(2)
		s.wantPrimaries("s1", 10, 10)
	}
}

func TestServerThatFailsOnlyNowAndThenGetsItsShareBackAtOnce(t *testing.T) {
	s := begin(t, 3, 1, 30, 600)
	for range 5 {
		s.pass(35)
		s.flap("s1", 1)
		s.pass(1)
		s.wantPrimaries("s1", 10, 10)
	}
}

func TestFailuresDuringAProbationDoNotLengthenIt(t *testing.T) {
	s := begin(t, 3, 1, 30, 600)
	s.pass(30)
	for range 10 {
		s.kill("s1")
		s.start("s1", "z1")
	}
	s.pass(1)
	s.wantPrimaries("s1", 10, 10)
}

func TestOperatorsChoiceStandsForAWhileAndAPinForGood(t *testing.T) {
	s := begin(t, 4, 1, 8, 160)
	s.pass(60)
	s.do(catalog.Operation{Kind: catalog.Handover, Groups: []ids.GroupID{2, 6, 3, 7, 4, 8}, Server: "s1"})
	s.do(catalog.Operation{Kind: catalog.Pin, Groups: []ids.GroupID{1, 2, 3, 5}})
	s.wantStill(19, "an operator has just placed these groups")
	s.kill(s.Groups[1].Members[1])
	s.pass(60)
	s.round(eager)
	s.wantPrimaries("s1", 4, 4)
	for _, op := range s.done {
		if s.Groups[op.Groups[0]].Pinned {
			t.Errorf("the planner changed a pinned group: %+v", op)
		}
	}
}

func TestRebalanceWaitsForNothing(t *testing.T) {
	s := begin(t, 4, 1, 40, 80)
	s.kill("s1")
	s.start("s5", "z1")
	for s.round(eager) > 0 {
	}
	s.wantWhole(1)
	s.wantPrimaries("s5", 10, 10)
	if again := s.round(eager); again != 0 || len(s.Groups) != 40 {
		t.Errorf("repeating it took %d operations, and %d of 40 groups are left", again, len(s.Groups))
	}
}

func TestRebalanceDoesNotTakeOneBurstForTheLoad(t *testing.T) {
	s := begin(t, 3, 1, 12, 240)
	s.rates[1], s.rates[2] = 500, 500
	s.report()
	if ops := s.round(eager); ops != 0 {
		t.Errorf("after one report it started %+v", s.done)
	}
}

func TestTwoBusyGroupsArePartedThoughNoServerHasRoom(t *testing.T) {
	s := begin(t, 4, 1, 80, 80)
	for tenant := range ids.TenantID(80) {
		if tenant%4 != 0 {
			s.rates[tenant+1] = 500
		}
	}
	s.rates[1], s.rates[5] = 8000, 8000
	s.pass(30)
	if s.Groups[1].Primary == s.Groups[5].Primary || s.skew() > 1.1 {
		t.Errorf("groups 1 and 5 are on %s and %s, and the skew is %.2f", s.Groups[1].Primary, s.Groups[5].Primary, s.skew())
	}
}

func TestBusyTenantIsSplitAwayAndNeverMergedBack(t *testing.T) {
	s := begin(t, 3, 1, 60, 120)
	s.rates[7] = 5000
	s.pass(30)
	if len(s.Groups) != 61 || len(s.Tenants(s.Owners.Of(7))) != 1 {
		t.Fatalf("there are %d groups, and tenant 7 is among %v", len(s.Groups), s.Tenants(s.Owners.Of(7)))
	}
	clear(s.rates)
	s.wantStill(5, "one quiet moment proves nothing")
	s.pass(700)
	if len(s.Groups) != 3*minGroupsPerServer || len(s.Tenants(s.Owners.Of(7))) != 1 {
		t.Fatalf("there are %d groups, and tenant 7 is among %v", len(s.Groups), s.Tenants(s.Owners.Of(7)))
	}
}

// A tenant that has just become busy has a higher average than its whole group, whose average goes back further.
func TestTheReasonForASplitGivesTheTenantsOwnRate(t *testing.T) {
	s := begin(t, 3, 1, 60, 120)
	s.pass(30)
	s.rates[67] = 5000
	s.pass(30)
	var rate, busy int
	for _, op := range s.done {
		fmt.Sscanf(op.Reason, "the tenant had %d requests a second, and a tenant is busy from %d", &rate, &busy)
	}
	if rate < 4000 || busy == 0 || busy > rate {
		t.Errorf("the reason gives a rate of %d and a threshold of %d; want about 5000, and less", rate, busy)
	}
}

func TestSmallGroupsMergeUpToTheSize(t *testing.T) {
	s := begin(t, 3, 1, 300, 900)
	s.config = Config{GroupSize: 12, MergeAfter: time.Minute}
	s.wantStill(59, "an operator has just made these groups")
	s.pass(120)
	s.wantStill(60, "no two small groups are left")
	for id := range s.Groups {
		if size := len(s.Tenants(id)); size < 6 || size > 12 {
			t.Errorf("group %d has %d tenants; want 6 to 12", id, size)
		}
	}
}

func TestNoisyLoadIsEvenedOutAndThenLeftAlone(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			draw := rand.New(rand.NewPCG(seed, 0))
			servers := 4 + draw.IntN(17)
			groups := uint64(servers * (10 + draw.IntN(25)))
			s := begin(t, servers, 1+draw.IntN(3), groups, 20*groups)
			s.rand, s.noise = draw, 0.1*draw.Float64()
			for range 2 { // The second time, other tenants are the busy ones.
				s.zipf(float64(servers * (1000 + draw.IntN(50_000))))
				s.pass(90)
				s.wantSettled(200)
				if s.skew() > 1.25 {
					t.Errorf("the busiest server has %.2f times the mean", s.skew())
				}
			}
		})
	}
}

// wantSettled allows one late episode, a split and its sequel: noise will in time
// carry over a threshold whatever lies just below it. But nothing may move twice.
func (s *fixture) wantSettled(seconds int) {
	s.t.Helper()
	const episode = 30 // Seconds: a split's new group is measured and rested before it moves.
	var busy []int
	before := len(s.done)
	for second := range seconds {
		if s.pass(1) > 0 {
			busy = append(busy, second)
		}
	}
	moved := map[ids.GroupID]bool{}
	for _, op := range s.done[before:] {
		if op.Kind == catalog.Handover && moved[op.Groups[0]] {
			s.t.Errorf("group %d was handed over twice under the same load", op.Groups[0])
		}
		moved[op.Groups[0]] = moved[op.Groups[0]] || op.Kind == catalog.Handover
	}
	if len(busy) > 3 || len(busy) > 0 && busy[len(busy)-1]-busy[0] > episode {
		s.t.Errorf("rounds %v of %d did something, though the load had not changed", busy, seconds)
	}
}

func TestSameEventsGiveTheSamePlans(t *testing.T) {
	tell := func() []catalog.Operation {
		s := begin(t, 9, 3, 200, 2000)
		s.zipf(100_000)
		s.kill("s2")
		s.start("s10", "z1")
		s.pass(60)
		return s.done
	}
	if first, second := tell(), tell(); len(first) == 0 || !reflect.DeepEqual(first, second) {
		t.Errorf("one run took %d operations and the other %d, and they differ", len(first), len(second))
	}
}

func TestRoundIsLimited(t *testing.T) {
	s := begin(t, 3, 1, 900, 18_000)
	s.pass(30)
	s.start("s4", "z1")
	for range 20 {
		before := len(s.done)
		s.pass(1)
		handovers := slices.DeleteFunc(slices.Clone(s.done[before:]), func(op catalog.Operation) bool { return op.Kind != catalog.Handover })
		if len(handovers) > maxTransfers || len(s.done)-before > maxTransfers+maxAssigns {
			t.Fatalf("one round took %d operations, %d of them handovers", len(s.done)-before, len(handovers))
		}
	}
	s.wantPrimaries("s4", 192, 225) // Within the tolerance of its share.
}

// BenchmarkRound is how long a round holds up the store's leader, at ten times the peak's size.
func BenchmarkRound(b *testing.B) {
	s := begin(b, 600, 3, 20_000, 400_000)
	s.pass(minReports)
	s.now += cooldown
	run := func(name string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.plan(routine)
			}
		})
	}
	run("even")
	s.zipf(30e6)
	for range averagedReports {
		s.report()
	}
	run("skewed")
	s.kill("s1")
	s.now += goneAfter
	run("repairing")
}

func TestServerOnProbationIsRelievedThoughItIsGivenNothing(t *testing.T) {
	s := begin(t, 3, 1, 30, 600)
	s.pass(30)
	s.flap("s1", 5)
	s.do(catalog.Operation{Kind: catalog.Drain, Server: "s2"})
	s.do(catalog.Operation{Kind: catalog.Handover, Groups: s.ledBy("s3"), Server: "s1"})
	s.do(catalog.Operation{Kind: catalog.Undrain, Server: "s2"})
	s.pass(30)
	s.wantPrimaries("s1", 0, 11)
}

func (s *fixture) ledBy(address ids.Address) (ids []ids.GroupID) {
	for _, g := range s.GroupsWhere(func(g *view.Group) bool { return g.Primary == address }) {
		ids = append(ids, g.ID)
	}
	return ids
}
