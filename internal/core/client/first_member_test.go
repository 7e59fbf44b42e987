package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestNewClientTurnsAtOnceToAMemberThatAnswers(t *testing.T) {
	members := []ids.Address{"m1", "m2"}
	s := newFixture(t, Config{Store: members})
	note := func(answering ...ids.Address) {
		s.core.NoteAnswering(s.at, answering)
		s.flush()
	}
	s.call(1)
	first, other := s.take()[0].To, members[0]
	if first == other {
		other = members[1]
	}

	note(other, first)
	note("stranger")
	if sent := s.take(); len(sent) > 0 {
		t.Errorf("the client has needlessly asked %s", sent[0].To)
	}
	note(other)
	s.sentTo(other)
}
