package agent

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso"
)

// newMetrics returns the agent's metrics, and the observer through which the client feeds them.
func newMetrics(stats func() tso.Stats) ([]prometheus.Collector, func(tso.Call)) {
	messages := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "tso_agent_messages_total", Help: "Batches of requests sent to the cluster, retries included."},
		func() float64 { return float64(stats().Messages) })
	waits := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tso_agent_wait_seconds", Help: "The waits of calls for timestamps, by their outcome.",
		Buckets: []float64{0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3},
	}, []string{"outcome"})
	issued, timedOut, failed := waits.WithLabelValues("issued"), waits.WithLabelValues("timed_out"), waits.WithLabelValues("failed")
	return []prometheus.Collector{messages, waits}, func(call tso.Call) {
		switch {
		case call.Err == nil:
			issued.Observe(call.Wait.Seconds())
		case errors.Is(call.Err, context.DeadlineExceeded):
			timedOut.Observe(call.Wait.Seconds())
		default:
			failed.Observe(call.Wait.Seconds())
		}
	}
}
