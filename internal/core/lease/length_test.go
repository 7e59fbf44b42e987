package lease

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// history is an estimator whose rounds have all been granted at once.
type history struct {
	Estimator
	now time.Duration
}

func settled() *history {
	h := new(history)
	h.quiet(2 * time.Second)
	return h
}

func (h *history) quiet(d time.Duration) {
	for end := h.now + d; h.now < end; h.now += 5 * ms {
		h.NoteGranted(at(h.now), ms)
	}
}

func (h *history) expect(t *testing.T, when string, want time.Duration) {
	t.Helper()
	if got := h.Length(at(h.now), 0, 3); got != want {
		t.Errorf("%s the lease is %v; want %v", when, got, want)
	}
}

func TestLeaseIsShortestWhereNothingIsDelayed(t *testing.T) {
	settled().expect(t, "after 2 s", Min)
}

func TestDelayLengthensTheLeaseAtOnceAndIsForgottenByHalves(t *testing.T) {
	h := settled()
	h.Observe(at(h.now), 50*ms)
	h.quiet(6 * time.Second)
	h.expect(t, "6 s after a delay of 50 ms", 200*ms)
	h.quiet(time.Second)
	h.expect(t, "after 7 s", 100*ms)
	h.quiet(5 * time.Second)
	h.expect(t, "after 12 s", Min)
}

// The clients' backlog arrives just after an outage, and would stall a server for longer than a short lease.
func TestLeaseGrowsDuringAnOutageAndShrinksSoonAfterIt(t *testing.T) {
	h := settled()
	if got := h.Length(at(h.now), time.Second, 3); got != AdaptiveCap {
		t.Errorf("asks for %v after a second without a grant", got)
	}
	h.now += 20 * time.Second
	h.NoteGranted(at(h.now), 20*time.Second)
	h.quiet(300 * ms)
	h.expect(t, "while the backlog arrives", AdaptiveCap)
	h.quiet(300 * ms)
	h.expect(t, "0.6 s after an outage of 20 s", Min)
	h.now += 3195 * ms
	h.expect(t, "at the end of an outage of 3.2 s", 100*ms)
	h.quiet(75 * ms)
	h.expect(t, "just after it", Min)
}

func TestLargeFleetDoesNotFloodTheStore(t *testing.T) {
	for _, servers := range []int{60, 200, 624} {
		h := settled()
		interval := Interval(h.Length(at(h.now), 0, servers)) // The shortest lease that such a fleet takes.
		if rate := time.Duration(servers) * time.Second / interval; rate > 30_200 {
			t.Errorf("%d servers send each member %d renewals a second", servers, rate)
		}
	}
}

// stall holds up the rounds of some time, which are then granted together.
func (h *history) stall(d time.Duration) {
	h.now += d
	for ; d > 0; d -= 5 * ms {
		h.NoteGranted(at(h.now), d)
	}
}

func TestStallThatOutlastsTheLeaseLengthensItOnlyIfItHappensAgain(t *testing.T) {
	h := settled()
	h.stall(50 * ms)
	h.quiet(3 * time.Second)
	h.expect(t, "3 s after a stall of 50 ms", Min)
	h.stall(50 * ms)
	h.expect(t, "after another", 200*ms)
	h.quiet(15 * time.Second)
	h.stall(60 * ms)
	h.expect(t, "after one that came 15 s later", Min)
	h.quiet(15 * time.Second)
	h.stall(20 * ms)
	h.expect(t, "after one that the lease only just covered", 80*ms)
}
