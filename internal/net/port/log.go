package port

import (
	"log/slog"
	"sync"
	"time"
)

const logInterval = 5 * time.Second

// Log writes each message at most once an interval, so that neither a flood of garbage nor
// a dead rack can fill a disk.
type Log struct {
	Log *slog.Logger

	mu     sync.Mutex
	recent map[string]repeats // Keyed by message. Messages are constants, so the map stays small.
}

type repeats struct {
	written    time.Time
	suppressed int
}

// NewLog returns a log that writes to another.
func NewLog(log *slog.Logger) *Log {
	return &Log{Log: log, recent: map[string]repeats{}}
}

// Warn writes a warning, or only counts it.
func (r *Log) Warn(message string, attrs ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.recent[message]
	if time.Since(last.written) < logInterval {
		r.recent[message] = repeats{last.written, last.suppressed + 1}
		return
	}
	r.recent[message] = repeats{written: time.Now()}
	r.Log.Warn(message, append(attrs, "suppressed", last.suppressed)...) // A process's log never blocks.
}
