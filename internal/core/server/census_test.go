package server

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestCensusFindsTheBusiestAmongAMillionAndCountsAWatchedTenantExactly(t *testing.T) {
	const quiet = 777_777
	c, truth := new(census), map[ids.TenantID]uint32{}
	c.watch([]ids.TenantID{quiet}, 1)
	c.endInterval(1)
	count := func(tenant ids.TenantID) {
		c.count(tenant, 1)
		truth[tenant]++
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 1_000_000)
	for i := range 200_000 {
		count(ids.TenantID(zipf.Uint64() + 1))
		if i%50_000 == 0 {
			count(quiet)
		}
	}
	tallies := c.endInterval(2)
	if len(tallies) != msg.BusiestTenants+1 {
		t.Fatalf("%d tenants are reported; want the busiest and the watched one", len(tallies))
	}
	for _, got := range tallies {
		want := truth[got.tenant]
		if got.tenant != quiet && got.tenant > 2*msg.BusiestTenants || got.requests > want || got.requests < want-want/20 {
			t.Errorf("tenant %d is reported with %d requests; it made %d", got.tenant, got.requests, want)
		}
	}
	if later := c.endInterval(clock.Instant(2 * watchTime)); len(later) != 0 {
		t.Errorf("long after anyone asked, %v is still reported", later)
	}
}

func TestWatchingIsBoundedAndKeepsTheLatestAsked(t *testing.T) {
	c := new(census)
	for tenant := range ids.TenantID(1000) {
		c.watch([]ids.TenantID{tenant + 1}, clock.Instant(tenant+1))
	}
	if len(c.watched) != msg.MaxWatched || c.watched[1000] == 0 {
		t.Errorf("the census watches %v", c.watched)
	}
}

func TestAWaitIsReportedForItsOwnTenantAndGroup(t *testing.T) {
	s := begin(t)
	s.pass(time.Second)
	s.Step(s.at, "a", &msg.Message{Watch: []ids.TenantID{2, 3}}) // Another server leads tenant 2.
	s.ask(wire.Request{Tenant: 1})
	s.at = s.at.Add(7 * time.Millisecond)
	s.grant(members...)
	s.grant(members...)
	s.Outbox.Reset()
	s.pass(time.Second)

	at := slices.IndexFunc(s.Outbox.Messages, func(m msg.Addressed) bool { return m.Message.Load != nil })
	load, waited := s.Outbox.Messages[at].Message.Load, msg.Waits{LongestMicros: 7000}
	if got := load.Tenants; len(got) != 2 || got[0].Tenant != 1 || got[0].Waits != waited || got[1] != (msg.TenantLoad{Tenant: 3, Group: 1}) {
		t.Errorf("the tenants' load is %+v; want tenant 1 with its wait, and an idle tenant 3", got)
	}
	if load.Groups[0].Waits != waited {
		t.Errorf("the group's load is %+v; want the wait", load.Groups[0])
	}
}

func BenchmarkCensus(b *testing.B) {
	for name, tenants := range map[string]uint64{"667 tenants": 667, "4M tenants": 4_000_000} {
		c, random := new(census), rand.New(rand.NewPCG(1, 2))
		asking := make([]ids.TenantID, 1<<16)
		for i := range asking {
			asking[i] = ids.TenantID(60*random.Uint64N(tenants) + 1)
		}
		b.Run("a request among "+name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				c.count(asking[i%len(asking)], 1)
			}
		})
		b.Run("the busiest among "+name, func(b *testing.B) {
			for b.Loop() {
				c.busiest()
			}
		})
	}
}
