package walltime

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// The member has only ever seen the slow time, and its own clock still shows that when the others' jump ahead.
func TestMemberThatStartedUnderSlowClocksFollowsThemBackToWhereItsLogHasBeen(t *testing.T) {
	const slow = someTime - hour
	for logged, want := range map[stamp.Timestamp]stamp.Timestamp{someTime: someTime, someTime - hour/2: slow, slow: slow} {
		c := heard(slow, slow, slow, slow)
		c.Tick(someInstant, logged)
		for range 2 {
			for _, address := range []ids.Address{"b", "c", "d"} {
				c.NotePeer(someInstant, address, Reading{someTime, someInstant}, someInstant+1, 0)
			}
		}
		if got := c.Time(someInstant); got != want {
			t.Errorf("with a log that has reached %v, the time is %v; want %v", logged, got, want)
		}
	}
}
