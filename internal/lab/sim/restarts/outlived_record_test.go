package restarts

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The first restart has put every committed entry on a majority of the disks, so the failed one can lack none that matters.
func TestRecordOfAFailedDiskHoldsUpNoMajorityOnceItIsNeedless(t *testing.T) {
	s := beforeDiskFails(t, 6)
	s.diskless.HangDisk()
	s.Run(6 * time.Second)
	era := s.Catalog().Era
	s.Blackout()
	s.diskless.RepairDisk()
	s.PowerOn(s.Members...)
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Run(100 * sim.Milli) // A second later, the record would have been withdrawn.
	s.blackoutFromWhichAZoneDoesNotReturn()
	s.ExpectServed(s.Clients[0], 2)
}

// The withdrawal is the last entry, so no later one tells the disks that it is committed.
func TestWithdrawnRecordHoldsUpNoMajority(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		s.diskless.RepairDisk()
		s.Until("the record is withdrawn", func() bool { return s.Catalog().Diskless.Member == "" })
		s.Run(50 * sim.Milli)
		s.blackoutFromWhichAZoneDoesNotReturn()
		s.ExpectServed(s.Clients[0], 2)
	})
}

func TestRefilledDiskCountsThoughItsMemberStartsAgain(t *testing.T) {
	withFailedDisk(t, func(s failedDisk) {
		scene.Each(append(s.far, s.diskless), (*sim.Machine).PowerOff)
		s.diskless.RepairDisk()
		s.diskless.SwapDisk(nil)
		s.diskless.Start()
		s.Until("the disk is refilled", func() bool { return s.diskless.Drive.Last == s.A.Drive.Last })
		s.Run(100 * sim.Milli)
		s.diskless.Kill()
		s.diskless.Start()
		s.ExpectServed(s.Clients[0], 2)
	})
}
