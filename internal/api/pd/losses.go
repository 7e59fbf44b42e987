package pd

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Some PD clients let concurrent calls of GetClusterInfo share one request. Their lookup then waits for the poll that is held, and
// the member never sees it. But a client hurries to look up only when it has lost its server. So no poll is held while any
// server has just been lost.

// lossInterval is how often a member that holds polls looks for lost servers.
const lossInterval = 20 * time.Millisecond

// Fleet is a Member that hears servers. An agent is none.
type Fleet interface {
	// Serving returns the live servers that the member Hears, sorted.
	Serving() []ids.Incarnation
}

// losses holds polls for as long as no server is lost. One goroutine watches for all of them.
type losses struct {
	fleet Fleet

	mu      sync.Mutex
	until   time.Time     // When the last hold ends.
	lost    chan struct{} // Closed at the next loss. Nil while nobody watches.
	lostAt  time.Time
	serving []ids.Incarnation
}

// next returns a channel that is closed if a server is lost during a hold that begins now, or has lately been.
func (l *losses) next() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until = time.Now().Add(pollHold)
	if l.lost == nil && l.fleet != nil {
		l.lost = make(chan struct{})
		go l.watch()
	}
	return l.lost
}

func (l *losses) watch() {
	for l.note(time.Now(), l.fleet.Serving()) {
		time.Sleep(lossInterval)
	}
}

// note ends the holds if a server has gone within pollInterval, since a client may need several lookups to find the next.
func (l *losses) note(now time.Time, serving []ids.Incarnation) (watching bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gone := func(server ids.Incarnation) bool {
		_, found := slices.BinarySearch(serving, server)
		return !found
	}
	if slices.ContainsFunc(l.serving, gone) {
		l.lostAt = now
	}
	l.serving = serving
	if now.Sub(l.lostAt) < pollInterval || now.After(l.until) {
		close(l.lost)
		l.lost = nil
	}
	return l.lost != nil
}
