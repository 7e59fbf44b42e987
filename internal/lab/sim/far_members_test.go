package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// failOverFarApart puts the members far from one another, with nothing lost. Then a primary dies, and perhaps some members.
func failOverFarApart(t *testing.T, members int, roundTrip time.Duration, harm func(scenario)) {
	s := newScenario(t, withMembers(members), withLease(lease.Max))
	s.Disturb(s.Members, s.Members, Noise{Lag: roundTrip / 2})
	s.Run(15 * time.Second)
	s.expect(s.Leader() != nil, "the store has no leader")
	s.Primary(2).PowerOff()
	harm(s)
	began := s.now
	s.get(s.Clients[0], 2)
	t.Logf("served after %v", s.now-began)
}

func TestFailoverIsInTimeThoughTheMembersAreFarApart(t *testing.T) {
	for _, members := range []int{4, 6} {
		for _, roundTrip := range []time.Duration{400 * ms, 550 * ms, time.Second} {
			t.Run(fmt.Sprintf("%d members, %v", members, roundTrip), func(t *testing.T) {
				failOverFarApart(t, members, roundTrip, func(scenario) {})
			})
		}
	}
}

// The release of a server takes the members two and a half round trips. All else must be done while its lease runs out.
func TestMembersThatAreFarApartDismissAServerWhileItsLongLeaseRunsOut(t *testing.T) {
	const roundTrip = 550 * ms
	s := newScenario(t, withMembers(4), withLease(lease.Max))
	s.Disturb(s.Members, s.Members, Noise{Lag: roundTrip / 2})
	s.Run(15 * time.Second)
	dead := s.Primary(2)
	dead.PowerOff()
	replaced := s.Await(lease.GrantLength(lease.Max)+7*roundTrip/2, func() bool { return s.Primary(2) != dead })
	s.expect(replaced, "the failover is slow")
}

func TestMembersThatAreFarApartElectALeaderInTime(t *testing.T) {
	for _, members := range []int{4, 6} {
		for _, roundTrip := range []time.Duration{400 * ms, 550 * ms} {
			t.Run(fmt.Sprintf("%d members, %v", members, roundTrip), func(t *testing.T) {
				failOverFarApart(t, members, roundTrip, func(s scenario) { s.Leader().PowerOff() })
			})
		}
	}
}

// An entry takes two round trips. A new leader's own first entry takes one, which the dismissal need not wait for.
func TestNewLeaderOfMembersThatAreFarApartBeginsADismissalAtOnce(t *testing.T) {
	const roundTrip = time.Second
	s := newScenario(t, withMembers(4), withLease(lease.Max))
	s.Disturb(s.Members, s.Members, Noise{Lag: roundTrip / 2})
	s.Run(15 * time.Second)
	dead, old := s.Primary(2), s.Leader()
	dead.PowerOff()
	old.PowerOff()
	s.until("there is a new leader", func() bool { return s.Leader() != nil && s.Leader() != old })
	begun := s.Await(5*roundTrip/2, func() bool { return s.Catalog().Servers[dead.Address].State != catalog.Live })
	s.expect(begun, "the dismissal is slow to begin")
}

func TestMembersThatAreFarApartRestartInTime(t *testing.T) {
	for name, option := range map[string]func(*Setup){"four": withMembers(4), "three": withMembers(3)} {
		t.Run(name, func(t *testing.T) {
			s := newOrderScenario(t, option, withLease(lease.Max))
			s.Disturb(s.Members, s.Members, Noise{Lag: 275 * ms})
			s.Run(15 * time.Second)
			each(s.Members, (*Machine).PowerOff)
			each(s.Members, (*Machine).Start)
			s.get(s.Clients[0], 2)
		})
	}
}

func TestFailoverIsInTimeThoughTheMembersAreOverASecondApart(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	failOverFarApart(t, 4, 1300*ms, func(s scenario) { s.Leader().PowerOff() })
}

// Three members are close together, and the fourth is far away. One of the three goes on sending heartbeats, but is of no use.
func TestFarMemberStandsInForANearOneThatIsOfNoUse(t *testing.T) {
	for name, harm := range map[string]func(s scenario, near *Machine){
		"its disk is empty after a blackout": func(s scenario, near *Machine) {
			each(s.Members, (*Machine).PowerOff)
			near.SwapDisk(nil)
			each(s.Members, (*Machine).Start)
		},
		"its disk hangs": func(s scenario, near *Machine) {
			near.HangDisk()
			s.Primary(2).PowerOff()
		},
		"it reaches no server": func(s scenario, near *Machine) {
			s.Cut([]*Machine{near}, s.Servers)
			s.Run(5 * time.Second)
			s.Primary(2).PowerOff()
		},
	} {
		for near := range 3 {
			t.Run(fmt.Sprintf("member %d, %s", near+1, name), func(t *testing.T) {
				s := newScenario(t, withMembers(4), withLease(adaptive))
				s.disturbBoth(s.Members[:3], s.Members[3:], Noise{Lag: 300 * ms})
				s.Run(15 * time.Second)
				harm(s, s.Members[near])
				began := s.now
				s.get(s.Clients[0], 2)
				t.Logf("served after %v", s.now-began)
			})
		}
	}
}

// A near member that is only a little behind the others must not make them wait for a far one.
func TestOneVeryFarMemberDoesNotHoldUpANearMajority(t *testing.T) {
	for name, harm := range map[string]func(scenario){
		"a blackout": func(s scenario) {
			each(s.Members, (*Machine).PowerOff)
			each(s.Members, (*Machine).Start)
		},
		"a near member restarts":  func(s scenario) { s.Members[0].PowerOff(); s.Members[0].Start() },
		"only the primary is hit": func(scenario) {},
	} {
		for _, members := range []int{4, 6} {
			for _, roundTrip := range []time.Duration{time.Second, 2800 * ms} {
				t.Run(fmt.Sprintf("%d members, %v, %s", members, roundTrip, name), func(t *testing.T) {
					s := newScenario(t, withMembers(members), withLease(lease.Max))
					s.disturbBoth(s.Members[:members-1], s.Members[members-1:], Noise{Lag: roundTrip / 2})
					s.Run(15 * time.Second)
					s.Primary(2).PowerOff()
					harm(s)
					began := s.now
					s.get(s.Clients[0], 2)
					t.Logf("served after %v", s.now-began)
				})
			}
		}
	}
}

// The near majority restarts the store alone. Unless the far member then joins, the loss of a near one takes another restart.
func TestFarMemberJoinsAfterABlackout(t *testing.T) {
	s := newScenario(t, withMembers(4), withLease(adaptive))
	s.disturbBoth(s.Members[:3], s.Members[3:], Noise{Lag: 400 * ms})
	s.Run(15 * time.Second)
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.Run(25 * time.Second)
	err := s.Members[3].member().Ready()
	s.expect(err == nil, "the far member says: %v", err)
}

// If only the near members start again, the far one is proven, and follows them into a restart that ends without it.
func TestFarMemberStandsInForANearOneAfterARestart(t *testing.T) {
	t.Parallel()
	for _, stopped := range []int{2, 3, 4} {
		t.Run(fmt.Sprintf("%d members stop", stopped), func(t *testing.T) {
			s := newScenario(t, withMembers(4), withLease(adaptive))
			s.disturbBoth(s.Members[:3], s.Members[3:], Noise{Lag: 400 * ms})
			s.Run(15 * time.Second)
			each(s.Members[:stopped], (*Machine).PowerOff)
			each(s.Members[:stopped], (*Machine).Start)
			s.Run(25 * time.Second)
			s.expect(s.Members[3].member().Serving(), "the far member says: %v", s.Members[3].member().Ready())
			s.Members[0].Kill()
			s.Primary(2).Kill()
			s.get(s.Clients[0], 2)
		})
	}
}

// The two hear each other, though neither is heard by the members that ended the restart.
func TestTwoFarMembersOfSixJoinAfterABlackout(t *testing.T) {
	s := newScenario(t, withMembers(6), withLease(adaptive))
	s.disturbBoth(s.Members[:4], s.Members[4:], Noise{Lag: 400 * ms})
	s.Run(15 * time.Second)
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.Run(25 * time.Second)
	for _, far := range s.Members[4:] {
		err := far.member().Ready()
		s.expect(err == nil, "%v says: %v", far, err)
	}
}

func TestFarMemberJoinsAfterABlackoutThoughAnotherLiesHalfway(t *testing.T) {
	s := newScenario(t, withMembers(6), withLease(adaptive))
	near, halfway, far := s.Members[:4], s.Members[4:5], s.Members[5:]
	s.disturbBoth(slices.Concat(near, far), halfway, Noise{Lag: 200 * ms})
	s.disturbBoth(near, far, Noise{Lag: 400 * ms})
	s.Run(15 * time.Second)
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.Run(25 * time.Second)
	err := far[0].member().Ready()
	s.expect(err == nil, "the far member says: %v", err)
}
