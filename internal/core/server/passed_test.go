package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Until that round, another clone of the server's memory may issue the values that this one has skipped.
func TestSkipIsToldOnlyAfterAnExclusiveRound(t *testing.T) {
	s := beginAtRest(t)
	p := s.current.primaries[1]
	later := p.Last() + stamp.Millisecond
	p.Lift(0, later+stamp.Second)
	s.store.time = reading{later, s.now}
	for range 2 {
		if told := s.skipToRealTime(); told >= later-1 {
			t.Fatal("it tells of a skip, though no round has been granted since")
		}
	}
	s.renew()
	s.grant(members...)
	told := s.skipToRealTime()
	if first, _ := p.Issue(0, 1); told != later-1 || first <= told {
		t.Errorf("it tells of %d, and then issues %d; want %d and more", told, first, later-1)
	}
}

func TestRestartedMemberIsVouchedForOnlyAfterARoundWithoutIt(t *testing.T) {
	const start = ids.Nonce(9)
	s := beginAtRest(t)
	restarted := s.store.member(members[0])
	s.noteLink(restarted, &msg.Grant{Start: start})
	if s.vouchedStart(restarted) != 0 {
		t.Fatal("the member is vouched for at once")
	}
	s.renew()
	s.grant(members[1:]...)
	if got := s.vouchedStart(restarted); got != start {
		t.Errorf("it vouches for the start %d; want %d", got, start)
	}
}
