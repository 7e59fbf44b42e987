package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A path may lose most datagrams and yet pass some. The budget (budget.go) then leaves too few retries for a busy client, and each datagram
// that does pass shows that UDP works, so the client does not move to streams. Nor may it: the overflow of an overloaded port looks the same.
//
// So only the tenants that have starved are rescued. Each is asked for once in replyLife, on one stream to one server, which forwards.
// The path may be as bad for TCP, so those that the stream leaves waiting also share datagrams: one for each starved tenant that has
// been served. All this ends once waits are shorter than probeRound. A rescue is in no flight and teaches the client nothing about
// its paths, so it cannot bring further retries, copies or streams.

// way is how a rescue travels. Other datagrams have none.
type way uint8

const (
	onStream way = iota + 1
	inDatagram
)

// rescue is the client's one way round a path that loses datagrams.
type rescue struct {
	// The spell of losses. It ends when pathLife has passed with no sign of it.
	began  clock.Instant // Waits count from here, so that the backlog of an outage or an overload has time to leave by itself.
	latest clock.Instant // When a loss was last seen, or a tenant was rescued.
	lossy  *destination  // The last server to answer a datagram in time after it had missed one.

	through *destination  // The server whose stream is used.
	useful  clock.Instant // When it was chosen, or last gave values.
	sent    clock.Instant // When the last requests left on the stream.
	heard   bool          // One of them has had a reply.
	moved   bool          // One of them has had a reply that neither parks nor refuses it.

	datagrams int // How many have been earned, up to maxRescueDatagrams.

	wanted clock.Instant // When a tenant last found that it had starved.
	next   int           // In Core.waiting: where the last look for starved tenants ended.
	timer  timer
}

// rescueTurns is when a tenant may next be rescued in each way.
type rescueTurns struct{ stream, datagram clock.Instant }

// noteLossBefore takes in a useful reply to a datagram, which shows a loss if an earlier one to the same server is still unanswered.
func (c *Core) noteLossBefore(g *datagram) {
	r, d := &c.rescue, g.to
	missed := g.number > d.Settled+1 || g.number > d.Settled && d.failures > 0
	if !missed || c.config.Forwarder {
		return
	}
	if !r.latest.Within(pathLife, c.now) {
		r.began, r.datagrams = c.now, 0
	}
	r.latest, r.lossy = c.now, d
}

// starved reports whether a tenant has waited for probeRound in a spell of losses.
func (c *Core) starved(t *tenant) bool {
	r := &c.rescue
	return r.latest.Within(pathLife, c.now) && t.since != 0 && !max(t.since, r.began).Within(probeRound, c.now)
}

// noteStarved keeps the rescue's steps going for a time. They find the starved tenants by themselves, since a tenant's timer may be stopped.
func (c *Core) noteStarved() {
	r := &c.rescue
	r.wanted = c.now
	if !r.timer.running() {
		c.timers.set(&r.timer, c.now)
	}
}

// stepRescue asks for some starved tenants: on the stream if it is ready for more, and otherwise in datagrams.
func (c *Core) stepRescue() {
	r := &c.rescue
	if len(c.waiting) == 0 || !max(r.wanted, r.sent).Within(replyLife, c.now) {
		return
	}
	c.timers.set(&r.timer, c.now.Add(firstTimeout))
	d := c.nextRescueStream()
	if d == nil || c.sendRescues(d, onStream, maxFlight) == 0 {
		r.datagrams -= c.sendRescues(r.lossy, inDatagram, r.datagrams)
		return
	}
	if d != r.through || !r.useful.Within(pathLife, c.now) {
		r.through, r.useful = d, c.now
	}
	r.sent, r.heard, r.moved = c.now, false, false
}

// nextRescueStream returns the server whose stream should carry the next requests. There is none until the last have been answered or given up.
func (c *Core) nextRescueStream() *destination {
	switch r := &c.rescue; {
	case !r.moved && r.sent.Within(replyLife, c.now):
		return nil
	case r.heard && r.useful.Within(pathLife, c.now) && r.through.named != byNobody:
		return r.through
	case r.lossy != r.through && c.now < c.streams.expected:
		return nil
	}
	return c.rescue.lossy
}

// sendRescues sends a server up to so many datagrams' worth of requests for starved tenants, and returns how many.
func (c *Core) sendRescues(d *destination, way way, most int) (sent int) {
	if d.named == byNobody {
		return 0
	}
	r := &c.rescue
	var g *datagram
	for looked := 0; looked < min(len(c.waiting), maxRescueLooks) && sent < most; looked++ {
		r.next = (r.next + 1) % len(c.waiting)
		t := c.waiting[r.next]
		if !c.starved(t) || !t.rescueTurns.take(c.now, way, 2*c.timeout(d)) { // The reply takes two hops.
			continue
		}
		if g == nil {
			g = c.newDatagram(d, d.address)
			g.rescue = way
		}
		c.addCalls(g, t, t.calls.Next(0))
		if len(g.entries) >= c.requestsThatFit(d, c.requestRoom) {
			c.launch(g)
			g, sent = nil, sent+1
		}
	}
	if g != nil {
		c.launch(g)
		sent++
	}
	return sent
}

// take uses a tenant's turn to be rescued in one way, and reports whether it was due.
func (turns *rescueTurns) take(now clock.Instant, way way, timeout time.Duration) bool {
	switch {
	case way == onStream && now >= turns.stream:
		turns.stream, turns.datagram = now.Add(replyLife), now.Add(max(timeout, maxBackoff))
	case way == inDatagram && now >= turns.datagram:
		turns.datagram = now.Add(timeout)
	default:
		return false
	}
	return true
}

// takeRescue applies the reply to a rescue's request.
func (c *Core) takeRescue(g *datagram, e *entry, reply *wire.Reply) {
	r := &c.rescue
	c.take(g, e, reply)
	if reply.Verdict == wire.Issued && r.latest.Within(pathLife, c.now) {
		r.latest = c.now
	}
	if g.rescue != onStream || g.to != r.through {
		return
	}
	if reply.Verdict == wire.Issued {
		r.useful = c.now
	}
	if g.sent == r.sent && reply.Reason != wire.NoLease {
		r.heard, r.moved = true, r.moved || reply.Verdict != wire.Parked && reply.Verdict != wire.Refused
	}
}
