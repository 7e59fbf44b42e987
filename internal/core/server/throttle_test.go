package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func (s *fixture) limit(tenant ids.TenantID, rates view.Rates) {
	s.submit(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{tenant}, Rates: rates})
}

// servedOf makes some requests at once, and counts those that get values. The others must be refused for the limit.
func (s *fixture) servedOf(requests int, tenant ids.TenantID, count uint32) (served int) {
	s.Helper()
	return s.servedLike(requests, wire.Request{Tenant: tenant, Count: count})
}

func (s *fixture) servedLike(requests int, each wire.Request) (served int) {
	s.Helper()
	for range requests {
		s.Ask(s.at, each, nil)
		s.confirm()
		switch replies := s.takeAnswers(); {
		case len(replies) == 1 && replies[0].Verdict == wire.Issued:
			served++
		case len(replies) != 1 || replies[0].Verdict != wire.Refused || replies[0].Reason != wire.OverLimit:
			s.Fatalf("the replies are %+v", replies)
		}
	}
	return served
}

func TestLimitCapsOneTenantsRequestsAndValues(t *testing.T) {
	for _, rates := range []view.Rates{{Requests: 10}, {Values: 50}, {Requests: 10, Values: 1000}, {Requests: 1000, Values: 50}} {
		s := begin(t)
		s.limit(1, rates)
		atOnce := s.servedOf(100, 1, 5)
		s.run(time.Second/2, nil)
		later, neighbour := s.servedOf(100, 1, 5), s.servedOf(100, 3, 5)
		s.limit(1, view.Rates{})
		if freed := s.servedOf(100, 1, 5); atOnce != 10 || later != 5 || neighbour != 100 || freed != 100 {
			t.Errorf("under %+v, %d were served at once, %d after half a second, %d of the neighbour's, and %d without the limit", rates, atOnce, later, neighbour, freed)
		}
	}
}

// HTTP and gRPC callers are not combined, so each call of the outage is a request when it ends. Forwarders' repeats
// make it several.
func TestRequestsThatAnOutageHeldUpAreServedWhenItEnds(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Requests: 20})
	s.run(backlogLife, nil)
	s.servedOf(1, 1, 1)
	s.pass(25 * time.Second)
	s.run(time.Second, nil)
	if backlog := s.servedOf(1000, 1, 1); backlog < 1000 {
		t.Errorf("%d were served after an outage of 25 s, under a limit of 20 a second", backlog)
	}
	s.run(2*backlogLife, nil)
	if idle := s.servedOf(1000, 1, 1); idle > 21 {
		t.Errorf("%d were served at once, after a time in which the tenant was merely idle", idle)
	}
}

func TestRequestsThatAPartitionOfTheCallersHeldUpAreServedWhenItEnds(t *testing.T) {
	askAfterAPartition(t, true, func(int) bool { return false })
	askAfterAPartition(t, true, func(second int) bool { return second == 22 })
}

func TestRequestsThatAPartitionHeldUpAreServedThoughOneCallerWasNotCutOff(t *testing.T) {
	askAfterAPartition(t, true, func(int) bool { return true })
}

func TestRequestsThatAPartitionHeldUpAreServedThoughTheyDoNotSaySo(t *testing.T) {
	if knownbug.Expect(t, `calls still wait 10 s after`) {
		return
	}
	askAfterAPartition(t, false, func(int) bool { return false })
}

// The callers are cut off for 25 s, while the server keeps its lease. In some seconds one call gets through. They make ten calls
// a second throughout, and repeat a refused one after a second.
func askAfterAPartition(t *testing.T, saysHeldUp bool, getsThrough func(second int) bool) {
	const perSecond, cutSeconds = 10, 25
	s := begin(t)
	s.limit(1, view.Rates{Requests: 2 * perSecond})
	s.run(backlogLife, nil)
	s.servedOf(1, 1, 1)
	for second := range cutSeconds {
		s.run(time.Second, nil)
		if getsThrough(second) {
			s.servedOf(1, 1, 1)
		}
	}
	waiting := cutSeconds * perSecond
	waiting -= s.servedLike(waiting, wire.Request{Tenant: 1, Count: 1, HeldUp: saysHeldUp})
	for range 10 {
		waiting -= s.servedOf(waiting, 1, 1)
		s.run(time.Second, nil)
		waiting += perSecond
	}
	if waiting -= s.servedOf(waiting, 1, 1); waiting > 0 {
		t.Errorf("%d calls still wait 10 s after the partition has ended, at half of the tenant's limit", waiting)
	}
}

func TestIdleTenantRunsOnlyOneSecondAheadOfItsLimitOnRequests(t *testing.T) {
	const limit = 20
	s := begin(t)
	s.limit(1, view.Rates{Requests: limit})
	s.run(time.Minute, nil)
	for second := range 10 {
		if served := s.servedOf(300, 1, 1); served > limit+1 {
			t.Errorf("%d were served in second %d, under a limit of %d", served, second, limit)
		}
		s.run(time.Second, nil)
	}
}

func TestLargeRequestIsServedAgainInTimeIfItsReplyWasLost(t *testing.T) {
	if knownbug.Expect(t, `is still refused`) {
		return
	}
	s := begin(t)
	s.limit(1, view.Rates{Values: 500})
	s.servedOf(1, 1, 15_000)
	s.run(10*time.Second, nil)
	if s.servedOf(1, 1, 15_000) == 0 {
		t.Error("after 10 s, the repeat is still refused")
	}
}

func TestLimitedTenantPaysNothingForValuesThatNoRoundConfirmed(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 500})
	s.pass(time.Millisecond)
	s.Ask(s.at, wire.Request{Tenant: 1, Count: 15_000, Mode: wire.Direct}, nil)
	s.pass(2 * time.Second)
	s.expect(wire.Refused)
	s.run(time.Second, nil)
	if served := s.servedOf(2, 1, 15_000); served != 1 {
		t.Errorf("%d of two repeats were served; want 1", served)
	}
}

func TestLimitedTenantPaysOnceForValuesThatAreTakenAgainAfterAFreeze(t *testing.T) {
	s := beginLater(t)
	s.limit(1, view.Rates{Values: 500})
	s.askAt(0)
	s.takeAnswers()
	s.pass(time.Millisecond)
	s.Ask(s.at, wire.Request{Tenant: 1, Count: 15_000, Mode: wire.Direct}, nil)
	for range 2 {
		s.pass(time.Millisecond)
		s.grantAt(time.Minute, members...)
	}
	s.expectTime(time.Minute)
}

func TestDebtThatHasBeenEndedIsNotRefundedToo(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 1})
	s.pass(time.Millisecond)
	s.Ask(s.at, wire.Request{Tenant: 1, Count: 15_000, Mode: wire.Direct}, nil)
	s.resetUsage(&view.Delta{Limits: s.view.Limits})
	s.pass(2 * time.Second)
	s.expect(wire.Refused)
	s.run(time.Second, nil)
	if served := s.servedOf(100, 1, 1); served > 5 {
		t.Errorf("%d were served within 3 s, under a limit of one a second", served)
	}
}

// A client takes the first final reply to a request, and drops any other.
func TestRefusalOfARepeatedDatagramDoesNotOvertakeItsValues(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 1000})
	request := wire.Request{ID: 7, Tenant: 1, Count: 2000, Mode: wire.Direct}
	s.Ask(s.at, request, nil)
	s.Ask(s.at, request, nil)
	s.expect(0)
	s.ask(wire.Request{ID: 8, Tenant: 1})
	s.expect(wire.Refused)
	s.confirm()
	if replies := s.takeAnswers(); len(replies) != 2 || replies[0].Verdict != wire.Issued || replies[1].Reason != wire.OverLimit {
		t.Errorf("the replies are %+v", replies)
	}
	s.Ask(s.at, request, nil)
	s.expect(wire.Refused)
}

func TestCreditForHeldUpRequestsKeepsATenantWithinItsLimitOverall(t *testing.T) {
	const limit, silent, busy = 20, 25, 15
	s := begin(t)
	s.run(backlogLife, nil)
	s.limit(1, view.Rates{Requests: limit})
	s.run(silent*time.Second, nil)
	total, last := 0, 0
	for range busy {
		last = s.servedLike(300, wire.Request{Tenant: 1, Count: 1, HeldUp: true})
		total += last
		s.run(time.Second, nil)
	}
	if total > limit*(silent+busy+1) || last > limit+1 {
		t.Errorf("%d were served in %d s, and %d in the last of them, under a limit of %d a second", total, silent+busy, last, limit)
	}
}

func TestLimitedTenantPaysNothingForRequestsWhoseRepliesMayBeLost(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 10})
	s.limit(2, view.Rates{Values: 10})
	for _, request := range []wire.Request{{Tenant: 1, Mode: wire.Direct}, s.overdue(2)} {
		request.Count, request.Unheard = 1000, true
		s.Ask(s.at, request, nil)
		if replies := s.takeAnswers(); len(replies) != 1 || replies[0].Reason != wire.PathUnproved {
			t.Errorf("the replies for tenant %d are %+v", request.Tenant, replies)
		}
	}
	if served := s.servedOf(10, 1, 1); served != 10 {
		t.Errorf("%d of 10 were served afterwards", served)
	}
	s.Ask(s.at, wire.Request{Tenant: 3, Count: 1, Unheard: true}, nil)
	s.confirm()
	if replies := s.takeAnswers(); len(replies) != 1 || replies[0].Verdict != wire.Issued {
		t.Errorf("the replies for a tenant without a limit are %+v", replies)
	}
}

func TestRequestLargerThanTheLimitIsServedAndThenPaidFor(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 100})
	first := s.servedOf(2, 1, 300)
	s.run(1900*time.Millisecond, nil)
	early := s.servedOf(1, 1, 1)
	s.run(200*time.Millisecond, nil)
	if paid := s.servedOf(1, 1, 1); first != 1 || early != 0 || paid != 1 {
		t.Errorf("served %d, %d and %d; want 1, 0 and 1", first, early, paid)
	}
}

func TestForwardedRequestCountsForEveryRequestThatItStandsFor(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Requests: 10})
	s.Step(s.at, "other", &msg.Message{Requests: []wire.Request{{Tenant: 1, Count: 7, Combined: 7}}})
	s.run(time.Millisecond, nil) // A round of renewals confirms the request.
	if served := s.servedOf(10, 1, 1); served < 3 || served > 4 {
		t.Errorf("%d more were served; want 3, or 4 with the time that has passed", served)
	}
}

func TestForwarderCountsItsCallersAndTellsThemOfAThrottlingAtOnce(t *testing.T) {
	s := begin(t)
	s.Ask(s.at, s.overdue(2), nil)
	first, combined := s.forwarded(), s.overdue(2)
	combined.Combined, combined.Count = 5, 9 // As from another forwarder.
	s.Ask(s.at, combined, nil)
	s.Ask(s.at, s.overdue(2), nil)
	s.reply("other", first, values(1))
	s.takeAnswers()
	shared := s.forwarded()
	if shared.Combined != 6 {
		t.Errorf("the forwarded request stands for %d; want 6", shared.Combined)
	}
	s.reply("other", shared, wire.Reply{Verdict: wire.Refused, Reason: wire.OverLimit})
	replies := s.takeAnswers()
	if len(replies) != 2 || replies[0].Reason != wire.OverLimit || replies[1].Reason != wire.OverLimit {
		t.Errorf("the callers are told %+v", replies)
	}
}

// limitCases returns, by name, a tenant to limit while tenant 1 is asked for. Zero is none.
func limitCases() map[string]ids.TenantID {
	return map[string]ids.TenantID{"no limits": 0, "a neighbour's limit": 3, "its own limit": 1}
}

// issuing returns a function that has one request served, in a server that has limited a tenant.
func issuing(t testing.TB, limited ids.TenantID) func() {
	s := beginWithLease(t, time.Hour)
	if limited != 0 {
		s.limit(limited, view.Rates{Requests: 1 << 31})
	}
	request := wire.Request{Tenant: 1, Count: 1, Group: 1, Seen: s.catalog.Changed}
	return func() {
		s.at = s.at.Add(time.Microsecond)
		s.Ask(s.at, request, nil)
		s.confirm()
		if s.Outbox.Answers[0].Reply.Verdict != wire.Issued {
			t.Fatal("not served")
		}
		s.Outbox.Reset()
		s.current.primaries[1].Lift(0, 1<<62)
	}
}

func TestLimitsAndSharesAllocateNothing(t *testing.T) {
	unlimited := testing.AllocsPerRun(100, issuing(t, 0))
	for name, limited := range limitCases() {
		if n := testing.AllocsPerRun(100, issuing(t, limited)); n != unlimited {
			t.Errorf("with %s, a request and its round allocate %v times, not %v", name, n, unlimited)
		}
	}
}

func TestWarmRequestAllocatesOnlyItsParkedRecord(t *testing.T) {
	s := begin(t)
	request := wire.Request{Tenant: 1, Count: 1, Group: 1, Seen: s.catalog.Changed}
	if n := testing.AllocsPerRun(1000, func() { s.Ask(s.at, request, nil); s.Outbox.Reset() }); n != 1 {
		t.Errorf("a request makes %v allocations", n)
	}
}

func BenchmarkAskBesideLimits(b *testing.B) {
	for name, limited := range limitCases() {
		b.Run(name, func(b *testing.B) {
			ask := issuing(b, limited)
			for b.Loop() {
				ask()
			}
		})
	}
}

// Servers keep nothing on disk, so one that has just started cannot tell a tenant that has used its limit from one whose
// calls have waited out an outage.
func TestLimitHoldsAtAServerThatHasNoRecordOfTheTenant(t *testing.T) {
	if knownbug.Expect(t, `seconds' worth at once`) {
		return
	}
	s := begin(t)
	s.limit(1, view.Rates{Values: 10})
	s.run(savingsWait, nil)
	clear(s.usage)
	if served := s.servedOf(100, 1, 10); served > 2 {
		t.Errorf("the tenant took %d seconds' worth at once", served)
	}
}
