package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios show the cases that the fixes of other bugs have left open.

// A server must wait for new ceilings, though a save takes most of a second. In the control saves are quick.
func TestTimestampsAreNearRealTimeAfterACutThoughSavesAreSlow(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewScenario(t)
		scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(0) })
		s.Run(sim.MaxLead)
		heal := s.Cut(s.Servers, s.Members)
		s.Run(13 * time.Second)
		scene.Each(s.Members, func(m *sim.Machine) {
			m.SlowDisk(map[bool]time.Duration{true: 700 * sim.Milli, false: 50 * sim.Milli}[fault])
		})
		heal()
		before := len(s.Judge.Calls)
		s.Served()
		s.Run(time.Second)
		for _, call := range s.Judge.Calls[before:] {
			lag := call.Received - stamp.Timestamp(call.First).Time().Sub(sim.Origin)
			s.Expect(call.Outcome != history.Issued || lag < 2*time.Second, "a timestamp is %v behind real time: %v", lag, call)
		}
	})
}

// The server keeps its lease, but nothing that it proposes arrives.
func TestTimestampsStayNearRealTimeThoughAServersRaisesAreLost(t *testing.T) {
	staysNearRealTime(scene.NewScenario(t), func(s scene.Scenario) {
		proposals := func(m *msg.Message) bool { return m != nil && m.Proposal != nil }
		heal := s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: proposals})
		for range 10 {
			s.Run(time.Second)
			s.Get(s.Clients[0], 2)
		}
		heal()
	})
}
