package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	// maxZones leaves most of the loopback IPs of a network with zones to its processes.
	maxZones = 16
	// maxZoneRTT is more than between any two regions. With seconds between them, the members never elect a leader.
	maxZoneRTT = 400 * time.Millisecond
)

// Zone is where some of a load's clients are.
type Zone struct {
	Name string     // What they tell the oracle.
	IP   netip.Addr // What they send from, if the run's network tells zones apart.
}

// place is what a Dialer is told, through its context, of the client that it makes.
type place struct {
	Zone
	client int
}

type placeKey struct{}

func placeOf(ctx context.Context) place {
	p, _ := ctx.Value(placeKey{}).(place)
	return p
}

// placed returns the context in which to dial a client.
func (w Workload) placed(ctx context.Context, client int) context.Context {
	p := place{client: client}
	if len(w.Zones) > 0 {
		p.Zone = w.Zones[client%len(w.Zones)]
	}
	return context.WithValue(ctx, placeKey{}, p)
}

// streamSource returns the address from which the zone's clients open streams, or nil.
func (z Zone) streamSource() net.Addr {
	if !z.IP.IsValid() {
		return nil
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(z.IP, 0))
}

// dealAtHome turns draws, which come in order of popularity, into working sets that keep each tenant in one zone. A
// tenant's home is the zone whose clients have had the fewest draws so far. So the sets are about equally large,
// unless one tenant alone has more than a zone's share of the load.
func (w Workload) dealAtHome(random *rand.Rand, draws []uint64) [][]uint64 {
	type home struct {
		clients []int
		draws   []uint64
	}
	homes := make([]*home, min(len(w.Zones), w.Clients))
	for client := range w.Clients {
		i := client % len(w.Zones)
		homes[i] = cmp.Or(homes[i], new(home))
		homes[i].clients = append(homes[i].clients, client)
	}
	var h *home
	for i, tenant := range draws {
		if i == 0 || tenant != draws[i-1] {
			h = slices.MinFunc(homes, func(a, b *home) int { return cmp.Compare(len(a.draws)*len(b.clients), len(b.draws)*len(a.clients)) })
		}
		h.draws = append(h.draws, tenant)
	}
	sets := make([][]uint64, w.Clients)
	for _, h := range homes {
		shuffle(random, h.draws)
		for i, client := range h.clients {
			sets[client] = everyNth(h.draws, i, len(h.clients))
		}
	}
	return sets
}

// zoned reports whether the run's own cluster needs a network with zones.
func (c Config) zoned() bool { return len(c.Store) == 0 && (c.ZoneRTT > 0 || c.Workload.HomeZones) }

// clusterZones returns the zones of the run's own cluster.
func (c Config) clusterZones() (zones []Zone) {
	for i := range min(c.Cluster.Zones, maxZones) {
		zones = append(zones, Zone{cluster.ZoneName(i), cluster.ClientIP(i)})
	}
	return zones
}

// findZones returns the cluster's zones that the workload names, or all if it names none.
func (c Config) findZones() (found []Zone, _ error) {
	all := c.clusterZones()
	if len(c.Workload.Zones) == 0 {
		return all, nil
	}
	for _, named := range c.Workload.Zones {
		i := slices.IndexFunc(all, func(z Zone) bool { return z.Name == named.Name })
		if i < 0 {
			return nil, fmt.Errorf("client-zones names %q, and the cluster has only zone-1 to zone-%d", named.Name, len(all))
		}
		found = append(found, all[i])
	}
	return found, nil
}

func (c Config) validateZones() error {
	err := errors.Join(
		require(c.ZoneRTT >= 0 && c.ZoneRTT <= maxZoneRTT, "zone-rtt", c.ZoneRTT, fmt.Sprint("from 0 to ", maxZoneRTT)),
		require(c.ZoneRTT == 0 || len(c.Store) == 0, "zone-rtt", c.ZoneRTT, "left out when loading a cluster that is already running"),
	)
	if !c.zoned() {
		return err
	}
	zones, members := c.Cluster.Zones, cmp.Or(c.Cluster.Members, cluster.DefaultMembers)
	const with = " with --zone-rtt or --home-zones"
	if zones < 2 || zones > maxZones {
		return require(false, "zones", zones, fmt.Sprint("from 2 to ", maxZones, with))
	}
	_, unknown := c.findZones()
	outside := slices.Concat(c.Rivals.EchoAt, c.ThinEcho.Addresses)
	inOneZone := (members + zones - 1) / zones
	return errors.Join(err, unknown,
		require(c.Agents == 0, "agents", c.Agents, "0"+with+", because an agent cannot choose the IP by which the zones are told apart"),
		require(len(outside) == 0, "echo-at or thin-echo", outside, "left out"+with+", because those echoes are in no zone; use --echo"),
		require(c.Rivals.PD == "", "pd", c.Rivals.PD, "left out"+with+", because PD is in no zone"),
		require(c.Fault.Name != "kill-zone" || inOneZone <= (members-1)/2, "members", members,
			fmt.Sprintf("such that a majority outlives any of the %d zones, as with 6 members in 3, for --fault kill-zone%s", zones, with)),
	)
}

func share(part, all int64) float64 { return float64(part) / float64(max(all, 1)) }

// addTraffic adds what crossed between zones, and how exactly the relay kept time.
func (f *Figures) addTraffic(t cluster.Traffic, relayCPU time.Duration, requests float64) {
	f.addDecimal("cross_zone_share", share(t.Crossing.Packets, t.All.Packets))
	f.addDecimal("cross_zone_client_share", share(t.ClientsCrossing.Packets, t.Clients.Packets))
	f.addDecimal("cross_zone_byte_share", share(t.Crossing.Bytes, t.All.Bytes))
	f.addDecimal("cross_zone_bytes_per_request", float64(t.Crossing.Bytes)/requests)
	f.addWait("relay_lag_p50", t.Lateness.Percentile(0.5))
	f.addWait("relay_lag_p99", t.Lateness.Percentile(0.99))
	f.addDecimal("relay_cpu_us_per_request", relayCPU.Seconds()*1e6/requests)
}
