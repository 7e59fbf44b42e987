package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestServerIsIdleOnlyWithoutRequestsAndUnderALongLease(t *testing.T) {
	for length, want := range map[time.Duration]bool{lease.Min: false, lease.AdaptiveCap: true} {
		s := beginWithLease(t, length)
		s.ask(wire.Request{Tenant: 1})
		if s.Idle() {
			t.Errorf("under a lease of %v, a server that has just been asked is idle", length)
		}
		s.run(idleAfter+time.Second, nil)
		if s.Idle() != want {
			t.Errorf("under a lease of %v, long after the last request, Idle = %v", length, !want)
		}
	}
}

func TestEditionChangesWithANewMarkAndNotWithTime(t *testing.T) {
	s := begin(t)
	s.run(2*markInterval, nil)
	before := s.Edition()
	s.run(2*markInterval, nil) // The store answers with the same mark.
	if s.Edition() != before {
		t.Error("the edition changed, though the Memory did not")
	}
	later := s.Memory().Mark
	later.Position.Revision++
	s.Step(s.at, "a", &msg.Message{NextMark: &msg.NextMark{Shown: s.Memory().Mark, Mark: later}})
	if s.Edition() == before {
		t.Error("a new mark left the edition as it was")
	}
}
