package catalog

import (
	"maps"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// All three were sent before the first was accepted, so each could seem to be late.
func TestAdvancesThatOverlapShareAnAnnouncement(t *testing.T) {
	s := small(t)
	ops := []Operation{s.sent(advance(2, dawn+hour)), s.sent(advance(2, dawn+3*hour)), s.sent(advance(2, dawn+2*hour))}
	requests := []RequestID{s.ask(ops[0])}
	first := s.Applied.Revision
	requests = append(requests, s.ask(ops[1]), s.ask(ops[2]))

	result := s.commit(Command{Saved: &Saved{ByEnough: first}})
	logged := maps.Collect(s.OffsetsRaisedBy(result.Delta, result.Reannounced...))
	if !maps.Equal(logged, map[ids.TenantID]stamp.Timestamp{2: hour}) {
		t.Fatalf("the members would log %v", logged)
	}
	s.confirm("s2")
	s.succeeded(requests[0])
	if offset, _ := s.OffsetOf(2); offset != hour || len(s.outcomes[requests[1]])+len(s.outcomes[requests[2]]) > 0 {
		t.Fatal("an offset is in use, or confirmed, whose announcement has not been saved")
	}

	s.allSave()
	s.confirm("s2")
	for _, request := range requests[1:] {
		s.succeeded(request)
	}
	if s.least(2) < dawn+3*hour || s.least(6) > dawn+Lead {
		t.Errorf("tenant 2 is at %d, and its neighbour at %d", s.least(2), s.least(6))
	}
}

func TestRestartCarriesTheAdvancesThatWaitForAnEarlierOne(t *testing.T) {
	s := small(t)
	s.ask(s.sent(advance(2, dawn+hour)))
	s.ask(s.sent(advance(2, dawn+2*hour)))
	s.newEra()
	s.settle()
	if s.least(2) < dawn+2*hour || s.least(6) > dawn+maxLead {
		t.Errorf("tenant 2 is at %d, and its neighbour at %d", s.least(2), s.least(6))
	}
}

func TestAdvancesTakeTurnsUntilTheUpgradeIsFinalized(t *testing.T) {
	s := smallAt(t, version.OverlappingAdvances-1)
	s.ask(s.sent(advance(2, dawn+hour)))
	if !s.isBusy(s.ask(s.sent(advance(2, dawn+2*hour)))) {
		t.Error("a member of the earlier release would have refused the second")
	}
}
