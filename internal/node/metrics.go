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
	wire.Forbidden: "forbidden",
}

// counts are kept under the shell's lock, where they cost a request no atomic operation.
type counts struct {
	replies [1 << 8]uint64 // By verdict.
	shed    uint64
}

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

func (s *shell) exportCounts() {
	for verdict, label := range verdictLabels {
		s.counter(prometheus.CounterOpts{
			Name: "tso_replies_total", Help: "Replies to requests for timestamps.", ConstLabels: prometheus.Labels{"verdict": label},
		}, &s.counts.replies[verdict])
	}
	s.counter(prometheus.CounterOpts{Name: "tso_shed_total", Help: "Requests given up on because of overload."}, &s.counts.shed)
}

func (s *shell) counter(options prometheus.CounterOpts, count *uint64) {
	s.registry.MustRegister(prometheus.NewCounterFunc(options, s.locked(func(clock.Instant) float64 { return float64(*count) })))
}

// gauge exports a value that is read from the core at each scrape.
func (s *shell) gauge(name, help string, read func(now clock.Instant) float64) {
	s.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, s.locked(read)))
}

func (s *shell) locked(read func(now clock.Instant) float64) func() float64 {
	return func() (value float64) {
		s.do(func(now clock.Instant) { value = read(now) })
		return value
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
