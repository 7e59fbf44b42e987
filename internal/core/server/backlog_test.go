package server

import (
	"testing"
	"time"
)

func TestRoundsAreSpacedOnlyWhileRequestsQueueInTheSocket(t *testing.T) {
	s := beginOnPath(t, 100*time.Microsecond)
	s.NoteBacklog(true)
	began := s.store.renewed
	if renewals := s.askTogether(5); len(renewals) > 0 || s.Deadline() != began.Add(backlogSpacing) {
		t.Fatalf("sent %d renewals, and would tick %v after the last round", len(renewals), s.Deadline().Sub(began))
	}
	s.pass(s.Deadline().Sub(s.at)) // No more requests come, as when the turn had just emptied the socket.
	s.grantEach(s.takeRenewals())
	s.expectIssued(5)

	s.at = s.at.Add(100 * time.Microsecond)
	s.NoteBacklog(false)
	s.grantEach(s.askTogether(5))
	s.expectIssued(5)
}
