package node

import (
	"math"
	"slices"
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
	wire.Repeated: "repeated",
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

// waitBounds are the upper bounds of waitHistogram's buckets.
var waitBounds = [...]time.Duration{time.Millisecond, 5 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, time.Second}

// waitHistogram counts the wait of every parked request. The core's lock guards it, as it does counts.
type waitHistogram struct {
	buckets [len(waitBounds) + 1]uint64 // The last has no bound.
	seconds float64
}

func (h *waitHistogram) observe(wait time.Duration) {
	bucket, _ := slices.BinarySearch(waitBounds[:], wait)
	h.buckets[bucket]++
	h.seconds += wait.Seconds()
}

func (h *waitHistogram) metric() prometheus.Metric {
	count, within := uint64(0), map[float64]uint64{}
	for i, bound := range waitBounds {
		count += h.buckets[i]
		within[bound.Seconds()] = count
	}
	desc := prometheus.NewDesc("tso_server_parked_seconds", "The waits of requests that could not be answered at once.", nil, nil)
	return prometheus.MustNewConstHistogram(desc, count+h.buckets[len(waitBounds)], h.seconds, within)
}

// scrape holds the metrics of one request for /metrics. Everything is read when the request comes.
type scrape []prometheus.Metric

// gauge adds one value. label holds the labels' names, followed by their values.
func (s *scrape) gauge(name, help string, value float64, label ...string) {
	s.add(prometheus.GaugeValue, name, help, value, label)
}

func (s *scrape) counter(name, help string, value uint64, label ...string) {
	s.add(prometheus.CounterValue, name, help, float64(value), label)
}

func (s *scrape) add(kind prometheus.ValueType, name, help string, value float64, label []string) {
	half := len(label) / 2
	*s = append(*s, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, label[:half], nil), kind, value, label[half:]...))
}

// Describe implements prometheus.Collector. Describing no metric makes this an unchecked collector, whose set of
// metrics may change as a member gains and loses the leadership.
func (*shell) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. No label names a tenant, a group or a server.
func (s *shell) Collect(out chan<- prometheus.Metric) {
	var all scrape
	s.measure(&all)
	s.measureRequests(&all)
	s.measureConnections(&all)
	s.measureCertificates(&all)
	kernel.Meter(s.endpoint.Overflows).Collect(out)
	for _, metric := range all {
		out <- metric
	}
}

func (s *shell) measureRequests(to *scrape) {
	var c counts
	s.do(func(now clock.Instant) {
		c = s.counts
		to.gauge("tso_peers_without_datagrams", "Peers that get none of this process's datagrams, and so are sent copies over TCP.", float64(s.paths.copying(now)))
	})
	for verdict, label := range verdictLabels {
		to.counter("tso_replies_total", "Replies to clients' requests for timestamps. A parked request is counted again when it is answered.", c.replies[verdict], "verdict", label)
	}
	for reason, label := range reasonLabels {
		to.counter("tso_refusals_total", "Replies that were refusals. Clients ask again.", c.refusals[reason], "reason", label)
	}
	to.counter("tso_shed_total", "Requests dropped or refused in a flood.", c.shed)
	to.counter("tso_datagrams_total", "Datagrams of requests received from clients.", c.datagrams)
	to.counter("tso_datagram_requests_total", "Requests in those datagrams.", c.requests)
	to.gauge("tso_longest_step_seconds", "The longest that one event has kept all others waiting, since the process started.", c.longestStep.Seconds())
}

func (s *shell) measureConnections(to *scrape) {
	for kind, used := range s.endpoint.Connections() {
		to.gauge("tso_connections", "Open incoming connections.", float64(used.Places), "of", kind)
		to.gauge("tso_connection_memory_bytes", "The memory that they are charged for. --client-memory limits the clients'.", float64(used.Bytes), "of", kind)
	}
	for kind := range ids.Shortages {
		to.counter("tso_connections_dropped_total", "Connections closed because of a shortage.", s.endpoint.Dropped(kind), "short_of", kind.String())
	}
	to.counter("tso_handshakes_total", "Incoming TLS handshakes that succeeded. Each new client takes one.", s.endpoint.Handshakes())
}

func (s *shell) measureCertificates(to *scrape) {
	credentials, self, revoked := s.network.Credentials, "", 0
	if credentials != nil {
		self, revoked = s.endpoint.Address(), len(credentials.Revoked.List())
	}
	const name, help = "tso_certificate_expiry_timestamp_seconds", "When a certificate expires, in Unix time; +Inf if there is none."
	expiries := credentials.Expiries()
	to.gauge(name, help, unixOrInfinity(expiries.Own), "of", "holder", "process", self)
	to.gauge(name, help, unixOrInfinity(expiries.Authority), "of", "holder", "authority", "")
	to.gauge(name, help, unixOrInfinity(expiries.Caller.Expires), "of", "holder", "caller", expiries.Caller.Name)
	to.gauge("tso_revoked_keys", "The keys of revoked certificates that this process refuses.", float64(revoked))
}

func (n *serverNode) measureServer(to *scrape) {
	n.do(func(now clock.Instant) {
		core := n.server
		*to = append(*to, n.waits.metric())
		to.gauge("tso_server_primaries", "Groups that this server leads.", float64(core.Primaries()))
		to.gauge("tso_server_ready", "1 while this server is registered and holds its lease.", oneIf(core.Ready(now) == nil))
		to.gauge("tso_server_lease_seconds", "The length of this server's latest lease.", core.Lease().Seconds())
		to.counter("tso_server_forwarded_total", "Requests that this server has forwarded to their tenants' primaries.", core.Forwarded())
		local, crossing := core.RequestsByZone()
		to.counter("tso_server_same_zone_requests_total", "Requests that this server has served to clients known to be in its zone.", local)
		to.counter("tso_server_cross_zone_requests_total", "Requests that this server has served to clients known to be in another zone.", crossing)
		to.gauge("tso_server_busy_tenants", "Tenants of this primary that are so busy that their clients are sent to forwarders.", float64(core.BusyTenants()))
	})
}

func unixOrInfinity(t time.Time) float64 {
	if t.IsZero() {
		return math.Inf(1)
	}
	return float64(t.Unix())
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
