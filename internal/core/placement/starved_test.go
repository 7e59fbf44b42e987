package placement

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// The others have queues too, since they carry its load. That is no reason to give an even share to a third of a CPU.
func TestStarvedServerGetsNoGroupsBackAtFullLoad(t *testing.T) {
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
