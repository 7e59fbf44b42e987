package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/version"
)

func TestQueueMeterFindsTheWaitAndTheRateButNotTheLengthOfThePath(t *testing.T) {
	const step, sojourn, path = 10 * time.Millisecond, 40 * time.Millisecond, 30 * time.Millisecond
	var q queueMeter
	for i := range time.Duration(200) {
		q.sojourn, q.requests = sojourn, 50
		q.add(clock.Instant(time.Hour+i*step), path)
	}
	if q.wait.Round(time.Millisecond) != sojourn || int(q.rate+0.5) != 5000 {
		t.Errorf("a wait of %v at %.0f a second; want %v at 5000", q.wait, q.rate, sojourn)
	}
}

// An old member would drop a renewal in the layout that has them, and the server would not learn that the cluster is too old.
func TestRenewalsCarrySymptomsOnlyFromTheFloor(t *testing.T) {
	for at, want := range map[version.Cluster]bool{version.Floor - 1: false, version.Floor: true} {
		s := begin(t)
		s.view.Version = at
		s.Outbox.Reset()
		s.Server.renew()
		if got := s.Outbox.Messages[0].Message.Renew.HasSymptoms; got != want {
			t.Errorf("at version %d, a renewal has symptoms: %t", at, got)
		}
	}
}
