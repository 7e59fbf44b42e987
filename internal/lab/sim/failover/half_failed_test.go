package failover

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In these scenarios a process works now and then, which does more harm than if it were dead.

// Every link is as slow as a working one may be, so every server misses most of its leases.
// See journal/bugs/short-lease-hides-a-lossy-primary.md.
func TestLossyPrimaryIsReplacedThoughTheLeaseIsTooShortForEveryServer(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(30*sim.Milli), func(s *sim.Setup) { s.Seed += seed })
			s.Disturb(s.Machines, s.Machines, sim.Noise{Loss: sim.TolerableLoss, Late: 1, Delay: sim.TolerableDelay})
			s.Run(2 * time.Second)
			bad := s.Primary(1)
			s.AddNoise(bad, sim.Noise{Loss: 0.45})
			s.Expect(s.Await(3*time.Second, func() bool { return s.Primary(1) != bad }), "it still leads the group")
			s.Served()
		})
	}
}

func TestLeaseThatIsTooShortForEveryServerCausesNoFailover(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(30*sim.Milli))
	s.Disturb(s.Machines, s.Machines, sim.Noise{Loss: sim.TolerableLoss, Late: 1, Delay: sim.TolerableDelay})
	s.Run(2 * time.Second)
	s.Undisturbed(20*time.Second, sim.RecoveryLimit)
}

// See journal/bugs/claim-waits-for-a-leaseless-primary.md.
func TestPrimaryThatCompletesNoRoundHoldsUpNoClaim(t *testing.T) {
	claimFromLeaselessPrimary(t, func(scene.Scenario) {})
}

func TestPrimaryThatCompletesNoRoundHoldsUpNoClaimThatIsQueuedBehindAMove(t *testing.T) {
	claimFromLeaselessPrimary(t, func(s scene.Scenario) { s.Begin(scene.Move(2, 4)) })
}

// claimFromLeaselessPrimary hides tenant 1's primary, which loses all grants once its group is sealed. The other servers lose
// some too, so that no comparison with them condemns the primary.
func claimFromLeaselessPrimary(t *testing.T, beforeClaim func(scene.Scenario)) {
	s := scene.NewScenario(t, scene.WithLease(time.Second))
	primary := s.Primary(1)
	grants := func(m *msg.Message) bool { return m != nil && m.Grant != nil }
	for i, m := range sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary }) {
		s.Disturb(s.Members[i:i+1], []*sim.Machine{m}, sim.Noise{Loss: 1, Only: grants})
		s.Disturb(s.Members, []*sim.Machine{m}, sim.Noise{Loss: 0.15, Only: grants})
	}
	s.Run(3 * time.Second)
	s.Expect(s.Primary(1) == primary, "the group has moved, so the scenario has missed its point")
	s.Cut([]*sim.Machine{primary}, slices.Concat(s.Clients, s.Servers))
	beforeClaim(s)
	s.Until("a transfer seals the group", func() bool { return len(s.Catalog().Transfers) > 0 })
	s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: grants})
	replaced := func() bool { return s.Primary(1) != nil && s.Primary(1) != primary }
	s.Expect(s.Await(3*time.Second, replaced), "the claim still waits for the primary")
	s.Served()
}

// The standby is up just long enough to answer a datagram, and never forwards. See journal/bugs/flapping-server-stops-dials.md.
func TestClientDialsItsPrimaryThoughAnotherServerKeepsFailingAndReturning(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Seed, s.Servers = s.Seed+seed, 3 })
			const tenant = ids.TenantID(1)
			client, primary, flapping := []*sim.Machine{s.NewClient()}, s.Primary(tenant), s.Standby(tenant)
			s.Get(client[0], tenant)
			s.At[s.Group(tenant).Members[2]].PowerOff()
			s.Cut([]*sim.Machine{flapping}, append([]*sim.Machine{primary}, s.Members...))
			mend := s.Cut(client, []*sim.Machine{primary})
			var flap func()
			flap = func() {
				heal := s.Cut(client, []*sim.Machine{flapping})
				s.After(1900*sim.Milli, heal)
				s.After(2500*sim.Milli, flap)
			}
			flap()
			call := client[0].Call(tenant, 1, sim.NoTimeout)
			s.Run(s.Between(4*time.Second, 9*time.Second))
			mend()
			s.DisturbBoth(client, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: sim.ClientDatagrams})
			s.Until("the call ends", func() bool { return call.Ended })
			s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		})
	}
}

// Only a member can say that a tenant is unknown. See journal/bugs/flapping-server-stops-dials.md.
func TestClientDialsAMemberThoughAServerKeepsFailingAndReturning(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Seed, s.Servers = s.Seed+seed, 3 })
			client, flapping := []*sim.Machine{s.NewClient()}, s.Primary(1)
			s.Get(client[0], 1)
			s.Follower().PowerOff()
			s.Cut(client, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != flapping }))
			s.DisturbBoth(client, s.Members, sim.Noise{Loss: 1, Only: sim.ClientDatagrams})
			var flap func()
			flap = func() {
				s.After(1900*sim.Milli, s.Cut(client, []*sim.Machine{flapping}))
				s.After(2500*sim.Milli, flap)
			}
			flap()
			s.Cut([]*sim.Machine{flapping}, s.Members)
			client[0].Call(1, 1, sim.NoTimeout)
			s.Run(s.Between(time.Second, 3*time.Second))
			call := client[0].Call(99, 1, sim.NoTimeout)
			s.Until("the call ends", func() bool { return call.Ended })
		})
	}
}

// See journal/bugs/short-lease-hides-a-lossy-primary.md.
func TestServerOutsideAGroupClaimsItThoughTheLeaseIsTooShortForEveryServer(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(30*sim.Milli))
	client := s.NewClient()
	for tenant := range s.Setup.Tenants {
		s.Get(client, ids.TenantID(1+tenant))
	}
	inGroup := func(m *sim.Machine) bool { return slices.Contains(s.Group(1).Members, m.Address) }
	hidden := sim.Where(s.Servers, inGroup)
	s.Disturb(s.Machines, s.Machines, sim.Noise{Loss: sim.TolerableLoss, Late: 1, Delay: sim.TolerableDelay})
	s.Follower().PowerOff()
	s.Run(2 * time.Second)
	s.Cut(hidden, slices.Concat(s.Clients, s.Servers))
	s.Get(client, 1)
}

// A change to a core can send a seed another way, so each cause has a scenario too. See journal/bugs/seeds-that-miss.md.
func TestSeedsThatMissedTheTenSecondsAreServedInTime(t *testing.T) {
	for _, seed := range []uint64{32373979279698, 32373979284935} {
		scene.MustPass(t, sim.Run(seed, sim.Size{}, nil))
	}
}

// The judge fails the run if the removed member exits.
func TestRemovedMemberRunsThoughItsOldPeersAreAnotherClusters(t *testing.T) {
	s := scene.NewScenario(t)
	removed, taken := s.Members[0], slices.Clone(s.Members[1:])
	scene.Each(taken, s.Replace)
	removed.Kill()
	s.Perform(scene.RemoveDead(removed))
	s.FormStrayCluster(taken)
	s.Run(3 * time.Second)
	removed.Start()
	s.Run(5 * time.Second)
	said := fmt.Sprint(removed.Member().Ready())
	s.Expect(strings.Contains(said, "check --peers and --data"), "it says: %s", said)
	s.Perform(scene.AddMember(removed))
}

// The primary holds a lease only while the restarting member runs, and that member does not count toward an exclusive round.
// See journal/bugs/restarting-member-hid-a-forgotten-primary.md.
func TestPrimaryThatNeedsAMemberWhichKeepsRestartingIsReplaced(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(0), func(s *sim.Setup) { s.Seed += seed })
			primary, followers := s.Primary(1), s.Followers()
			s.Cut([]*sim.Machine{primary}, followers[:1])
			var flap func()
			flap = func() {
				followers[1].Kill()
				s.After(50*sim.Milli, followers[1].Start)
				s.After(800*sim.Milli, flap)
			}
			flap()
			s.Run(100 * sim.Milli)
			s.Served()
		})
	}
}

// The deaf member's heartbeats repeat one echo. See journal/bugs/deaf-member-passed-for-a-far-one.md.
func TestDeafMemberDoesNotSlowARestart(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Seed, s.Members = s.Seed+seed, 6 })
			deaf, dead, restarted, away := s.Members[:1], s.Members[1], s.Members[2], s.Members[3]
			dead.PowerOff()
			restarted.Kill()
			heal := s.AddNoise(away, sim.Noise{Loss: 1})
			restarted.Start()
			s.Run(300 * sim.Milli)
			s.Disturb(s.Machines, deaf, sim.Noise{Loss: 1})
			s.Run(6 * time.Second)
			heal()
			began := s.Now()
			s.Served()
			s.Expect(s.Now()-began < 4*time.Second, "the restart took %v", s.Now()-began)
		})
	}
}

// A moment with a lease serves nobody. See journal/bugs/short-lease-hides-a-lossy-primary.md.
func TestPrimaryThatHoldsAShortLeaseOnlyForMomentsIsReplaced(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(30*sim.Milli), func(s *sim.Setup) { s.Seed += seed })
			s.Disturb(s.Machines, s.Machines, sim.Noise{Loss: sim.TolerableLoss, Late: 1, Delay: sim.TolerableDelay})
			s.Run(2 * time.Second)
			bad := s.Primary(1)
			s.AddNoise(bad, sim.Noise{Loss: 0.35})
			s.Expect(s.Await(4*time.Second, func() bool { return s.Primary(1) != bad }), "it still leads the group")
			s.Served()
		})
	}
}

// Seed 8100015972 showed this. The primary's raises never reach the store, and each stall is too short to cost it its lease.
func TestPrimaryThatCannotRaiseIsReplacedThoughItKeepsStalling(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, stalls bool) {
		s := scene.NewScenario(t, scene.WithLease(3*time.Second))
		primary := s.Primary(2)
		s.Disturb([]*sim.Machine{primary}, s.Members, sim.Noise{Loss: 1, Only: scene.Proposals})
		for at := time.Second; stalls && at < sim.RecoveryLimit; at += 2 * time.Second {
			s.After(at, primary.Pause)
			s.After(at+600*sim.Milli, primary.Resume)
		}
		s.FailOver(2, primary)
		s.Served()
	})
}
