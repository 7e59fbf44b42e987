package serve

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestEachWaitIsCountedInEveryBucketThatHoldsIt(t *testing.T) {
	var h waitHistogram
	for _, wait := range []time.Duration{0, time.Millisecond, 4 * time.Millisecond, 2 * time.Second} {
		h.observe(wait)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { out <- h.metric() }))
	got := assert.Must(registry.Gather())[0].Metric[0].Histogram
	var within []uint64
	for _, bucket := range got.Bucket {
		within = append(within, bucket.GetCumulativeCount())
	}
	if !slices.Equal(within, []uint64{2, 3, 3, 3, 3, 3}) || got.GetSampleCount() != 4 || got.GetSampleSum() != 2.005 {
		t.Errorf("exported %v", got)
	}
}
