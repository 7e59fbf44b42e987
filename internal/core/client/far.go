package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A window of maxFlight datagrams asks for about 100 tenants in each round trip, which is too few if thousands wait for one
// far server. But a wider one would feed an overload, whose replies are slow too. What sets the two apart is that a queue
// either grows or overflows, while a long path stays as it is.

// pathEvidence follows whether a destination's round trips are level, and how many of its datagrams go missing.
type pathEvidence struct {
	level      time.Duration // A round trip that later ones have not exceeded by more than one part in spread.
	levelSince clock.Instant
	lastHeard  uint64  // The highest number of a datagram that has had a reply.
	missing    float64 // The mean number of datagrams that were skipped before each that had one.
	halves     int     // By how many halves of a datagram the window has grown beyond maxFlight.
}

func (p *pathEvidence) noteRoundTrip(now clock.Instant, took time.Duration) {
	if took > p.level+p.level/spread {
		p.level, p.levelSince = took, now
	}
	p.level = min(p.level, took)
}

// noteHeard takes in a datagram's first reply.
func (p *pathEvidence) noteHeard(number uint64) {
	if number > p.lastHeard {
		p.missing += (float64(min(number-p.lastHeard-1, maxFlight)) - p.missing) / lossMemory
		p.lastHeard = number
	}
}

// showsNoQueue reports whether round trips have been level for maxTimeout, with little loss.
func (p *pathEvidence) showsNoQueue(now clock.Instant) bool {
	return !p.levelSince.Within(maxTimeout, now) && p.missing < farLoss
}

// adjustFarWindow takes in a datagram's round trip. While the path shows no queue, the window grows by half in each round trip,
// until it gives each waiting tenant a turn within pathLife. So a server that is slow after all shows that long before its
// queue outlasts replyLife, and the window falls back at once.
func (c *Core) adjustFarWindow(g *datagram, took time.Duration) {
	d, p := g.to, &g.to.far
	p.noteRoundTrip(c.now, took)
	p.noteHeard(g.number)
	if took > maxTimeout || !p.showsNoQueue(c.now) || c.overloaded() {
		p.halves = 0
		return
	}
	needed := min(c.flightForTurnsWithin(d, pathLife), maxFarFlight)
	p.halves = min(p.halves+1, 2*max(needed-maxFlight, 0))
}

// farFlightLimit is how many datagrams may be in flight to a far server, or zero if no more than usual.
func (c *Core) farFlightLimit(d *destination) int {
	if d.far.halves == 0 || !d.serving(c.now) {
		return 0
	}
	return maxFlight + d.far.halves/2
}
