package transport

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
)

func TestHedgeArrivesWhereNoConnectionCanBeMade(t *testing.T) {
	t.Parallel()
	sender, receiver := start(t, anyPort), listen(t, anyPort)
	for _, socket := range receiver.udp {
		go receiver.readDatagrams(socket)
	}
	sender.dialer.Control = func(string, string, syscall.RawConn) error { return syscall.EHOSTUNREACH }
	for _, payload := range []string{"raise", strings.Repeat("delta ", 3000)} {
		sender.SendHedged(receiver.Address(), []byte(payload))
		receiver.expect(t, sender, payload)
	}
}

// look is one look at a link, some time after the last. A message is queued just before it, if the look says so.
type look struct {
	after   time.Duration
	queue   bool
	seen    progress
	wantDue int
}

func expectLooks(t *testing.T, looks ...look) (left int) {
	t.Helper()
	h, now := new(hedging), clock.Instant(time.Hour)
	for i, l := range looks {
		now = now.Add(l.after)
		if l.queue {
			h.keepHedge(now, nil)
		}
		if due := h.takeDue(now, l.seen); len(due) != l.wantDue {
			t.Fatalf("at look %d, %d hedges are due; want %d", i+1, len(due), l.wantDue)
		}
	}
	return len(h.hedges)
}

func TestHedgesWaitForARoundTripOnlyUntilTheLinkIsKnownToBeStuck(t *testing.T) {
	const far = 1200 * time.Millisecond
	waiting := progress{acknowledged: 500, roundTrip: far}
	expectLooks(t,
		look{0, true, waiting, 0},
		look{far, true, waiting, 0},
		look{dial.HedgeDelay, false, waiting, 2},
		look{time.Second, true, waiting, 1},
		look{time.Second, true, progress{}, 1},               // The connection has been given up.
		look{time.Second, true, progress{roundTrip: far}, 1}, // The next one carries nothing.
		look{time.Second, true, progress{acknowledged: 90, roundTrip: far}, 0},
	)
}

func TestLinkIsFoundStuckThoughNewHedgesKeepReplacingTheOldest(t *testing.T) {
	const far = 1200 * time.Millisecond
	waiting := progress{acknowledged: 500, roundTrip: far}
	flood := slices.Repeat([]look{{far / (2 * maxHedges), true, waiting, 0}}, 2*maxHedges+1)
	expectLooks(t, append(flood, look{dial.HedgeDelay, false, waiting, maxHedges})...)
}

func TestLinkThatIsBusyOrIdleUsesNoHedgeAndKeepsNone(t *testing.T) {
	const step = 3 * dial.HedgeDelay / 4
	left := expectLooks(t,
		look{0, true, progress{acknowledged: 1}, 0},
		look{step, true, progress{acknowledged: 2}, 0},
		look{step, false, progress{acknowledged: 2}, 0},
		look{step, true, progress{acknowledged: 3}, 0},
		look{time.Second, false, progress{acknowledged: 3, idle: true}, 0},
	)
	if left != 0 {
		t.Errorf("%d hedges are left", left)
	}
}

func TestStuckLinkSendsOnlySoManyBytesOfHedges(t *testing.T) {
	h, now := &hedging{stuck: true}, clock.Instant(time.Hour)
	h.hedges = slices.Repeat([]hedge{{make([]byte, maxFragmentedBytes), now}}, maxHedges)
	if due := h.takeDue(now, progress{}); len(due)*maxFragmentedBytes != hedgeBytesPerSecond {
		t.Errorf("%d of the largest hedges are sent at once", len(due))
	}
}
