package leaders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// failOverFarApart puts the members far from one another, with nothing lost. Then a primary dies, and perhaps some members.
func failOverFarApart(t *testing.T, members int, roundTrip time.Duration, harm func(scene.Scenario)) {
	s := scene.NewScenario(t, scene.WithMembers(members), scene.WithLease(lease.Max))
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: roundTrip / 2})
	s.Run(15 * time.Second)
	s.Expect(s.Leader() != nil, "the store has no leader")
	s.Primary(2).PowerOff()
	harm(s)
	began := s.Now()
	s.Get(s.Clients[0], 2)
	t.Logf("served after %v", s.Now()-began)
}

func TestFailoverIsInTimeThoughTheMembersAreFarApart(t *testing.T) {
	for _, members := range []int{4, 6} {
		for _, roundTrip := range []time.Duration{400 * sim.Milli, 550 * sim.Milli, time.Second} {
			t.Run(fmt.Sprintf("%d members, %v", members, roundTrip), func(t *testing.T) {
				failOverFarApart(t, members, roundTrip, func(scene.Scenario) {})
			})
		}
	}
}

// The release of a server takes the members two and a half round trips. All else must be done while its lease runs out.
func TestMembersThatAreFarApartDismissAServerWhileItsLongLeaseRunsOut(t *testing.T) {
	const roundTrip = 550 * sim.Milli
	s := scene.NewScenario(t, scene.WithMembers(4), scene.WithLease(lease.Max))
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: roundTrip / 2})
	s.Run(15 * time.Second)
	dead := s.Primary(2)
	dead.PowerOff()
	replaced := s.Await(lease.GrantLength(lease.Max)+7*roundTrip/2, func() bool { return s.Primary(2) != dead })
	s.Expect(replaced, "the failover is slow")
}

func TestMembersThatAreFarApartElectALeaderInTime(t *testing.T) {
	for _, members := range []int{4, 6} {
		for _, roundTrip := range []time.Duration{400 * sim.Milli, 550 * sim.Milli} {
			t.Run(fmt.Sprintf("%d members, %v", members, roundTrip), func(t *testing.T) {
				failOverFarApart(t, members, roundTrip, func(s scene.Scenario) { s.Leader().PowerOff() })
			})
		}
	}
}

// An entry takes two round trips. A new leader's own first entry takes one, which the dismissal need not wait for.
func TestNewLeaderOfMembersThatAreFarApartBeginsADismissalAtOnce(t *testing.T) {
	const roundTrip = time.Second
	s := scene.NewScenario(t, scene.WithMembers(4), scene.WithLease(lease.Max))
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: roundTrip / 2})
	s.Run(15 * time.Second)
	dead, old := s.Primary(2), s.Leader()
	dead.PowerOff()
	old.PowerOff()
	s.Until("there is a new leader", func() bool { return s.Leader() != nil && s.Leader() != old })
	begun := s.Await(5*roundTrip/2, func() bool { return s.Catalog().Servers[dead.Address].State != view.Live })
	s.Expect(begun, "the dismissal is slow to begin")
}

func TestMembersThatAreFarApartRestartInTime(t *testing.T) {
	for name, option := range map[string]func(*sim.Setup){"four": scene.WithMembers(4), "three": scene.WithMembers(3)} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewOrderScenario(t, option, scene.WithLease(lease.Max))
			s.Disturb(s.Members, s.Members, sim.Noise{Lag: 275 * sim.Milli})
			s.Run(15 * time.Second)
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			scene.Each(s.Members, (*sim.Machine).Start)
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestFailoverIsInTimeThoughTheMembersAreOverASecondApart(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	failOverFarApart(t, 4, 1300*sim.Milli, func(s scene.Scenario) { s.Leader().PowerOff() })
}

// Three members are close together, and the fourth is far away. One of the three goes on sending heartbeats, but is of no use.
func TestFarMemberStandsInForANearOneThatIsOfNoUse(t *testing.T) {
	for name, harm := range map[string]func(s scene.Scenario, near *sim.Machine){
		"its disk is empty after a blackout": func(s scene.Scenario, near *sim.Machine) {
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			near.SwapDisk(nil)
			scene.Each(s.Members, (*sim.Machine).Start)
		},
		"its disk hangs": func(s scene.Scenario, near *sim.Machine) {
			near.HangDisk()
			s.Primary(2).PowerOff()
		},
		"it reaches no server": func(s scene.Scenario, near *sim.Machine) {
			s.Cut([]*sim.Machine{near}, s.Servers)
			s.Run(5 * time.Second)
			s.Primary(2).PowerOff()
		},
	} {
		for near := range 3 {
			t.Run(fmt.Sprintf("member %d, %s", near+1, name), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithMembers(4), scene.WithLease(scene.Adaptive))
				s.DisturbBoth(s.Members[:3], s.Members[3:], sim.Noise{Lag: 300 * sim.Milli})
				s.Run(15 * time.Second)
				harm(s, s.Members[near])
				began := s.Now()
				s.Get(s.Clients[0], 2)
				t.Logf("served after %v", s.Now()-began)
			})
		}
	}
}

// A near member that is only a little behind the others must not make them wait for a far one.
func TestOneVeryFarMemberDoesNotHoldUpANearMajority(t *testing.T) {
	for name, harm := range map[string]func(scene.Scenario){
		"a blackout": func(s scene.Scenario) {
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			scene.Each(s.Members, (*sim.Machine).Start)
		},
		"a near member restarts":  func(s scene.Scenario) { s.Members[0].PowerOff(); s.Members[0].Start() },
		"only the primary is hit": func(scene.Scenario) {},
	} {
		for _, members := range []int{4, 6} {
			for _, roundTrip := range []time.Duration{time.Second, 2800 * sim.Milli} {
				t.Run(fmt.Sprintf("%d members, %v, %s", members, roundTrip, name), func(t *testing.T) {
					s := scene.NewScenario(t, scene.WithMembers(members), scene.WithLease(lease.Max))
					s.DisturbBoth(s.Members[:members-1], s.Members[members-1:], sim.Noise{Lag: roundTrip / 2})
					s.Run(15 * time.Second)
					s.Primary(2).PowerOff()
					harm(s)
					began := s.Now()
					s.Get(s.Clients[0], 2)
					t.Logf("served after %v", s.Now()-began)
				})
			}
		}
	}
}

// The near majority restarts the store alone. Unless the far member then joins, the loss of a near one takes another restart.
func TestFarMemberJoinsAfterABlackout(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(4), scene.WithLease(scene.Adaptive))
	s.DisturbBoth(s.Members[:3], s.Members[3:], sim.Noise{Lag: 400 * sim.Milli})
	s.Run(15 * time.Second)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Run(25 * time.Second)
	err := s.Members[3].Member().Ready()
	s.Expect(err == nil, "the far member says: %v", err)
}

// If only the near members start again, the far one is proven, and follows them into a restart that ends without it.
func TestFarMemberStandsInForANearOneAfterARestart(t *testing.T) {
	t.Parallel()
	for _, stopped := range []int{2, 3, 4} {
		t.Run(fmt.Sprintf("%d members stop", stopped), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(4), scene.WithLease(scene.Adaptive))
			s.DisturbBoth(s.Members[:3], s.Members[3:], sim.Noise{Lag: 400 * sim.Milli})
			s.Run(15 * time.Second)
			scene.Each(s.Members[:stopped], (*sim.Machine).PowerOff)
			scene.Each(s.Members[:stopped], (*sim.Machine).Start)
			s.Run(25 * time.Second)
			s.Expect(s.Members[3].Member().Serving(), "the far member says: %v", s.Members[3].Member().Ready())
			s.Members[0].Kill()
			s.Primary(2).Kill()
			s.Get(s.Clients[0], 2)
		})
	}
}

// The two hear each other, though neither is heard by the members that ended the restart.
func TestTwoFarMembersOfSixJoinAfterABlackout(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive))
	s.DisturbBoth(s.Members[:4], s.Members[4:], sim.Noise{Lag: 400 * sim.Milli})
	s.Run(15 * time.Second)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Run(25 * time.Second)
	for _, far := range s.Members[4:] {
		err := far.Member().Ready()
		s.Expect(err == nil, "%v says: %v", far, err)
	}
}

func TestFarMemberJoinsAfterABlackoutThoughAnotherLiesHalfway(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive))
	near, halfway, far := s.Members[:4], s.Members[4:5], s.Members[5:]
	s.DisturbBoth(slices.Concat(near, far), halfway, sim.Noise{Lag: 200 * sim.Milli})
	s.DisturbBoth(near, far, sim.Noise{Lag: 400 * sim.Milli})
	s.Run(15 * time.Second)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Run(25 * time.Second)
	err := far[0].Member().Ready()
	s.Expect(err == nil, "the far member says: %v", err)
}
