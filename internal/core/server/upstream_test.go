package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// elect has the last few members say that they can commit, and the rest that they cannot. It returns whether the server then leaves the first.
func (s *fixture) elect(able int, after time.Duration) (left bool) {
	l := &s.store
	s.now, l.upstream, l.behindSince = s.now.Add(after), l.members[0], 0
	for i, m := range l.members {
		m.heard, m.canCommit = s.now, i >= len(l.members)-able
	}
	s.checkUpstream()
	return l.upstream != l.members[0]
}

func TestLargeFleetDoesNotAllTurnToANewLeader(t *testing.T) {
	s := begin(t)
	if !s.elect(1, 0) {
		t.Error("a server of a small fleet stayed with a member that has no leader")
	}
	for i := range ids.Incarnation(largeFleet) {
		s.registerAt(ids.Address(fmt.Sprint("server", i)), 10+i)
	}
	s.elect(0, 0)
	if s.elect(1, 0) {
		t.Error("the server turned to the first member that could commit")
	}
	if !s.elect(1, firstViewTimeout) {
		t.Error("the server still waits for more such members, a second later")
	}
	s.elect(0, 0)
	if !s.elect(len(members)/2+1, 0) {
		t.Error("the server stayed, though a majority can commit")
	}
}
