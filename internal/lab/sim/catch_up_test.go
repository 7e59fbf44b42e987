package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Promise 11. The cuts differ in length, so that they end at any point between two routine raises.
func TestTimestampsAreNearRealTimeAsSoonAsServersRegainTheStore(t *testing.T) {
	for _, cut := range []time.Duration{13000 * ms, 13250 * ms, 13500 * ms, 13750 * ms} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			s := newScenario(t)
			for _, server := range s.Servers {
				server.BiasTime(0)
			}
			s.Run(maxLead)
			heal := s.Cut(s.Servers, s.Members)
			s.Run(cut)
			heal()
			before := len(s.judge.calls)
			s.served()
			s.Run(time.Second)
			for _, call := range s.judge.calls[before:] {
				lag := call.Received - stamp.Timestamp(call.First).Time().Sub(origin)
				s.expect(call.Outcome != history.Issued || lag < time.Second, "a timestamp is %v behind real time: %v", lag, call)
			}
		})
	}
}

// The answer to the last raise before the cut is held up with it, and arrives with a ceiling that is 10 s old.
func TestLateAnswerToARaiseDoesNotEndTheWaitForAFreshOne(t *testing.T) {
	s := newScenario(t)
	each(s.Servers, func(m *Machine) { m.BiasTime(0) })
	s.Run(maxLead)
	deliver := s.Disturb(s.Members, s.Servers, Noise{Stall: true, Only: func(m *msg.Message) bool { return m != nil && m.Raised != nil }})
	s.Run(time.Second)
	heal := s.Cut(s.Servers, s.Members)
	s.Run(13 * time.Second)
	each(s.Members, func(m *Machine) { m.SlowDisk(700 * ms) })
	heal()
	before := len(s.judge.calls)
	s.Run(400 * ms)
	deliver()
	s.served()
	for _, call := range s.judge.calls[before:] {
		lag := call.Received - stamp.Timestamp(call.First).Time().Sub(origin)
		s.expect(call.Outcome != history.Issued || lag < 2*time.Second, "a timestamp is %v behind real time: %v", lag, call)
	}
}

// No lease lapses here. The ceilings fall behind because the store saves nothing for a while, or takes long over each save.
func TestTimestampsStayNearRealTimeWhileTheStoreIsSlowToSave(t *testing.T) {
	faults := map[string]func(s scenario){
		"its disks hang for 4.5 s": func(s scenario) {
			each(s.Members, (*Machine).HangDisk)
			s.Run(4500 * ms)
		},
		"each sync takes 1.4 s": slowSyncs,
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) { newScenario(t).staysNearRealTime(fault) })
	}
}

// A server keeps changing its upstream while the store is slow. Under about one seed in seven, it used to miss every answer.
func TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test")
	}
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			newScenario(t, func(setup *Setup) { setup.Seed = seed + 1 }).staysNearRealTime(slowSyncs)
		})
	}
}

func slowSyncs(s scenario) {
	each(s.Members, func(m *Machine) { m.SlowDisk(1400 * ms) })
	s.Run(30 * time.Second)
}

func (s scenario) staysNearRealTime(fault func(s scenario)) {
	each(s.Servers, func(m *Machine) { m.BiasTime(0) })
	s.Run(maxLead)
	before := len(s.judge.calls)
	fault(s)
	each(s.Members, (*Machine).RepairDisk)
	s.served()
	for _, call := range s.judge.calls[before:] {
		lag := call.Sent - stamp.Timestamp(call.First).Time().Sub(origin)
		s.expect(call.Outcome == history.Issued && call.Wait() <= recoveryLimit, "not served in time: %v", call)
		s.expect(lag < time.Second, "a timestamp is %v behind real time: %v", lag, call)
	}
}

// No ceiling can rise, so the tenant gets either late values or none.
func TestTimestampsStayNearRealTimeThoughNoDiskSaves(t *testing.T) {
	if knownbug.Expect(t, `behind real time`) {
		return
	}
	s := newStory(t)
	s.Run(maxLead)
	each(s.Members, (*Machine).HangDisk)
	s.Run(recoveryLimit)
	lag := s.now - s.get(s.Clients[0], 2).Time().Sub(origin)
	s.expect(lag < time.Second, "a timestamp is %v behind real time", lag)
}

// Real time has passed each ceiling by the time that it is saved.
func TestTimestampsStayNearRealTimeThoughSyncsTakeSeconds(t *testing.T) {
	if knownbug.Expect(t, `behind real time`) {
		return
	}
	s := newStory(t)
	s.Run(maxLead)
	each(s.Members, func(m *Machine) { m.SlowDisk(2500 * ms) })
	for range 30 {
		s.Run(time.Second)
		call := s.get(s.Clients[0], 2)
		lag := s.now - call.Time().Sub(origin)
		s.expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}
