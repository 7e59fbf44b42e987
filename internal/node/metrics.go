package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/wire"
)

var verdictLabels = map[wire.Verdict]string{
	wire.Issued: "issued", wire.Redirected: "redirected", wire.Refused: "refused",
	wire.UnknownTenant: "unknown_tenant", wire.Malformed: "malformed", wire.WrongCluster: "wrong_cluster",
	wire.Forbidden: "forbidden", wire.Parked: "parked",
}

var reasonLabels = map[wire.Reason]string{
	wire.NoLease: "no_lease", wire.NoPrimary: "no_primary", wire.Sealed: "sealed", wire.CeilingReached: "ceiling_reached",
	wire.Behind: "behind", wire.NoStore: "no_store", wire.Overloaded: "overloaded", wire.Suspended: "suspended",
	wire.Confirming: "confirming", wire.Forwarding: "forwarding", wire.OverShare: "over_share", wire.OverLimit: "over_limit",
}

// counts holds the shell's counters. The core's lock guards them, so counting a request needs no atomic operation.
type counts struct {
	replies  [1 << 8]uint64 // By verdict.
	refusals [1 << 8]uint64 // By reason.
	shed     uint64

	datagrams, requests uint64 // Clients' datagrams, and the requests in them.

	longestStep time.Duration
}

// batchCounts is what a reader counts before it takes the core's lock.
type batchCounts struct {
	datagrams, requests uint64
	shed, forbidden     uint64
}

func (c *counts) addBatch(batch *batchCounts) {
	c.datagrams += batch.datagrams
	c.requests += batch.requests
	c.shed += batch.shed
	c.replies[wire.Forbidden] += batch.forbidden
}

func (c *counts) add(reply *wire.Reply) {
	c.replies[reply.Verdict]++
	if reply.Verdict == wire.Refused {
		c.refusals[reply.Reason]++
	}
}

func (s *shell) exportCounts() {
	for verdict, label := range verdictLabels {
		s.counter(prometheus.CounterOpts{
			Name: "tso_replies_total", Help: "Replies to clients' requests for timestamps. A parked request is counted again when it is answered.", ConstLabels: prometheus.Labels{"verdict": label},
		}, &s.counts.replies[verdict])
	}
	for reason, label := range reasonLabels {
		s.counter(prometheus.CounterOpts{
			Name: "tso_refusals_total", Help: "Replies that were refusals. Clients ask again.", ConstLabels: prometheus.Labels{"reason": label},
		}, &s.counts.refusals[reason])
	}
	s.counter(prometheus.CounterOpts{Name: "tso_shed_total", Help: "Requests dropped or refused because of overload."}, &s.counts.shed)
	s.counter(prometheus.CounterOpts{Name: "tso_datagrams_total", Help: "Datagrams of requests received from clients."}, &s.counts.datagrams)
	s.counter(prometheus.CounterOpts{Name: "tso_datagram_requests_total", Help: "Requests in those datagrams."}, &s.counts.requests)
	s.gauge("tso_peers_without_datagrams", "Peers that get none of this process's datagrams, and so are sent copies over TCP.",
		func(now clock.Instant) float64 { return float64(s.paths.copying(now)) })
	s.gauge("tso_longest_step_seconds", "The longest that one event has kept all others waiting, since the process started.",
		func(clock.Instant) float64 { return s.counts.longestStep.Seconds() })
}

func (n *serverNode) exportForwarding() {
	n.registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "tso_server_forwarded_total", Help: "Requests that this server has forwarded to their tenants' primaries."},
		n.locked(func(clock.Instant) float64 { return float64(n.server.Forwarded()) })))
	n.gauge("tso_server_busy_tenants", "Tenants of this primary that are so busy that their clients are sent to forwarders.",
		func(clock.Instant) float64 { return float64(n.server.BusyTenants()) })
}

// exportParked exports the core's own histogram, which needs no atomic operation.
func (n *serverNode) exportParked() {
	desc := prometheus.NewDesc("tso_server_parked_seconds", "The waits of requests that could not be answered at once.", nil, nil)
	n.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		var parked server.ParkedHistogram
		n.do(func(clock.Instant) { parked = n.server.Parked() })
		buckets := map[float64]uint64{}
		for i, bound := range server.ParkedBounds {
			buckets[bound.Seconds()] = parked.Within[i]
		}
		out <- prometheus.MustNewConstHistogram(desc, parked.Count, parked.Sum.Seconds(), buckets)
	}))
}

func (s *shell) counter(options prometheus.CounterOpts, count *uint64) {
	s.registry.MustRegister(prometheus.NewCounterFunc(options, s.locked(func(clock.Instant) float64 { return float64(*count) })))
}

// gauge exports a value that is read from the core at each scrape.
func (s *shell) gauge(name, help string, read func(now clock.Instant) float64) {
	s.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, s.locked(read)))
}

// locked returns a function that calls read under the core's lock.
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
