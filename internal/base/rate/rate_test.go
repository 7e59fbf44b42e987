package rate

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const start = clock.Instant(time.Hour)

func TestBucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	var b Bucket
	allowed := 0
	for now := start; now < start.Add(time.Second); now = now.Add(time.Millisecond) {
		for b.Debt(now) < Cost(5, 100) {
			b.Spend(now, Cost(1, 100))
			allowed++
		}
	}
	if allowed != 105 {
		t.Errorf("a burst of 5 and 100 a second allowed %d in a second", allowed)
	}
}

func TestUnusedTimeCountsOnlyAsFarBackAsTheCallerSays(t *testing.T) {
	var b Bucket
	b.Spend(start.Add(-time.Second), 3*time.Second)
	if debt := b.Debt(start); debt != 2*time.Second {
		t.Errorf("3 s spent with 1 s of credit left a debt of %v", debt)
	}
	b.Refund(time.Second / 2)
	b.Forgive(start.Add(time.Minute))
	if debt := b.Debt(start); debt != 1500*time.Millisecond {
		t.Errorf("after a refund of 0.5 s, the debt is %v", debt)
	}
	b.Forgive(start.Add(time.Second))
	if debt := b.Debt(start); debt != time.Second {
		t.Errorf("after all but 1 s was forgiven, the debt is %v", debt)
	}
}
