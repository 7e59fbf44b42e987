package restarts

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestRebootOfAMemberCostsUnderASecondThoughAZoneIsDown(t *testing.T) {
	if knownbug.Expect(t, `service returned \S+ after the member`) {
		return
	}
	s := scene.NewStory(t, scene.WithMembers(6))
	scene.Each(s.Lagging, (*sim.Machine).PowerOff)
	s.Run(5 * time.Second)
	s.B.PowerOff()
	s.Run(3 * time.Second)
	s.Run(9 * time.Second)
	s.B.Start()
	began := s.Now()
	s.Get(s.Clients[0], 2)
	s.Expect(s.Now()-began < time.Second, "service returned %v after the member", s.Now()-began)
}

// The tenant takes a twentieth of its share.
func TestTenantThatTakesBatchesIsServedThoughADiskFailsAfterAZoneIsLost(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6))
	var calls []*sim.Call
	for at := time.Duration(0); at < 25*time.Second; at += 10 * sim.Milli {
		s.After(at, func() { calls = append(calls, s.Clients[0].Call(2, 10_000, sim.RecoveryLimit)) })
	}
	scene.Each(s.Lagging, (*sim.Machine).PowerOff)
	s.Run(5 * time.Second)
	s.B.HangDisk()
	s.Run(31 * time.Second)
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
	}
}

// The balancer wants other standbys for the lost zone's, and its entry cannot be saved.
func TestTenantIsCalledUnknownThoughADiskFailsAfterAZoneIsLost(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6), func(s *sim.Setup) { s.Servers = 6 })
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	for at := time.Duration(0); at < time.Minute; at += time.Second {
		for tenant := range ids.TenantID(3) {
			s.After(at, func() { s.Clients[1].Call(1+tenant, 1, time.Second) }) // No primary rests.
		}
	}
	s.Run(20 * time.Second)
	scene.Each(scene.Together(s.Lagging).And(s.Standby(2)), (*sim.Machine).PowerOff)
	s.Run(5 * time.Second)
	s.B.HangDisk()
	s.Run(10 * time.Second)
	s.Expect(s.Ask(s.Clients[0], 99).Outcome == history.Unknown, "the call for an unknown tenant had no answer")
}

// The group was idle when its last ceiling came, so its rate gave no sign of the need.
func TestBatchesThatBeginOnlyOnceTheStoreCannotSaveAreServed(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6))
	scene.Each(s.Lagging, (*sim.Machine).PowerOff)
	s.Run(5 * time.Second)
	s.B.HangDisk()
	s.Run(10 * time.Second)
	for range 1000 {
		call := s.Clients[0].Call(2, 60_000, sim.RecoveryLimit)
		s.Until("the call has ended", func() bool { return call.Ended })
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		s.Run(10 * sim.Milli)
	}
}

func TestTenantIsCalledUnknownBehindAnyEntryThatCannotBeSaved(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6), func(s *sim.Setup) { s.Servers = 6 })
	s.Run(20 * time.Second) // Some primaries rest.
	scene.Each(s.Lagging, (*sim.Machine).PowerOff)
	s.Run(5 * time.Second)
	s.B.HangDisk()
	s.Begin(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{98}})
	s.Standby(2).Kill()
	s.Run(10 * time.Second)
	s.Expect(s.Ask(s.Clients[0], 99).Outcome == history.Unknown, "the call for an unknown tenant had no answer")
}

func TestStatusSaysWhetherAHungDiskKeepsTheStoreFromSaving(t *testing.T) {
	for name, zoneFirst := range map[string]bool{"the zone fails first": true, "the disk fails first": false} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, scene.WithMembers(6))
			faults := []func(){s.B.HangDisk, func() { scene.Each(s.Lagging, (*sim.Machine).PowerOff) }}
			if zoneFirst {
				slices.Reverse(faults)
			}
			for _, fault := range faults {
				fault()
				s.Run(7 * time.Second)
			}
			store := s.A.Member().Status(s.A.Perform).Store
			s.Expect(store.HeldUpByDisks() == zoneFirst, "the status has %+v", store.Members)
		})
	}
}
