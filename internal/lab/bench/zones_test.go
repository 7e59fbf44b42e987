package bench

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestHomeZonesKeepEachTenantInOneZoneWithItsShareOfTheLoad(t *testing.T) {
	const arrivals = 200_000
	for _, tenants := range []int{1, 4, 40_000} {
		w := NewWorkload(500, tenants, 1000)
		w.Seed, w.HomeZones, w.Zones = 1, true, make([]Zone, 3)
		homes, byZone, byTenant := map[uint64]int{}, [3]float64{}, map[uint64]float64{}
		for s, i := newSchedule(w), 0; i < arrivals; i++ {
			a := s.next()
			if home, seen := homes[a.tenant]; seen && home != a.client%3 {
				t.Fatalf("tenant %d of %d is used in zones %d and %d", a.tenant, tenants, home, a.client%3)
			}
			homes[a.tenant] = a.client % 3
			byZone[a.client%3] += 1.0 / arrivals
			byTenant[a.tenant] += 1.0 / arrivals
		}
		harmonic := 0.0
		for rank := range tenants {
			harmonic += 1 / float64(rank+1)
		}
		ranked, _ := w.rank()
		if got := byTenant[ranked[0]]; math.Abs(got-1/harmonic) > 0.01 {
			t.Errorf("the busiest of %d tenants has %.3f of the load; want %.3f", tenants, got, 1/harmonic)
		}
		if tenants > 4 && max(byZone[0], byZone[1], byZone[2]) > 0.345 {
			t.Errorf("the zones have %v of the load; want a third each", byZone)
		}
	}
}

func TestThePartsOfAScheduleAddUpToItsRate(t *testing.T) {
	for _, home := range []bool{false, true} {
		w := NewWorkload(10, 2, 100_000)
		w.Seed, w.HomeZones, w.Zones = 1, home, make([]Zone, 3)
		whole, requests := newSchedule(w), 0.0
		for i := range 3 {
			for part := whole.everyNth(i, 3); part != nil && part.next().at < time.Second; {
				requests += requestsPerTransaction
			}
		}
		if math.Abs(requests/w.Rate-1) > 0.02 {
			t.Errorf("with home zones %v, three parts offer %v requests a second; want %v", home, requests, w.Rate)
		}
	}
}

func TestCombinationsThatCannotWorkAreRefusedWithTheReason(t *testing.T) {
	running := []string{"127.0.0.1:1"}
	for reason, change := range map[string]func(*Config){
		"":                       func(c *Config) { c.Raw, c.ZoneRTT, c.Workload.HomeZones, c.Rivals.Echo = true, 1, true, true },
		"only datagrams":         func(c *Config) { c.Raw, c.Via = true, "http" },
		"PD's protocol":          func(c *Config) { c.Raw, c.Rivals.PD = true, running[0] },
		"needs no goroutine":     func(c *Config) { c.Raw, c.Workload.BatchAbove = true, 1 },
		"without --raw":          func(c *Config) { c.Workload.RawThreads = 2 },
		"-1ns, and must be from": func(c *Config) { c.ZoneRTT = -1 },
		"from 0 to 400ms":        func(c *Config) { c.ZoneRTT = time.Second },
		"already running":        func(c *Config) { c.ZoneRTT, c.Store = 1, running },
		"with --client-zones":    func(c *Config) { c.Workload.HomeZones, c.Store = true, running },
		"from 2 to 16":           func(c *Config) { c.ZoneRTT, c.Cluster.Zones = 1, 0 },
		"only zone-1 to zone-3":  func(c *Config) { c.ZoneRTT, c.Workload.Zones = 1, []Zone{{Name: "east"}} },
		"an agent cannot choose": func(c *Config) { c.ZoneRTT, c.Via, c.Agents = 1, "http", 1 },
		"echoes are in no zone":  func(c *Config) { c.ZoneRTT, c.Rivals.EchoAt = 1, running },
		"a majority outlives":    func(c *Config) { c.ZoneRTT, c.Fault.Name = 1, "kill-zone" },
	} {
		c := Config{Workload: NewWorkload(3, 3, 100), Duration: time.Second, Groups: 1, Cluster: cluster.Config{Zones: 3}}
		change(&c)
		if err := c.validate(); (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v; want the reason %q", err, reason)
		}
	}
}
