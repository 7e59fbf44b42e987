package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/node/kernel"
)

var verdictLabels = map[wire.Verdict]string{
	wire.Issued: "issued", wire.Redirected: "redirected", wire.Refused: "refused",
	wire.UnknownTenant: "unknown_tenant", wire.Malformed: "malformed", wire.WrongCluster: "wrong_cluster",
	wire.Forbidden: "forbidden", wire.Parked: "parked", wire.Bounded: "bounded",
}

var reasonLabels = map[wire.Reason]string{
	wire.NoLease: "no_lease", wire.NoPrimary: "no_primary", wire.Sealed: "sealed", wire.CeilingReached: "ceiling_reached",
	wire.Behind: "behind", wire.NoStore: "no_store", wire.Overloaded: "overloaded", wire.Suspended: "suspended",
	wire.Confirming: "confirming", wire.Forwarding: "forwarding", wire.OverShare: "over_share", wire.OverLimit: "over_limit",
	wire.FalseMilestone: "false_milestone", wire.OldVersion: "old_version", wire.PathUnproved: "path_unproved", wire.Drill: "drill",
	wire.Repeated: "repeated", wire.Moved: "moved", wire.Arriving: "arriving", wire.OtherCell: "other_cell", wire.Namesakes: "namesakes",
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

// Scrape holds the metrics of one request for /metrics. Everything is read when the request comes.
type Scrape []prometheus.Metric

// Gauge adds one value. label holds the labels' names, followed by their values.
func (s *Scrape) Gauge(name, help string, value float64, label ...string) {
	s.add(prometheus.GaugeValue, name, help, value, label)
}

// Counter is like Gauge.
func (s *Scrape) Counter(name, help string, value uint64, label ...string) {
	s.add(prometheus.CounterValue, name, help, float64(value), label)
}

func (s *Scrape) add(kind prometheus.ValueType, name, help string, value float64, label []string) {
	half := len(label) / 2
	*s = append(*s, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, label[:half], nil), kind, value, label[half:]...))
}

// Describe implements prometheus.Collector. Describing no metric makes this an unchecked collector, whose set of
// metrics may change as a member gains and loses the leadership.
func (*Shell) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. No label names a tenant, a group or a server.
func (s *Shell) Collect(out chan<- prometheus.Metric) {
	var all Scrape
	s.Measure(&all)
	s.measureRequests(&all)
	s.measureConnections(&all)
	s.measureCertificates(&all)
	kernel.Meter(s.Endpoint.Overflows).Collect(out)
	for _, metric := range all {
		out <- metric
	}
}

func (s *Shell) measureRequests(to *Scrape) {
	var c counts
	s.Do(func(now clock.Instant) {
		c = s.counts
		to.Gauge("tso_peers_without_datagrams", "Peers that get none of this process's datagrams, and so are sent copies over TCP.", float64(s.Paths.copying(now)))
	})
	for verdict, label := range verdictLabels {
		to.Counter("tso_replies_total", "Replies to clients' requests for timestamps. A parked request is counted again when it is answered.", c.replies[verdict], "verdict", label)
	}
	for reason, label := range reasonLabels {
		to.Counter("tso_refusals_total", "Replies that were refusals. Clients ask again.", c.refusals[reason], "reason", label)
	}
	to.Counter("tso_shed_total", "Requests dropped or refused in a flood.", c.shed)
	to.Counter("tso_datagrams_total", "Datagrams of requests received from clients.", c.datagrams)
	to.Counter("tso_datagram_requests_total", "Requests in those datagrams.", c.requests)
	to.Gauge("tso_longest_step_seconds", "The longest that one event has kept all others waiting, since the process started.", c.longestStep.Seconds())
}

func (s *Shell) measureConnections(to *Scrape) {
	for kind, used := range s.Endpoint.Pools().Connections() {
		to.Gauge("tso_connections", "Open incoming connections.", float64(used.Places), "of", kind)
		to.Gauge("tso_connection_memory_bytes", "The memory that they are charged for. --client-memory limits the clients'.", float64(used.Bytes), "of", kind)
	}
	for kind := range ids.Shortages {
		to.Counter("tso_connections_dropped_total", "Connections closed because of a shortage.", s.Endpoint.Pools().Dropped(kind), "short_of", kind.String())
	}
	to.Counter("tso_handshakes_total", "Incoming TLS handshakes that succeeded. Each new client takes one.", s.Endpoint.Handshakes())
}

func (s *Shell) measureCertificates(to *Scrape) {
	credentials, self, revoked := s.Network.Credentials, "", 0
	if credentials != nil {
		self, revoked = s.Endpoint.Address(), len(credentials.Revoked.List())
	}
	const name, help = "tso_certificate_expiry_timestamp_seconds", "When a certificate expires, in Unix time; +Inf if there is none."
	expiries := credentials.Expiries()
	to.Gauge(name, help, unixOrInfinity(expiries.Own), "of", "holder", "process", self)
	to.Gauge(name, help, unixOrInfinity(expiries.Authority), "of", "holder", "authority", "")
	to.Gauge(name, help, unixOrInfinity(expiries.Caller.Expires), "of", "holder", "caller", expiries.Caller.Name)
	to.Gauge("tso_revoked_keys", "The keys of revoked certificates that this process refuses.", float64(revoked))
}

func unixOrInfinity(t time.Time) float64 {
	if t.IsZero() {
		return math.Inf(1)
	}
	return float64(t.Unix())
}

// OneIf returns the value of a gauge that says yes or no.
func OneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
