package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/wire"
)

var verdictLabels = map[wire.Verdict]string{
	wire.Issued: "issued", wire.Redirected: "redirected", wire.Refused: "refused",
	wire.UnknownTenant: "unknown_tenant", wire.Malformed: "malformed", wire.WrongCluster: "wrong_cluster",
}

type metrics struct {
	registry *prometheus.Registry
	replies  map[wire.Verdict]prometheus.Counter
}

func newMetrics() *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), replies: map[wire.Verdict]prometheus.Counter{}}
	replies := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "tso_replies_total", Help: "Replies to requests for timestamps.",
	}, []string{"verdict"})
	for verdict, label := range verdictLabels {
		m.replies[verdict] = replies.WithLabelValues(label)
	}
	m.registry.MustRegister(replies, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) answered(reply *wire.Reply) {
	if counter := m.replies[reply.Verdict]; counter != nil {
		counter.Inc()
	}
}

// gauge exports a value that is read from the core at each scrape.
func (s *shell) gauge(name, help string, read func(now clock.Instant) float64) {
	s.metrics.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (value float64) {
		s.do(func(now clock.Instant) { value = read(now) })
		return value
	}))
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
