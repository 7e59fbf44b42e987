package transport

import (
	"log/slog"
	"sync"
	"time"
)

const logInterval = 5 * time.Second

// rateLimitedLog writes each message at most once an interval, so that neither a flood of garbage nor
// a dead rack can fill a disk.
type rateLimitedLog struct {
	log *slog.Logger

	mu     sync.Mutex
	recent map[string]repeats // Keyed by message. Messages are constants, so the map stays small.
}

type repeats struct {
	written    time.Time
	suppressed int
}

func (r *rateLimitedLog) warn(message string, attrs ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.recent[message]
	if time.Since(last.written) < logInterval {
		r.recent[message] = repeats{last.written, last.suppressed + 1}
		return
	}
	r.recent[message] = repeats{written: time.Now()}
	r.log.Warn(message, append(attrs, "suppressed", last.suppressed)...) // A process's log never blocks.
}
