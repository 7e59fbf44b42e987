package shed

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// This is TestStarvedReaderGetsThroughAFloodsBacklogInTime with a flood in which no tenant and no sender stands out.
func TestStarvedReaderGetsThroughAnEvenFloodsBacklogInTime(t *testing.T) {
	const tenants, senders, requestsPerDatagram, datagramsPerRead, reads, slowAnswer = 2000, 500, 11, 64, 40, 2 * time.Millisecond
	var s Shedder
	start := clock.Instant(time.Second)
	now := start
	for datagram := range reads * datagramsPerRead {
		for i := range requestsPerDatagram {
			now = now.Add(slowAnswer / 100)
			if s.AdmitFrom(uint64(datagram%senders), ids.TenantID(1+(datagram*requestsPerDatagram+i)%tenants)) {
				now = now.Add(slowAnswer)
			}
		}
		if (datagram+1)%datagramsPerRead == 0 {
			s.NoteRead(now, true)
		}
	}
	if took := now.Sub(start); took > 10*time.Second {
		t.Errorf("a request behind the backlog waited %v", took)
	}
}
