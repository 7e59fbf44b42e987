package shed

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A flood has left a backlog in the socket of a reader that is so short of CPU that each answer takes it 2 ms.
func TestStarvedReaderGetsThroughAFloodsBacklogInTime(t *testing.T) {
	const requestsPerRead, reads, slowAnswer = 64 * 11, 40, 2 * time.Millisecond
	var s Shedder
	start := clock.Instant(time.Second)
	now := start
	for range reads {
		for range requestsPerRead {
			now = now.Add(slowAnswer / 100)
			if s.Admit(flooder) {
				now = now.Add(slowAnswer)
			}
		}
		s.NoteRead(now, true)
	}
	if took := now.Sub(start); took > 10*time.Second {
		t.Errorf("a request behind the backlog waited %v", took)
	}
}
