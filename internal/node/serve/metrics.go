package serve

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/node"
)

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

func (n *Node) measureServer(to *node.Scrape) {
	n.Do(func(now clock.Instant) {
		core := n.server
		*to = append(*to, n.waits.metric())
		to.Gauge("tso_server_primaries", "Groups that this server leads.", float64(core.Primaries()))
		to.Gauge("tso_server_ready", "1 while this server is registered and holds its lease.", node.OneIf(core.Ready(now) == nil))
		to.Gauge("tso_server_lease_seconds", "The length of this server's latest lease.", core.Lease().Seconds())
		to.Counter("tso_server_forwarded_total", "Requests that this server has forwarded to their tenants' primaries.", core.Forwarded())
		local, crossing := core.RequestsByZone()
		to.Counter("tso_server_same_zone_requests_total", "Requests that this server has served to clients known to be in its zone.", local)
		to.Counter("tso_server_cross_zone_requests_total", "Requests that this server has served to clients known to be in another zone.", crossing)
		to.Gauge("tso_server_busy_tenants", "Tenants of this primary that are so busy that their clients are sent to forwarders.", float64(core.BusyTenants()))
	})
}
