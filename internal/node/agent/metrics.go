package agent

import (
	"context"
	"errors"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/net/udp"
	"github.com/ledgerline/tso/internal/node/kernel"
)

// metrics holds what the agent measures: the waits of its callers, whatever their protocol.
type metrics struct {
	collectors               []prometheus.Collector
	issued, timedOut, failed prometheus.Observer
}

func newMetrics(stats func() tso.Stats) *metrics {
	messages := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "tso_agent_messages_total", Help: "Batches of requests sent to the cluster, retries included."},
		func() float64 { return float64(stats().Messages) })
	stepsBack := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "tso_agent_steps_back_total", Help: "Answers at or below a timestamp that the agent had already returned."},
		func() float64 { return float64(stats().StepsBack) })
	waits := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tso_agent_wait_seconds", Help: "The waits of calls for timestamps, by their outcome.",
		Buckets: []float64{0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10},
	}, []string{"outcome"})
	return &metrics{
		collectors: []prometheus.Collector{messages, stepsBack, waits, kernel.Meter(udp.PolledOverflows)},
		issued:     waits.WithLabelValues("issued"), timedOut: waits.WithLabelValues("timed_out"), failed: waits.WithLabelValues("failed"),
	}
}

func (m *metrics) observe(call tso.Call) {
	switch {
	case call.Err == nil:
		m.issued.Observe(call.Wait.Seconds())
	case errors.Is(call.Err, context.DeadlineExceeded):
		m.timedOut.Observe(call.Wait.Seconds())
	default:
		m.failed.Observe(call.Wait.Seconds())
	}
}

func listenForScrapes(at string) (net.Listener, error) {
	at, err := address.ParseListen(address.NoPort, at)
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", at)
}
