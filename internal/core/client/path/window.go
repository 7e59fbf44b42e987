package path

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A window of UsualWindow datagrams asks for about 100 tenants in each round trip, which is too few if thousands wait for
// one far server. But a wider one would feed a queue, whose replies are slow too. What sets the two apart is that a
// queue grows with the window, while a long path stays as it is.

// A path may have UsualWindow full datagrams in flight, and up to maxWindow if it shows no queue.
const (
	UsualWindow = 8
	maxWindow   = 16 * UsualWindow
)

// window is how far a path's window has grown, and the evidence for that.
type window struct {
	level      time.Duration // A round trip that later ones have not exceeded by more than one part in Spread.
	levelSince clock.Instant
	halves     int // By how many halves of a datagram it exceeds UsualWindow.
}

// AdjustWindow takes in a datagram's round trip, and the window that the waiting requests need. Once round trips have
// been level for MaxTimeout, the window grows by half in each. So a server that is slow after all shows that long before
// its queue outlasts ReplyLife, and the window falls back at once.
func (p *Path) AdjustWindow(now clock.Instant, took time.Duration, needed int) {
	w := &p.window
	if took > w.level+w.level/Spread {
		w.level, w.levelSince = took, now
	}
	w.level = min(w.level, took)
	if took > MaxTimeout || w.levelSince.Within(MaxTimeout, now) {
		w.halves = 0
		return
	}
	w.halves = min(w.halves+1, 2*max(min(needed, maxWindow)-UsualWindow, 0))
}

// Window returns the most datagrams that may be in flight.
func (p *Path) Window() int { return UsualWindow + p.window.halves/2 }
