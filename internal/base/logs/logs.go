// Package logs gives a process a structured log that never blocks the caller.
//
// Cores log while they hold the lock that leases depend on. If stderr is a full pipe or a hung disk, lines must be
// dropped, because blocking would make leases run out.
package logs

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/notice"
)

const (
	maxQueuedLines = 4096
	flushTimeout   = time.Second
)

// Config says what is logged, and how.
type Config struct {
	Format string // "text" or "json".
	Level  string // "debug", "info", "warn" or "error".
}

// Open returns a logger that writes to out from its own goroutine. The flush function waits, for flushTimeout at most,
// until everything logged so far is written.
func Open(out io.Writer, c Config) (log *slog.Logger, flush func(), err error) {
	var level slog.Level
	if level.UnmarshalText([]byte(c.Level)) != nil {
		return nil, nil, fmt.Errorf("--log-level is %q; it takes debug, info, warn or error", c.Level)
	}
	if c.Format != "text" && c.Format != "json" {
		return nil, nil, fmt.Errorf("--log-format is %q; it takes text or json", c.Format)
	}
	logger := func(w io.Writer) *slog.Logger {
		options := &slog.HandlerOptions{Level: level, ReplaceAttr: readable}
		if c.Format == "json" {
			return slog.New(slog.NewJSONHandler(w, options))
		}
		return slog.New(slog.NewTextHandler(w, options))
	}
	q := &queue{lines: make(chan []byte, maxQueuedLines)}
	go q.drain(out, logger(out))
	return logger(q), q.flush, nil
}

// readable keeps JSON from showing a duration as a bare count of nanoseconds, and a notice from looking like an error.
func readable(_ []string, a slog.Attr) slog.Attr {
	if a.Value.Kind() == slog.KindDuration {
		return slog.String(a.Key, a.Value.Duration().Round(time.Microsecond).String())
	}
	if a.Key == slog.LevelKey && a.Value.Any() == notice.Level {
		return slog.String(a.Key, "NOTICE")
	}
	return a
}

type queue struct {
	lines   chan []byte
	pending atomic.Int64 // Lines that have been neither written nor dropped.
	dropped atomic.Uint64
}

func (q *queue) Write(text []byte) (int, error) {
	q.pending.Add(1)
	select {
	case q.lines <- bytes.Clone(text):
	default:
		q.dropped.Add(1)
		q.pending.Add(-1)
	}
	return len(text), nil
}

func (q *queue) drain(out io.Writer, direct *slog.Logger) {
	for line := range q.lines {
		if dropped := q.dropped.Swap(0); dropped > 0 {
			direct.Error("lines were dropped, because the log was not being read", "lines", dropped)
		}
		_, _ = out.Write(line) // A failure to write the log cannot be reported anywhere.
		q.pending.Add(-1)
	}
}

func (q *queue) flush() {
	for began := time.Now(); q.pending.Load() > 0 && time.Since(began) < flushTimeout; {
		time.Sleep(time.Millisecond)
	}
}
