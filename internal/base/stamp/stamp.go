// Package stamp defines the timestamp that the oracle hands out.
package stamp

import "time"

// Timestamp is Unix milliseconds shifted left by CounterBits, plus a counter.
// A counter that overflows simply carries into the next millisecond.
type Timestamp uint64

const (
	// CounterBits is TiDB's layout: 262,144 values a millisecond.
	CounterBits = 18

	// Millisecond and Second are distances between timestamps.
	Millisecond Timestamp = 1 << CounterBits
	Second                = 1000 * Millisecond

	// Max is the highest timestamp that an operator may ask for, in the year 3084. Half of all 64-bit values lie above
	// Max, so adding an offset or a count cannot overflow.
	Max Timestamp = 1<<63 - 1

	// MaxCount is the most timestamps that one request may reserve.
	MaxCount = 1 << 16
)

// At returns the first timestamp of t's millisecond.
func At(t time.Time) Timestamp { return Timestamp(max(t.UnixMilli(), 0)) << CounterBits }

// Span returns the distance that d covers, in whole milliseconds.
func Span(d time.Duration) Timestamp { return Timestamp(max(d.Milliseconds(), 0)) << CounterBits }

// Time returns the millisecond that ts falls in.
func (ts Timestamp) Time() time.Time { return time.UnixMilli(int64(ts >> CounterBits)) }

// Counter returns ts's place within its millisecond.
func (ts Timestamp) Counter() uint32 { return uint32(ts % Millisecond) }

// Apart returns the distance between two times. Used as an age, it does not make anything wait for clocks that have
// been set back to catch up.
func (ts Timestamp) Apart(other Timestamp) Timestamp { return max(ts, other) - min(ts, other) }

// Past returns ts minus earlier, or zero if earlier is the greater.
func (ts Timestamp) Past(earlier Timestamp) Timestamp { return ts - min(ts, earlier) }
