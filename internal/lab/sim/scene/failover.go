package scene

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
)

func WithGroups(n int) func(*sim.Setup) { return func(s *sim.Setup) { s.Groups, s.Tenants = n, n } }

// These scenarios retell what seeds have found; see journal/decisions/simulator.md.

// ReplayLate lets some seconds pass, and copies of what a machine sends in them keep turning up for a minute.
func (s Scenario) ReplayLate(m *sim.Machine) {
	var heals []func()
	for range 30 {
		heals = append(heals, s.Disturb([]*sim.Machine{m}, s.Others(m), sim.Noise{Repeat: 1, Delay: time.Minute}))
	}
	s.Run(5 * time.Second)
	for _, heal := range heals {
		heal()
	}
}

const Adaptive = 0

func LeaseOf(m *sim.Machine) time.Duration { return m.Process.(*sim.TimestampServer).Lease() }

func (s Scenario) UntilLeasesAreShortest() {
	s.T.Helper()
	s.Until("every primary's lease is as short as it gets", func() bool {
		return !slices.ContainsFunc(s.Servers, func(m *sim.Machine) bool { return s.Catalog().Leads(m.Address) > 0 && LeaseOf(m) != lease.Min })
	})
	s.Run(lease.GrantLength(lease.AdaptiveCap)) // The longer grants run out.
}

// ExpectNoOverlap demands that a tenant has no successor while its old primary still counts on its lease.
func (s Scenario) ExpectNoOverlap(tenant ids.TenantID, old *sim.Machine) {
	s.T.Helper()
	replaced := s.Primary(tenant) != nil && s.Primary(tenant) != old
	s.Expect(!replaced || old.Process.(*sim.TimestampServer).Ready(old.Clock()) != nil, "%v has a successor, and still holds its lease", old)
}

// LoseAnAddition commits an addition, and restarts the store from two disks that lack it.
func (s Scenario) LoseAnAddition() {
	newcomer := s.HalfAdd()
	leader, forgetful, absent := s.Leader(), Together{s.Followers()[0], s.Followers()[2]}, s.Followers()[1]
	backup, era := forgetful.Backup(), s.Catalog().Era
	absent.PowerOff() // So the addition never settles.
	s.Begin(AddMember(newcomer))
	s.Until("the addition is committed", func() bool { return s.Catalog().Membership.Has(newcomer.Address) })
	s.Run(time.Second)
	Each(s.Others(s.Clients...), (*sim.Machine).PowerOff)
	forgetful.SwapDisk(backup)
	s.Run(100 * sim.Milli) // No heartbeat is still on its way to tell of the addition.

	Each(forgetful.And(absent), (*sim.Machine).Start)
	s.Until("a restart has lost the addition", func() bool { return s.Catalog().Era > era })
	Each(forgetful.And(absent), (*sim.Machine).PowerOff) // No disk knows yet that the era has opened.
	Each(append(forgetful.And(leader), s.Servers...), (*sim.Machine).Start)
}
