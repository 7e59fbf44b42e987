package detector

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// LoadReportTTL is how long a server's load report counts, so that it stands in for a next one that is a little late.
const LoadReportTTL = 1500 * time.Millisecond

type reportedRate struct {
	rate    uint32
	arrived clock.Instant
}

// NoteRate takes in the requests a second from a server's load report.
func (c *Server) NoteRate(now clock.Instant, rate uint32) {
	copy(c.rates[1:], c.rates[:])
	c.rates[0] = reportedRate{rate, now}
}

// recentRate returns the requests a second that a server serves, or has lately reported twice if that is more. The latest
// report would hide an overload: a server that loses its grants can confirm few requests, however many it is sent. And a
// single high one may be only a burst of repeats.
func (c *Server) recentRate(now clock.Instant) uint64 {
	return max(c.CurrentRate(now), c.repeatedRate(now))
}

// repeatedRate returns the most requests a second that a server has lately reported twice.
func (c *Server) repeatedRate(now clock.Instant) uint64 {
	var highest, second uint32
	for _, r := range c.rates {
		if r.arrived.Within(reliefTime+time.Second, now) { // Reports are a second apart.
			second, highest = max(second, min(highest, r.rate)), max(highest, r.rate)
		}
	}
	return uint64(second)
}

// CurrentRate returns the requests a second that a server has reported serving, or zero if its report is old.
func (c *Server) CurrentRate(now clock.Instant) uint64 {
	if latest := c.rates[0]; latest.arrived.Within(LoadReportTTL, now) {
		return uint64(latest.rate)
	}
	return 0
}
