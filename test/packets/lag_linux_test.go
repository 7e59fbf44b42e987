package packets

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// A primary renews its lease in datagrams, but has its ceilings raised over a link. Without TCP it needs a tunnel, or a successor.
func TestTimestampsStayNearRealTimeThoughAFarPrimaryLosesTCP(t *testing.T) {
	lagWithoutTCP(t, func(r *rig) []host { return []host{r.primary()} })
}

// No successor would be better off, and a tunnel takes over twelve round trips.
func TestTimestampsStayNearRealTimeThoughAllFarServersLoseTCP(t *testing.T) {
	if knownbug.Expect(t, `behind real time, until|this process is catching up`) {
		return
	}
	lagWithoutTCP(t, func(r *rig) []host { return r.servers })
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
	r.run("nft", "add table inet lag; add chain inet lag out { type filter hook output priority 0; }")
	for _, h := range blocked(r) {
		t.Logf("host %d loses TCP", h)
		r.run("nft", fmt.Sprintf("add rule inet lag out ip saddr 10.0.0.%d ip protocol tcp drop", h))
		r.run("nft", fmt.Sprintf("add rule inet lag out ip daddr 10.1.0.%d ip protocol tcp drop", h))
	}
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
