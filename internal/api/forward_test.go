package api

import (
	"testing"
	"time"
)

// ask makes a request that is answered at once, and reports whether it was forwarded.
func (f *forwarder) ask(at time.Duration, v *visit) (forwarded bool) {
	now := time.Unix(1e9, 0).Add(at)
	forwarded = f.begin(now, v)
	if forwarded {
		f.end(now, v, true)
	}
	return forwarded
}

// The caller has many connections, which began at different times, and ignores every redirect.
func TestACallerThatSettlesOnAMemberIsSentBackButNotTwiceInOneCall(t *testing.T) {
	const promise, step = 10 * time.Second, 100 * time.Millisecond
	var f forwarder
	visits, sentBack := make([]visit, 50), map[int]bool{}
	var last time.Duration
	for at := time.Duration(0); at < 35*time.Second; at += step {
		for i := range min(len(visits), 1+int(at/(2*step))) {
			if f.ask(at, &visits[i]) {
				continue
			}
			if arrived := time.Duration(i) * 2 * step; at-arrived < promise {
				t.Fatalf("a caller was redirected %v after it arrived", at-arrived)
			}
			if at-last > arrivalGap && at-last < promise {
				t.Fatalf("redirects came at %v and %v, so one call could meet both", last, at)
			}
			last, sentBack[i] = at, true
		}
	}
	if len(sentBack) < len(visits) {
		t.Errorf("only %d of %d connections were sent back to a server", len(sentBack), len(visits))
	}
}

func TestACallerThatHasWaitedElsewhereIsNotRedirected(t *testing.T) {
	for leaves := settledAfter; leaves < time.Minute; leaves += 250 * time.Millisecond {
		var f forwarder
		var v visit
		for at := time.Duration(0); at <= leaves; at += 250 * time.Millisecond {
			f.ask(at, &v)
		}
		if back := leaves + 3*time.Second; !f.ask(back, &v) || !f.ask(back+time.Millisecond, &v) {
			t.Fatalf("a caller that left at %v, and lost 3 s, was redirected", leaves)
		}
	}
}

func TestAFloodGetsOnlyTheBudgetAndLeavesRoomForACallerThatArrives(t *testing.T) {
	const seconds = 5
	var f forwarder
	flood, forwarded := make([]visit, 100), 0
	for i := range seconds * 100_000 {
		at := time.Duration(i) * 10 * time.Microsecond
		if f.ask(at, &flood[i%len(flood)]) {
			forwarded++
		}
		if i%1000 == 0 && !f.ask(at, new(visit)) {
			t.Fatalf("at %v, a caller that had just arrived was redirected", at)
		}
	}
	if forwarded > forwardBurst+seconds*forwardRate || !f.busy() {
		t.Errorf("the member forwarded %d requests in %d s, and says busy: %t", forwarded, seconds, f.busy())
	}
}

func TestRequestsUnderWayAtAMemberAreBounded(t *testing.T) {
	var f forwarder
	for i := range 3 * maxForwarding {
		f.begin(time.Unix(int64(i), 0), new(visit))
	}
	if f.underWay != maxForwarding {
		t.Errorf("%d requests are under way; want %d", f.underWay, maxForwarding)
	}
}
