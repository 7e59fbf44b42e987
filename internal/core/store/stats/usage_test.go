package stats

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

func TestLoadReportsTakeBoundedMemory(t *testing.T) {
	var kept loadReports
	for second := range clock.Instant(1000) {
		kept.add(Report{Arrived: 1 + second*clock.Instant(time.Second)})
	}
	if len(kept.list) != MaxSamples {
		t.Errorf("%d small reports are kept; want %d", len(kept.list), MaxSamples)
	}
	huge := Report{Arrived: kept.list[MaxSamples-1].Arrived, Load: msg.Load{Groups: make([]msg.Usage, 100_000)}}
	for range 10 {
		kept.add(huge)
	}
	if len(kept.list) != 2 {
		t.Errorf("%d reports are kept, with %d records; want %d at most", len(kept.list), kept.records, maxRecords)
	}
}

// The tenants beyond the limit are not counted, so a server's key could otherwise fill a member's memory with them.
func TestAMemberKeepsNoMoreOfALoadReportThanItCounts(t *testing.T) {
	var past History
	past.Add(1, &msg.Load{Server: "s:0", Tenants: make([]msg.Usage, 100_000)})
	if kept := past.reports; cap(kept.list[0].Tenants) > 2*kept.records {
		t.Errorf("%d records are counted, and the memory of %d is kept", kept.records, cap(kept.list[0].Tenants))
	}
}
