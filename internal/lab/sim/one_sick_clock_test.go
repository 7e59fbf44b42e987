package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// leaveBareMajority switches off every follower that the store can spare.
func (s scenario) leaveBareMajority() { each(s.followers()[s.majority()-1:], (*Machine).PowerOff) }

// expectUsualHorizon checks what a restart or a restore would start from.
func (s scenario) expectUsualHorizon() {
	s.t.Helper()
	b, _ := s.Catalog().Backup()
	lead := b.Floor(stamp.At(origin.Add(s.now))).Time().Sub(origin.Add(s.now))
	s.expect(lead < maxLead+catalog.RestoreSlack.Time().Sub(time.UnixMilli(0)), "a restore would start %v ahead", lead)
}

func TestLeadersMonotonicClockDoesNotMoveTheHorizon(t *testing.T) {
	for name, fault := range map[string]func(*Machine){
		"it jumps":     func(m *Machine) { m.changeClock(1, 10*time.Minute) },
		"it runs fast": func(m *Machine) { m.changeClock(4, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.leaveBareMajority()
			s.Run(5 * time.Second)
			sick := s.Leader()
			fault(sick)
			s.Run(30 * time.Second)
			sick.changeClock(1, 0)
			s.served()
			s.expectUsualHorizon()
			s.restartStore()
			s.expectRealTime()
		})
	}
}

// One server may not decide which member's clock is right.
func (s scenario) leaveBareMajorityAndOneServer() {
	survivor := s.Primary(2)
	s.leaveBareMajority()
	each(where(s.Servers, func(m *Machine) bool { return m != survivor }), (*Machine).PowerOff)
	s.Run(5 * time.Second)
}

func (s scenario) goOnWithOneWrongClock(wrongBy time.Duration) {
	s.leaveBareMajorityAndOneServer()
	s.Leader().SetWall(wrongBy)
	s.Run(30 * time.Second)
	s.expectRealTime()
	s.expectUsualHorizon()
}

func TestBareMajorityOfAnEvenStoreOutvotesOneWrongClock(t *testing.T) {
	forWrongClocks(t, scenario.goOnWithOneWrongClock)
}

func TestDeadStandbyIsReplacedAfterTheClocksAreSetBack(t *testing.T) {
	s := newScenario(t)
	s.do(catalog.Operation{Kind: catalog.Resume})
	each(s.machines, func(m *Machine) { m.SetWall(-time.Hour) })
	s.Run(5 * time.Second)
	dead := s.standby(2)
	dead.PowerOff()
	s.Run(35 * time.Second)
	s.expect(!slices.Contains(s.group(2).Members, dead.Address), "the group still has %v", dead)
}

func TestLeadersMonotonicClockSteppingBackDoesNotMoveTheHorizon(t *testing.T) {
	s := newScenario(t)
	for range 12 {
		s.Leader().changeClock(1, -400*ms)
		s.Run(3 * time.Second)
	}
	s.expectUsualHorizon()
}

// Three members go by the middle clock. Two are slow, so that is the leader's own, and both of its clocks agree on the jump.
func TestSlowLeaderWhoseClocksCatchUpDoesNotMoveTheHorizon(t *testing.T) {
	const behind = 10 * time.Minute
	for name, jump := range map[string]time.Duration{"exactly": behind, "and overshoot": 2 * behind} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.leaveBareMajorityAndOneServer()
			sick := s.Leader()
			sick.SetWall(-behind)
			s.follower().SetWall(-behind)
			s.Run(5 * time.Second)
			sick.SetWall(jump - behind)
			sick.changeClock(1, jump)
			s.Run(10 * time.Second)
			s.expectUsualHorizon()
		})
	}
}

func TestTwoFastClocksOfSixDoNotDragARestartFromABareMajority(t *testing.T) {
	s := newScenario(t, withMembers(6))
	survivor := s.Primary(2)
	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	each(s.Members[:2], func(m *Machine) { m.SetWall(time.Hour) })
	each(append(slices.Clone(s.Members[:4]), survivor), (*Machine).Start)
	s.expectRealTime()
}
