package packets

import (
	"fmt"
	"testing"
	"time"
)

// A primary renews its lease in datagrams, but has its ceilings raised over a link. Without TCP it needs another way, or a successor.
func TestTimestampsStayNearRealTimeThoughAFarPrimaryLosesTCP(t *testing.T) {
	lagWithoutTCP(t, func(r *rig) []host { return []host{r.primary()} })
}

// No successor would be better off, and the ceilings run out long before a tunnel is open.
func TestTimestampsStayNearRealTimeThoughAllFarServersLoseTCP(t *testing.T) {
	lagWithoutTCP(t, func(r *rig) []host { return r.servers })
}

// Each successor must hear of its groups, and raise more ceilings than one datagram holds.
func TestFarPrimaryDiesJustAsAllServersLoseTCP(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a minute")
	}
	r := start(t, shape{groups: 360, tenants: 360})
	if r == nil {
		return
	}
	r.operate("group", "pin", "1")
	primary := r.primary()
	r.set(weather{storeDelay: 600 * time.Millisecond})
	r.owesThroughout(r.client, promise, "the start")
	r.blockTCP(r.servers)
	r.kill(primary)
	r.owesThroughout(r.client, promise, "the primary died")
}

func (r *rig) blockTCP(hosts []host) {
	r.run("nft", "add table inet lag; add chain inet lag out { type filter hook output priority 0; }")
	for _, h := range hosts {
		r.Logf("host %d loses TCP", h)
		r.run("nft", fmt.Sprintf("add rule inet lag out ip saddr 10.0.0.%d ip protocol tcp drop", h))
		r.run("nft", fmt.Sprintf("add rule inet lag out ip daddr 10.1.0.%d ip protocol tcp drop", h))
	}
}

func lagWithoutTCP(t *testing.T, blocked func(*rig) []host) {
	const toStore = 600 * time.Millisecond
	if testing.Short() {
		t.Skip("takes a minute")
	}
	r := start(t, shape{memberFlags: []string{"--lease", "30ms"}})
	if r == nil {
		return
	}
	r.operate("group", "pin", "1")
	r.set(weather{storeDelay: toStore})
	r.owesThroughout(r.client, 2*promise, "the start") // A new cluster is ahead for a while, which would hide a lag.
	r.blockTCP(blocked(r))
	var greatest, lastLate time.Duration
	for began := time.Now(); time.Since(began) < 4*promise; time.Sleep(20 * time.Millisecond) {
		asked := time.Now()
		ts, err := r.client.Next(r.within(promise), 1)
		if err != nil {
			t.Fatal(err)
		}
		lag := asked.Sub(ts.Time()) - toStore // A server's time is late by the way from the store.
		greatest = max(greatest, lag)
		if lag >= time.Second {
			lastLate = asked.Sub(began)
		}
	}
	t.Logf("the greatest lag was %v, and host %d is the primary", greatest, r.primary())
	if greatest >= time.Second {
		t.Errorf("timestamps were up to %v behind real time, until %v after TCP was lost", greatest, lastLate)
	}
}
