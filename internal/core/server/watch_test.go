package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// watchBehind sends a watch for tenant 2, which has waited in the socket for some time.
func (s *fixture) watchBehind(queue time.Duration) {
	watch := s.overdue(2)
	watch.Watch, watch.Acknowledge = true, true
	s.NoteSojourn(queue)
	s.Ask(s.at, watch, nil)
}

func TestStandbyWithAQueueSendsNothingForAWatch(t *testing.T) {
	s := begin(t)
	s.watchBehind(20 * time.Millisecond)
	if forwarded := s.allForwarded(); len(forwarded) > 0 {
		t.Errorf("forwarded %+v", forwarded)
	}
	s.run(time.Second, nil)
	s.expect(0)
}

func TestStandbyWithAQueueAnswersAWatchTheMomentItIsPromoted(t *testing.T) {
	s := begin(t)
	s.watchBehind(20 * time.Millisecond)
	s.dismiss("other")
	s.confirm()
	s.expect(wire.Issued)
}

func TestStandbyWhoseQueueHasGoneForwardsAWatch(t *testing.T) {
	s := begin(t)
	s.NoteSojourn(20 * time.Millisecond)
	s.run(time.Second, nil)
	s.watchBehind(time.Millisecond)
	s.expect(wire.Parked)
	s.forwarded()
}
