package restarts

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// The first restart has put every committed entry on a majority of the disks, so the failed one can lack none that matters.
func TestRecordOfAFailedDiskHoldsUpNoMajorityOnceItIsNeedless(t *testing.T) {
	if knownbug.Expect(t, `tenant 2 was not served within 10 s`) {
		return
	}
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
