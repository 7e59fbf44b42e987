package detector

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/lease"
)

// The first servers' renewals come to a socket whose reader is behind, while the others' are read at once.
func TestSilenceThatAMemberHasYetToReadDoesNotCount(t *testing.T) {
	const interval = lease.Min / 3
	for name, test := range map[string]struct {
		backlog          func(elapsed time.Duration) fallback.Backlog
		earliest, latest time.Duration
	}{
		"it keeps up": {func(time.Duration) fallback.Backlog { return fallback.Backlog{} }, lease.Min, lease.Min + interval},
		"it is steadily behind": {
			func(elapsed time.Duration) fallback.Backlog { return fallback.Backlog{Wait: min(elapsed, 5*lease.Min)} }, 6 * lease.Min, 7 * lease.Min,
		},
		"it has stopped reading": {
			func(elapsed time.Duration) fallback.Backlog { return fallback.Backlog{Wait: elapsed} }, patientSilence, lease.TroubleCap,
		},
		"its socket has overflowed": {
			func(time.Duration) fallback.Backlog { return fallback.Backlog{Overflows: 1} }, lease.AdaptiveCap, lease.AdaptiveCap + lease.Min,
		},
		"its socket keeps overflowing": {
			func(elapsed time.Duration) fallback.Backlog { return fallback.Backlog{Overflows: uint32(elapsed)} }, patientSilence, lease.TroubleCap,
		},
	} {
		f, took := newFleet(6), time.Duration(0)
		for suspected := false; !suspected && took <= test.latest; {
			took += interval
			f.NoteBacklog(f.now.Add(interval), test.backlog(took))
			suspects, _ := f.run(interval, 2, 0)
			suspected = len(suspects) > 0
		}
		if took < test.earliest || took > test.latest {
			t.Errorf("%s: servers are suspected after %v; want %v to %v", name, took, test.earliest, test.latest)
		}
	}
}
