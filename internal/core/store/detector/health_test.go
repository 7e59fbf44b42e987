package detector

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/grant"
)

// queueUp lets every server read a rate for a second, and the first read less behind a growing queue. It reports whether that one is suspected.
func (f *fleet) queueUp(rate uint64) bool {
	interval := lease.Interval(lease.Min)
	for took := time.Duration(0); took < time.Second; took += interval {
		f.now, f.round = f.now.Add(interval), f.round+1
		j := f.At(f.now, f.catalog)
		for i, c := range f.All() {
			renew := msg.Renew{Round: f.round, Completed: f.round - 1, Length: lease.Min, View: f.catalog.Changed, Ready: true, HasSymptoms: true}
			renew.Symptoms.Rate = rate
			if i == 0 {
				renew.Symptoms = msg.Symptoms{Queue: took, Rate: rate / 2}
			}
			j.Observe(c, &grant.Renewal{Renew: renew, From: c.Address, Arrived: f.now, Gap: interval}, 0, ids.Position{})
		}
		if suspects, _ := j.Suspects(0, func(ids.Address) uint64 { return rate }, f.now.Add(time.Hour)); len(suspects) > 0 {
			return true
		}
	}
	return false
}

// Among thousands of quiet clients, the retries that a successor inherits make it sick in turn.
func TestBusyServerIsRelievedAndNotDismissedWhileTheAllowanceIsSpent(t *testing.T) {
	const busy = 10 * harmlessRate
	if !newFleet(6).queueUp(busy) {
		t.Fatal("a weak server was kept, though none had been dismissed")
	}
	f := newFleet(6)
	f.allowanceSpent = f.now
	if f.queueUp(busy) {
		t.Error("a weak server was suspected beyond the allowance")
	}
	if share := f.Health(f.catalog.Servers["s:0"]).Share(); share > 0.5 {
		t.Errorf("it keeps a share of %.2f", share)
	}
	f.run(2*sharedMemory, 0, 0)
	if !f.queueUp(busy) {
		t.Error("it was still kept long afterwards")
	}
}
