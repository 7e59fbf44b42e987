package sickness

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
)

// sickInStatus returns the problems in which the leader names a sick machine.
func (f *fleet) sickInStatus() []string {
	leader := f.Leader()
	return sim.Where(leader.Member().Status(leader.Perform).Problems, func(p string) bool {
		return strings.HasPrefix(p, "Sick") || strings.HasPrefix(p, "Relieved")
	})
}

// expectNamed demands that whenever an operator looks, the status names that server, and no other.
func (f *fleet) expectNamed(m *sim.Machine, d time.Duration) {
	f.T.Helper()
	for end := f.Now() + d; f.Now() < end; f.Run(f.About(200 * sim.Milli)) {
		said := f.sickInStatus()
		f.Expect(len(said) == 1 && strings.Contains(said[0], " "+string(m.Address)+","), "%v is sick, and the status says %q", m, said)
	}
}

// A server that has lost its groups makes no caller wait, but the operator must still learn that it is of no use.
func TestStatusNamesAThrottledServerUntilItRecovers(t *testing.T) {
	f := newFleet(t, 4, light)
	f.Expect(len(f.sickInStatus()) == 0, "all are healthy, and the status says %q", f.sickInStatus())
	m := sim.Pick(f.Rand, f.Servers...)
	cure := throttled(f, m)
	f.Run(settling)
	f.expectNamed(m, 30*time.Second)
	cure()
	f.Run(10 * time.Second)
	f.Expect(len(f.sickInStatus()) == 0, "it has recovered, and the status says %q", f.sickInStatus())
}

func TestStatusNamesAServerThatCannotCarryItsShare(t *testing.T) {
	f := newFleet(t, 4, 0.4)
	m := sim.Pick(f.Rand, f.Servers...)
	evenly(0.2)(f, m)
	f.Run(settling)
	f.expectNamed(m, 8*time.Second)
}

func TestStatusNamesAThrottledMemberUntilItRecovers(t *testing.T) {
	f := newFleet(t, 4, light)
	m := f.Follower()
	cure := throttled(f, m)
	f.Run(settling)
	for range 20 {
		f.Run(f.About(200 * sim.Milli))
		f.Until("there is a leader", func() bool { return f.Leader() != nil && f.Leader().Running() })
		said := f.sickInStatus()
		f.Expect(len(said) == 1 && strings.Contains(said[0], "store member "+string(m.Address)+"."), "%v is sick, and the status says %q", m, said)
	}
	cure()
	f.Run(settling)
	f.Expect(len(f.sickInStatus()) == 0, "it has recovered, and the status says %q", f.sickInStatus())
}
