package walltime

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The log's time stood still for the 20 s in which the clocks were set back.
func TestMemberThatStartedUnderLongSlowClocksFollowsThemBack(t *testing.T) {
	if knownbug.Expect(t, `the member keeps the slow time`) {
		return
	}
	const slow = someTime - hour
	c := heard(slow, slow, slow, slow)
	c.Tick(someInstant, someTime-20*stamp.Second)
	for range 2 {
		for _, address := range []ids.Address{"b", "c", "d"} {
			c.NotePeer(someInstant, address, Reading{someTime, someInstant}, someInstant+1, 0)
		}
	}
	if got := c.Time(someInstant); got != someTime {
		t.Errorf("the member keeps the slow time: %v, where the others have %v", got, someTime)
	}
}
