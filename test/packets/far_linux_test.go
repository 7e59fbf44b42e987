package packets

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// No process fails, and nothing is lost.
func TestStoreKeepsItsLeaderThoughItsMembersPathsHaveJitter(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	r := start(t, shape{groups: 60, tenants: 60})
	if r == nil {
		return
	}
	r.set(weather{memberJitter: 500 * time.Millisecond})
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		asked := time.Now()
		ts, err := r.client.Next(r.within(promise), 1)
		if err != nil {
			t.Fatalf("not served: %v", err)
		}
		if lag := asked.Sub(ts.Time()); lag >= 2*time.Second {
			t.Fatalf("a timestamp is %v behind real time", lag)
		}
	}
	elections := 0
	for _, h := range r.members {
		elections = max(elections, strings.Count(r.processes[h].Log(), "the store has a leader"))
	}
	if elections > 10 {
		t.Errorf("a member found a leader anew %d times", elections)
	}
}

func TestFarServersServeSoonAfterTheyRestart(t *testing.T) {
	if knownbug.ExpectSlow(t, `after the servers restarted: (LATE|NOT SERVED)`) {
		return
	}
	r := start(t, shape{})
	if r == nil {
		return
	}
	r.set(weather{storeDelay: 950 * time.Millisecond})
	r.owesThroughout(r.client, promise, "the start")
	r.kill(r.servers...)
	r.start(r.servers...)
	r.owes(r.client, "the servers restarted")
}
