package scene

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
)

func (s Scenario) ExpectRealTime() {
	s.T.Helper()
	lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin.Add(s.Now()))
	s.Expect(lead.Abs() < sim.MaxLead, "tenant 2 is %v from real time", lead)
}

// LeaveBareMajority switches off every follower that the store can spare.
func (s Scenario) LeaveBareMajority() { Each(s.Followers()[s.Majority()-1:], (*sim.Machine).PowerOff) }

// ExpectUsualHorizon checks what a restart or a restore would start from.
func (s Scenario) ExpectUsualHorizon() {
	s.T.Helper()
	b, _ := s.Catalog().Backup()
	lead := b.Floor(stamp.At(sim.Origin.Add(s.Now()))).Time().Sub(sim.Origin.Add(s.Now()))
	s.Expect(lead < sim.MaxLead+catalog.RestoreSlack.Time().Sub(time.UnixMilli(0)), "a restore would start %v ahead", lead)
}

// One server may not decide which member's clock is right.
func (s Scenario) LeaveBareMajorityAndOneServer() {
	survivor := s.Primary(2)
	s.LeaveBareMajority()
	Each(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != survivor }), (*sim.Machine).PowerOff)
	s.Run(5 * time.Second)
}

func (s Scenario) GoOnWithOneWrongClock(wrongBy time.Duration) {
	s.LeaveBareMajorityAndOneServer()
	s.Leader().SetWall(wrongBy)
	s.Run(30 * time.Second)
	s.ExpectRealTime()
	s.ExpectUsualHorizon()
}

// ExpectNoWrongAnswer makes seeded runs with one more kind of fault, and times nobody.
func ExpectNoWrongAnswer(t *testing.T, first, runs uint64, disturb func(*sim.SeededRun)) {
	t.Parallel()
	wrong := []string{"duplicate", "backward", "false unknown", "ghost", "lost advance", "panic", "undone", "lost entry", "replicas differ"}
	for seed := first; seed < first+runs; seed++ {
		if sim.DrawPlot(seed) != nil {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			setup := sim.DrawSetup(seed, sim.Size{})
			if *Tracing {
				setup.Trace = os.Stdout
			}
			r := &sim.SeededRun{World: sim.NewWorld(setup), Backups: map[*sim.Machine][]sim.DiskCopy{}}
			r.Mix = r.DrawMix()
			r.Mix.Outage, r.Mix.OldDisks = 0, false
			disturb(r)
			r.Guard(r.Play)
			err := r.Verdict()
			if err != nil && slices.ContainsFunc(wrong, func(kind string) bool { return strings.HasPrefix(err.Error(), kind) }) {
				t.Error(err)
			}
		})
	}
}
