package placement

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Queues at most servers wipe out the capacity of one that has not failed. It then gets an even share, on a third of the CPU.
func TestStarvedServerGetsNoGroupsBackAtFullLoad(t *testing.T) {
	if knownbug.Expect(t, `the starved server has got \d+ groups back`) {
		return
	}
	s := evenlyBusy(t)
	s.limits = map[ids.Address]float64{"s1": 700}
	s.pass(20)
	s.wantPrimaries("s1", 4, 7)
	relieved := s.Leads("s1")
	for server := range s.Servers {
		s.limits[server] = 2050
	}
	s.limits["s1"] = 700
	for range 30 {
		s.pass(1)
		if s.Leads("s1") > 14 { // Twice what it can carry.
			t.Fatalf("the starved server has got %d groups back", s.Leads("s1")-relieved)
		}
	}
}
