package fleets

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// With no fault, each of these takes over half of its members' time.
var (
	thousand = shape{servers: 1000, callsPerSecond: 2000, cores: 0.8, lanes: lease.MaxLanes}
	hundreds = shape{servers: 290, callsPerSecond: 3000, cores: 0.3, lanes: 1}
)

func TestThousandServersAreBackWithinTenSecondsOfABlackout(t *testing.T) {
	f := newFleet(t, thousand)
	f.recoversFrom(func() { f.blackOut(slices.Concat(f.Members, f.Servers)) })
}

func TestSmallMembersRecoverFromABlackoutOfEverything(t *testing.T) {
	f := newFleet(t, hundreds)
	f.recoversFrom(func() { f.blackOut(slices.Concat(f.Members, f.Servers)) })
}

func TestSmallMembersRecoverFromABlackoutOfTheStore(t *testing.T) {
	f := newFleet(t, hundreds)
	f.recoversFrom(func() { f.blackOut(f.Members) })
}

func TestSmallMembersRecoverFromAPauseAndStayWell(t *testing.T) {
	f := newFleet(t, hundreds)
	f.recoversFrom(func() {
		scene.Each(f.Members, (*sim.Machine).Pause)
		f.Run(2 * time.Second)
		scene.Each(f.Members, (*sim.Machine).Resume)
	})
	term := f.Catalog().Applied.Term
	for range 5 {
		f.second()
	}
	f.Expect(f.Catalog().Applied.Term == term, "the store changed its leader %d times", f.Catalog().Applied.Term-term)
}
