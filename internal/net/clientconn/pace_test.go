package clientconn

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

var unanswered = new(answer)

func TestUnansweredQuestionIsRepeatedQuicklyAndThenOnceASecond(t *testing.T) {
	p, began := &pace{quick: quickChecks}, clock.Now()
	var asked []time.Duration
	for now := began; now.Sub(began) < time.Minute; now = now.Add(p.next(now, unanswered)) {
		asked = append(asked, now.Sub(began))
	}
	if sixth := asked[5]; sixth > time.Second {
		t.Errorf("the sixth member is asked after %v", sixth)
	}
	if n := len(asked); n < 60 || n > 61+quickChecks {
		t.Errorf("%d questions in a minute", n)
	}
}

func TestQuestionsThatAreAnsweredLateEarnNoMoreQuickRepeats(t *testing.T) {
	p, began, repeats := &pace{quick: quickChecks}, clock.Now(), 0
	for first := began; first.Sub(began) < time.Minute; first = first.Add(checkInterval) {
		p.begin()
		for now := first.Add(p.next(first, unanswered)); now.Sub(first) < checkInterval; now = now.Add(p.next(now, unanswered)) {
			repeats++
		}
	}
	if repeats < 30 || repeats > 60+quickChecks {
		t.Errorf("%d repeats in a minute", repeats)
	}
}

func TestDialsToSlowMembersAreFew(t *testing.T) {
	var b dialBudget
	began, dials := clock.Now(), 0
	for now := began; now.Sub(began) < time.Minute; now = now.Add(time.Millisecond) {
		if b.take(now) {
			dials++
		}
	}
	if want := 11 + quickDials; dials != want {
		t.Errorf("%d dials in a minute; want %d", dials, want)
	}
}

func TestQuestionIsNotRepeatedWhileItStandsInTheMembersQueue(t *testing.T) {
	const queue = 300 * time.Millisecond
	if wait := (&pace{quick: quickChecks}).next(clock.Now(), &answer{roundTrip: queue}); wait <= queue {
		t.Errorf("behind a queue of %v, the wait is %v", queue, wait)
	}
	if wait := (&pace{quick: quickChecks}).next(clock.Now(), &answer{roundTrip: time.Hour}); wait > slowRepeat {
		t.Errorf("after a member's long pause, the wait is %v", wait)
	}
}

func TestRepeatsStayQuickOnALossyPathWithNoQueue(t *testing.T) {
	p, now, latest := &pace{quick: quickChecks}, clock.Now(), unanswered
	for question := range 100 {
		if question%4 == 0 {
			latest = &answer{roundTrip: time.Millisecond}
		}
		wait := p.next(now, latest)
		if wait > longestCheckWait {
			t.Fatalf("question %d waits %v", question, wait)
		}
		now = now.Add(wait)
	}
}
