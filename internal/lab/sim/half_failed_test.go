package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

// In these scenarios a process works now and then, which does more harm than if it were dead.

// Every link is as slow as a working one may be, so every server misses most of its leases.
// See journal/bugs/short-lease-hides-a-lossy-primary.md.
func TestLossyPrimaryIsReplacedThoughTheLeaseIsTooShortForEveryServer(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withLease(30*ms), func(s *Setup) { s.Seed += seed })
			s.Disturb(s.machines, s.machines, Noise{Loss: tolerableLoss, Late: 1, Delay: tolerableDelay})
			s.Run(2 * time.Second)
			bad := s.Primary(1)
			s.disturb(bad, Noise{Loss: 0.45})
			s.expect(s.Await(3*time.Second, func() bool { return s.Primary(1) != bad }), "it still leads the group")
			s.served()
		})
	}
}

func TestLeaseThatIsTooShortForEveryServerCausesNoFailover(t *testing.T) {
	s := newScenario(t, withLease(30*ms))
	s.Disturb(s.machines, s.machines, Noise{Loss: tolerableLoss, Late: 1, Delay: tolerableDelay})
	s.Run(2 * time.Second)
	s.undisturbed(20*time.Second, recoveryLimit)
}

// The other servers lose grants too, so that no comparison with them condemns the primary.
// See journal/bugs/claim-waits-for-a-leaseless-primary.md.
func TestPrimaryThatCompletesNoRoundHoldsUpNoClaim(t *testing.T) {
	s := newScenario(t, withLease(time.Second))
	primary := s.Primary(1)
	grants := func(m *msg.Message) bool { return m != nil && m.Grant != nil }
	for i, m := range where(s.Servers, func(m *Machine) bool { return m != primary }) {
		s.Disturb(s.Members[i:i+1], []*Machine{m}, Noise{Loss: 1, Only: grants})
		s.Disturb(s.Members, []*Machine{m}, Noise{Loss: 0.15, Only: grants})
	}
	s.Run(3 * time.Second)
	s.expect(s.Primary(1) == primary, "the group has moved, so the scenario has missed its point")
	s.Cut([]*Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.until("a claim seals the group", func() bool { return len(s.Catalog().Transfers) > 0 })
	s.Disturb(s.Members, []*Machine{primary}, Noise{Loss: 1, Only: grants})
	replaced := func() bool { return s.Primary(1) != nil && s.Primary(1) != primary }
	s.expect(s.Await(3*time.Second, replaced), "the claim still waits for the primary")
	s.served()
}

// The standby is up just long enough to answer a datagram, and never forwards. See journal/bugs/flapping-server-stops-dials.md.
func TestClientDialsItsPrimaryThoughAnotherServerKeepsFailingAndReturning(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(s *Setup) { s.Seed, s.Servers = s.Seed+seed, 3 })
			const tenant = ids.TenantID(1)
			client, primary, flapping := []*Machine{s.NewClient()}, s.Primary(tenant), s.standby(tenant)
			s.get(client[0], tenant)
			s.at[s.group(tenant).Members[2]].PowerOff()
			s.Cut([]*Machine{flapping}, append([]*Machine{primary}, s.Members...))
			mend := s.Cut(client, []*Machine{primary})
			var flap func()
			flap = func() {
				heal := s.Cut(client, []*Machine{flapping})
				s.After(1900*ms, heal)
				s.After(2500*ms, flap)
			}
			flap()
			call := client[0].Call(tenant, 1, noTimeout)
			s.Run(s.between(4*time.Second, 9*time.Second))
			mend()
			s.disturbBoth(client, []*Machine{primary}, Noise{Loss: 1, Only: clientDatagrams})
			s.until("the call ends", func() bool { return call.Ended })
			s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		})
	}
}

// Only a member can say that a tenant is unknown. See journal/bugs/flapping-server-stops-dials.md.
func TestClientDialsAMemberThoughAServerKeepsFailingAndReturning(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(s *Setup) { s.Seed, s.Servers = s.Seed+seed, 3 })
			client, flapping := []*Machine{s.NewClient()}, s.Primary(1)
			s.get(client[0], 1)
			s.follower().PowerOff()
			s.Cut(client, where(s.Servers, func(m *Machine) bool { return m != flapping }))
			s.disturbBoth(client, s.Members, Noise{Loss: 1, Only: clientDatagrams})
			var flap func()
			flap = func() {
				s.After(1900*ms, s.Cut(client, []*Machine{flapping}))
				s.After(2500*ms, flap)
			}
			flap()
			s.Cut([]*Machine{flapping}, s.Members)
			client[0].Call(1, 1, noTimeout)
			s.Run(s.between(time.Second, 3*time.Second))
			call := client[0].Call(99, 1, noTimeout)
			s.until("the call ends", func() bool { return call.Ended })
		})
	}
}

// See journal/bugs/short-lease-hides-a-lossy-primary.md.
func TestServerOutsideAGroupClaimsItThoughTheLeaseIsTooShortForEveryServer(t *testing.T) {
	s := newScenario(t, withLease(30*ms))
	client := s.NewClient()
	for tenant := range s.setup.Tenants {
		s.get(client, ids.TenantID(1+tenant))
	}
	inGroup := func(m *Machine) bool { return slices.Contains(s.group(1).Members, m.Address) }
	hidden := where(s.Servers, inGroup)
	s.Disturb(s.machines, s.machines, Noise{Loss: tolerableLoss, Late: 1, Delay: tolerableDelay})
	s.follower().PowerOff()
	s.Run(2 * time.Second)
	s.Cut(hidden, slices.Concat(s.Clients, s.Servers))
	s.get(client, 1)
}

// A change to a core can send a seed another way, so each cause has a scenario too. See journal/bugs/seeds-that-miss.md.
func TestSeedsThatMissedTheTenSecondsAreServedInTime(t *testing.T) {
	for _, seed := range []uint64{32373979279698, 32373979284935} {
		mustPass(t, Run(seed, Size{}, nil))
	}
}

// The judge fails the run if the removed member exits.
func TestRemovedMemberRunsThoughItsOldPeersAreAnotherClusters(t *testing.T) {
	s := newScenario(t)
	removed, taken := s.Members[0], slices.Clone(s.Members[1:])
	each(taken, s.replace)
	removed.Kill()
	s.do(removeDead(removed))
	s.formStrayCluster(taken)
	s.Run(3 * time.Second)
	removed.Start()
	s.Run(5 * time.Second)
	said := fmt.Sprint(removed.member().Ready())
	s.expect(strings.Contains(said, "check --peers and --data"), "it says: %s", said)
	s.do(addMember(removed))
}

// The primary holds a lease only while the restarting member runs, and that member does not count toward an exclusive round.
// See journal/bugs/restarting-member-hid-a-forgotten-primary.md.
func TestPrimaryThatNeedsAMemberWhichKeepsRestartingIsReplaced(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withLease(0), func(s *Setup) { s.Seed += seed })
			primary, followers := s.Primary(1), s.followers()
			s.Cut([]*Machine{primary}, followers[:1])
			var flap func()
			flap = func() {
				followers[1].Kill()
				s.After(50*ms, followers[1].Start)
				s.After(800*ms, flap)
			}
			flap()
			s.Run(100 * ms)
			s.served()
		})
	}
}

// The deaf member's heartbeats repeat one echo. See journal/bugs/deaf-member-passed-for-a-far-one.md.
func TestDeafMemberDoesNotSlowARestart(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(s *Setup) { s.Seed, s.Members = s.Seed+seed, 6 })
			deaf, dead, restarted, away := s.Members[:1], s.Members[1], s.Members[2], s.Members[3]
			dead.PowerOff()
			restarted.Kill()
			heal := s.disturb(away, Noise{Loss: 1})
			restarted.Start()
			s.Run(300 * ms)
			s.Disturb(s.machines, deaf, Noise{Loss: 1})
			s.Run(6 * time.Second)
			heal()
			began := s.now
			s.served()
			s.expect(s.now-began < 4*time.Second, "the restart took %v", s.now-began)
		})
	}
}

// A moment with a lease serves nobody. See journal/bugs/short-lease-hides-a-lossy-primary.md.
func TestPrimaryThatHoldsAShortLeaseOnlyForMomentsIsReplaced(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, withLease(30*ms), func(s *Setup) { s.Seed += seed })
			s.Disturb(s.machines, s.machines, Noise{Loss: tolerableLoss, Late: 1, Delay: tolerableDelay})
			s.Run(2 * time.Second)
			bad := s.Primary(1)
			s.disturb(bad, Noise{Loss: 0.35})
			s.expect(s.Await(4*time.Second, func() bool { return s.Primary(1) != bad }), "it still leads the group")
			s.served()
		})
	}
}
