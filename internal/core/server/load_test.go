package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

func TestMeterFindsTheHottestTenantAndThenCountsIt(t *testing.T) {
	now := clock.Instant(1)
	m := meter{since: now}
	twoSeconds := func() msg.GroupLoad {
		for other := range ids.TenantID(100) {
			m.vote(7, 0)
			m.vote(7, 0)
			m.vote(100+other, 0)
			m.requests += 3
		}
		now = now.Add(2 * time.Second)
		return m.endInterval(1, now)
	}
	if got, want := twoSeconds(), (msg.GroupLoad{Group: 1, Rate: 150}); got != want {
		t.Errorf("the first report is %+v; want %+v", got, want)
	}
	if got, want := twoSeconds(), (msg.GroupLoad{Group: 1, Rate: 150, Hottest: 7, HottestRate: 100}); got != want {
		t.Errorf("the second report is %+v; want %+v", got, want)
	}
}

func TestOneTenantsWordDoesNotMakeAServerCongested(t *testing.T) {
	const liarsGroup, otherGroup = 1, 65
	var c congestion
	c.count(otherGroup, false)
	for range 10 * leastCongestion {
		c.count(liarsGroup, true)
	}
	if c.high() {
		t.Error("the server believed the only group whose clients said that they saw a queue")
	}
	c.count(otherGroup, true)
	if !c.high() {
		t.Error("the server did not believe the clients of all its groups")
	}
}
