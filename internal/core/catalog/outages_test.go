package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

func TestAClusterKnowsWhichRestoresItWasStoppedFor(t *testing.T) {
	s := small(t)
	s.Outages, s.kept = nil, nil // The fixture began with a gap of its own.
	stopped := s.Time
	s.wait(hour)
	s.do(create(0, 20))
	s.Catalog = assert.Must(Load(s.Snapshot()))
	for began, want := range map[stamp.Timestamp]bool{
		stopped - RestoreWait:        false,
		stopped - RestoreSlack:       true, // The new clocks are behind.
		stopped + hour/2:             true,
		stopped + hour - RestoreWait: true,
		stopped + hour:               false,
	} {
		if got := s.WasOutDuringRestore(began); got != want {
			t.Errorf("with the outages %v, and a restore from %d on, got %v", s.Outages, began, got)
		}
	}
}

func TestOnlyTheLatestOutagesAreKeptAndNoneBeforeTheirVersion(t *testing.T) {
	for at, want := range map[version.Cluster]int{version.Witnesses - 1: 0, version.Witnesses: maxOutages} {
		s := smallAt(t, at)
		for range maxOutages + 2 {
			s.wait(hour)
			s.do(create(0, 20))
		}
		if len(s.Outages) != want || s.WasOutDuringRestore(s.Time-hour/2) != (want > 0) {
			t.Errorf("version %d has the outages %v", at, s.Outages)
		}
	}
}
