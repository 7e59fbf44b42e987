package member

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadersWhoNeverStopShareFreshValuesAndATenthOfACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, lasts = 5 * time.Millisecond, 10 * time.Second
		var value shared[time.Time]
		var worked time.Duration
		work := func() time.Time {
			defer time.Sleep(cost)
			worked += cost
			return time.Now()
		}
		var reading sync.WaitGroup
		for reader := range time.Duration(200) {
			reading.Go(func() {
				for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(reader * time.Millisecond) {
					asked := time.Now()
					if began := value.get(0, work); began.Before(asked) || time.Since(asked) > 2*(restFactor+1)*cost {
						t.Errorf("a reader waited %v, for a value begun %v after it asked", time.Since(asked), began.Sub(asked))
						return
					}
				}
			})
		}
		reading.Wait()
		if worked > lasts/9 {
			t.Errorf("the member worked for %v of %v", worked, lasts)
		}
	})
}
