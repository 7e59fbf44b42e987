package transport

import (
	"log/slog"
	"sync"
	"time"
)

const logInterval = 5 * time.Second

// throttledLog writes each message at most once an interval, so that neither a flood of garbage nor
// a dead rack can fill a disk.
type throttledLog struct {
	log *slog.Logger

	mu     sync.Mutex
	recent map[string]repeats // By message, of which there are a fixed few.
}

type repeats struct {
	written    time.Time
	suppressed int
}

func (t *throttledLog) warn(message string, attrs ...any) {
	if suppressed, due := t.count(message); due {
		t.log.Warn(message, append(attrs, "suppressed", suppressed)...)
	}
}

func (t *throttledLog) count(message string) (suppressed int, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.recent[message]
	if time.Since(last.written) < logInterval {
		t.recent[message] = repeats{last.written, last.suppressed + 1}
		return 0, false
	}
	t.recent[message] = repeats{written: time.Now()}
	return last.suppressed, true
}
