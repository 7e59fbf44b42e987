package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// hearOusted makes a call that a server answers with a list of ousted servers.
func (s *fixture) hearOusted(from ids.Address, ousted ...ids.Address) {
	s.Helper()
	tenant := 100 + ids.TenantID(wire.ZoneTag(string(from)))
	s.know(tenant, from)
	s.call(tenant)
	request, reply := s.sentTo(from), s.values(300)
	for _, address := range ousted {
		reply.Ousted = reply.Ousted.With(wire.ZoneTag(string(address)))
	}
	s.pass(ms)
	s.reply(request, reply)
	s.pass(ms)
}

// sentOnlyTo takes the one request that has been sent.
func (s *fixture) sentOnlyTo(address ids.Address) wire.Request {
	s.Helper()
	if count(s.sent).requests != 1 {
		s.Fatalf("want one request, to %s: %+v", address, s.sent)
	}
	return s.sentTo(address)
}

func TestWaitingTenantTurnsFromAnOustedPrimaryAtOnceAndForFree(t *testing.T) {
	s := begin(t)
	s.core.budget.tokens, s.core.budget.spent = 0, s.at
	call := s.call(1)
	s.hearOusted("other", "primary")
	request := s.sentOnlyTo("standby")
	s.redirect(request, 11, "successor", "standby")
	s.issue(s.sentOnlyTo("successor"), 200)
	s.expect(call, 200)
	s.hearOusted("other", "primary")
	s.call(1)
	s.sentOnlyTo("successor")
}

func TestIdleTenantNeverAsksAnOustedPrimaryOrStandby(t *testing.T) {
	s := begin(t)
	for tenant := range ids.TenantID(8) {
		s.know(2+tenant, "primary", "standby", "third")
	}
	s.hearOusted("other", "primary", "standby")
	for tenant := range ids.TenantID(8) {
		s.call(2 + tenant)
		s.redirect(s.sentOnlyTo("third"), 11, "third")
		s.issue(s.take()[0].Requests[0], 200)
	}
	s.expectAllServed()
}

func TestStandbyThatWasLateIsStillAskedInPlaceOfAnOustedPrimary(t *testing.T) {
	s := begin(t)
	s.know(2, "primary", "standby")
	s.hearOusted("other", "primary")
	s.core.servers["standby"].failures = 1
	s.call(2)
	s.sentOnlyTo("standby")
}

func (s *fixture) hasSentTo(address ids.Address) bool {
	return slices.ContainsFunc(s.sent, func(send Send) bool { return send.To == address })
}

// watching returns a client whose tenant 2 has sent a copy to one of its two standbys, and the other standby.
func watching(t *testing.T) (s *fixture, watch wire.Request, asked, other ids.Address) {
	s = begin(t)
	s.know(2, "primary", "standby", "third")
	s.call(2)
	s.take()
	for len(s.sent) == 0 {
		s.pass(ms)
	}
	asked, other = "standby", "third"
	if !s.hasSentTo(asked) {
		asked, other = other, asked
	}
	return s, s.sentTo(asked), asked, other
}

func TestCopyMovesOnFromAnOustedStandby(t *testing.T) {
	s, _, asked, other := watching(t)
	s.hearOusted("other", asked)
	s.sentOnlyTo(other)
}

func TestDetourAvoidsTheStandbyThatHasNotAnsweredItsCopy(t *testing.T) {
	s, _, _, other := watching(t)
	s.hearOusted("other", "primary")
	s.sentOnlyTo(other)
}

func TestCopyMovesOnOnlyFromAStandbyThatIsSlowToTellOfAFailover(t *testing.T) {
	for delay, movesOn := range map[time.Duration]bool{5 * ms: false, 150 * ms: true} {
		s, watch, _, other := watching(t)
		s.pass(delay)
		s.take()
		s.park(watch, wire.NoPrimary)
		if s.hasSentTo(other) != movesOn {
			t.Errorf("after %v, sent %+v", delay, s.sent)
		}
	}
}

func TestSickPrimarysLateWordOfItsFailoverBringsACopyAndNoPatience(t *testing.T) {
	for name, doubt := range map[string]int{"timeouts are rare": 0, "its stalls have made false alarms common": 2 * rareLoss} {
		s := begin(t)
		s.know(2, "primary", "standby", "third")
		s.core.losses.doubt = doubt
		s.call(2)
		request := s.sentTo("primary")
		s.pass(150 * ms)
		s.take()
		s.park(request, wire.NoPrimary)
		if copied, queue := s.hasSentTo("standby") || s.hasSentTo("third"), s.core.network.Congestion(s.core.now); !copied || queue > firstTimeout {
			t.Errorf("%s: it has sent %+v, and expects queues of %v", name, s.sent, queue)
		}
	}
}

func TestSuccessorsGetLongerToAnswerForASecond(t *testing.T) {
	s := begin(t)
	s.hearOusted("other")
	usual := s.core.Timeout("other")
	s.hearOusted("other", "primary")
	if got := s.core.Timeout("other"); usual >= firstTimeout || got != firstTimeout {
		t.Errorf("the timeout is %v before the news, and %v after it", usual, got)
	}
	s.pass(maxTimeout)
	s.hearOusted("other", "primary")
	if got := s.core.Timeout("other"); got >= firstTimeout {
		t.Errorf("the timeout is still %v, though the news is old", got)
	}
}

func TestFalseNewsCostsOneDetourHoweverOftenItIsTold(t *testing.T) {
	for name, standbyAnswers := range map[string]bool{"the standby forwards": true, "the standby is out of reach": false} {
		t.Run(name, func(t *testing.T) {
			s, detours := begin(t), 0
			for range 20 {
				s.hearOusted("liar", "primary")
				call := s.call(1)
				if s.sent[0].To != "primary" {
					detours++
				}
				s.live(time.Second, func(to ids.Address, r wire.Request) {
					if to == "primary" {
						s.issue(r, 200)
					} else if to == "standby" && standbyAnswers && r.Mode == wire.Standby {
						s.forward(r, 200)
					}
				})
				s.expect(call, 200)
			}
			if detours != 1 {
				t.Errorf("made %d detours", detours)
			}
		})
	}
}

func TestServerThatLeadsAgainIsAskedAndDiscreditsNobody(t *testing.T) {
	s := begin(t)
	for revision := ids.Revision(11); revision < 14; revision++ {
		s.hearOusted("other", "primary")
		s.call(1)
		s.redirect(s.sentOnlyTo("standby"), revision, "primary", "standby")
		s.issue(s.sentOnlyTo("primary"), 200)
	}
	s.expectAllServed()
}

func TestValuesFromBeforeTheNewsDoNotRefuteIt(t *testing.T) {
	s := begin(t)
	s.call(1)
	early := s.sentTo("primary")
	s.hearOusted("other", "primary")
	s.take()
	s.issue(early, 200)
	s.call(1)
	s.sentOnlyTo("standby")
}

func TestVeryBusyTenantLeavesAnOustedForwarderForAnother(t *testing.T) {
	s := begin(t)
	s.call(1)
	advice := s.values(200)
	advice.Forwarder = "forwarder"
	s.reply(s.sentTo("primary"), advice)
	s.call(1)
	s.sentOnlyTo("forwarder")
	s.hearOusted("other", "forwarder")
	if !slices.ContainsFunc(s.sent, func(send Send) bool { return send.To == "other" && send.Requests[0].Mode == wire.Forward }) {
		t.Errorf("sent %+v", s.sent)
	}
}
