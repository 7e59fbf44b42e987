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
	suppressed, due := r.record(message)
	if due {
		r.log.Warn(message, append(attrs, "suppressed", suppressed)...)
	}
}

// record notes one occurrence of a message. It returns whether to write the message now and, if so, how many
// occurrences were suppressed since the last write.
func (r *rateLimitedLog) record(message string) (suppressed int, due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.recent[message]
	if time.Since(last.written) < logInterval {
		r.recent[message] = repeats{last.written, last.suppressed + 1}
		return 0, false
	}
	r.recent[message] = repeats{written: time.Now()}
	return last.suppressed, true
}
