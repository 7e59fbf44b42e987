package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
)

// Seed 407 showed this. The primary's raises never reach the store. Now and then its grants are delayed, by no more
// than a working link may add, but for longer than it takes to miss a few under the shortest lease.
func TestPrimaryThatCannotRaiseIsReplacedThoughItsGrantsComeUnevenly(t *testing.T) {
	s := newScenario(t, withLease(lease.Min))
	primary := s.Primary(2)
	s.Disturb([]*Machine{primary}, s.Members, Noise{Loss: 1, Only: proposals})
	var delayGrants func()
	delayGrants = func() {
		s.After(50*ms, s.Disturb(s.Members, s.Servers, Noise{Lag: tolerableDelay}))
		s.After(time.Second, delayGrants)
	}
	delayGrants()
	s.failOver(2, primary)
	s.served()
}
