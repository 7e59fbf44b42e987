package scene

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
)

func (s Story) ServeAfterALostEra(keepsRunning bool) {
	s.Blackout()
	disk := s.Pair.Backup()
	Each(s.Machines, func(m *sim.Machine) { m.SetWall(time.Minute) })
	s.PowerOn(s.Pair.And(s.A)...)
	s.Run(5 * time.Second)
	survivor := s.Primary(2)
	heal := s.CutOff(survivor)
	Each(append(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != survivor || !keepsRunning }), s.Pair.And(s.A)...), (*sim.Machine).PowerOff)
	s.Run(time.Second)
	Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
	s.Pair.SwapDisk(disk)
	Each(s.Pair.And(s.C), (*sim.Machine).Start)
	s.Unjudged(10*time.Second, nil) // The judge would take the lost era for the real one.
	s.A.Start()
	s.Unjudged(10*time.Second, nil)
	heal()
	survivor.Start()

	call := s.Clients[0].Call(2, 1, 2*time.Minute)
	s.Unjudged(3*time.Minute, func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued && call.Wait() <= sim.RecoveryLimit, "not served in time: %v", call.Call)
}

// Reads tells which reads a member completes within a second.
func (s Scenario) Reads(m *sim.Machine) (whole, keys bool, backup *catalog.Backup) {
	m.Perform(func(now clock.Instant) {
		m.Member().ConfirmLead(now, func(err error) { whole = err == nil })
		m.Member().ConfirmRevokedKeys(now, func(_ []ids.RevokedKey, current bool) { keys = current })
		m.Member().ConfirmLog(now, func(image raftlog.Image, err error) {
			if err == nil {
				backup, _ = store.BackupOf(image)
			}
		})
	})
	s.Run(time.Second)
	return whole, keys, backup
}

// RevokedKeys returns what a member says of the revoked keys within a second.
func (s Scenario) RevokedKeys(m *sim.Machine) (keys []ids.RevokedKey, current bool) {
	m.Perform(func(now clock.Instant) {
		m.Member().ConfirmRevokedKeys(now, func(pending []ids.RevokedKey, ok bool) {
			keys, current = slices.Concat(m.Member().Catalog().RevokedKeys.Keys, pending), ok
		})
	})
	s.Run(time.Second)
	return keys, current
}

// KeepStalling pauses a machine for up to 300 ms, about twice a second.
func (s Scenario) KeepStalling(m *sim.Machine) {
	s.After(time.Duration(s.Rand.Int64N(int64(700*sim.Milli))), func() {
		m.Pause()
		s.After(time.Duration(s.Rand.Int64N(int64(300*sim.Milli))), func() {
			m.Resume()
			s.KeepStalling(m)
		})
	})
}

// RestartStore restarts every member, and waits until every server has registered again.
func (s Scenario) RestartStore() {
	s.T.Helper()
	era := s.Catalog().Era
	Each(s.Members, (*sim.Machine).PowerOff)
	Each(s.Members, (*sim.Machine).Start)
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.AllRegister(s.Catalog().Applied.Revision)
}
