package server

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/stall"
)

// A server measures the two things that keep its callers waiting, and every renewal reports them: see msg.Symptoms. The store
// compares servers by them, in package health.

const (
	// pulse is how often a server that has lately stalled makes sure that it is running. A stall is two pulses without an
	// event, in which the timer has been overdue for one.
	pulse = stall.Least / 2

	// queueMemory is about the time over which the wait in queues is averaged. It is short, since every verdict waits for it.
	queueMemory = 25 * time.Millisecond
	// quickestMemory is the least time for which the quickest round is remembered. A path that has become longer looks like a
	// queue for up to twice as long.
	quickestMemory = 15 * time.Second
)

// advance moves the server's time to that of an event, and notes a stall before it. A busy server handles one event after
// another, so no amount of load is taken for a stall. Nor is the time that it takes over a change of routes, which may be large.
func (s *Server) advance(now clock.Instant) {
	if gap := now.Sub(s.now); gap >= stall.Least && s.ticked != 0 && s.rerouted != s.now && now.Sub(s.tickDue()) >= pulse {
		lost := min(gap, now.Sub(s.tickDue())+max(s.interval(), pulse)) // Any more of the gap was a rest.
		s.traffic.stalls.Add(now, max(lost, stall.Least))
		s.traffic.slowdowns.stalled = max(s.traffic.slowdowns.stalled, lost)
	}
	s.now = now
}

// tickDue is when the next routine round is due, a resting server must read its clock for a member, or the next pulse is due.
// Without pulses, an idle server would sleep through
// most of its stalls, and seem to have recovered. A large fleet does without: if its machines were short of CPU, pulses would take the rest.
// There the members keep a sick server awake.
func (s *Server) tickDue() clock.Instant {
	due := s.ticked.Add(s.interval() + s.restTaken())
	if s.current.rest.announced != 0 && slices.ContainsFunc(s.store.members, func(m *member) bool { return m.clockQuery != nil }) {
		return min(due, s.now)
	}
	if s.current.rest.least == 0 && s.traffic.stalls.Stalled(s.now) > 0 {
		return min(due, s.now.Add(pulse))
	}
	if s.current.rest.spotCheck > s.now { // Its rounds alone may keep in step with stalls, and miss them all.
		return min(due, s.current.rest.spotCheck)
	}
	return due
}

// queueMeter measures how long a request waits in queues: in its socket, and then with a round of renewals. Rounds go round
// that socket, but share the server's link and CPU with its requests.
type queueMeter struct {
	wait     time.Duration // The moving average.
	rate     float64       // The same, of the requests that are read in a second.
	sampled  clock.Instant
	sojourn  time.Duration // The longest wait in a socket since then.
	requests int           // Read since then.

	quickest, quickestBefore time.Duration // The quickest round since began, and in the period before.
	began                    clock.Instant
}

// NoteSojourn takes in how long some clients' datagrams have waited in their socket.
func (s *Server) NoteSojourn(wait time.Duration) {
	s.traffic.queue.sojourn = max(s.traffic.queue.sojourn, wait)
}

// add takes in how long rounds now take. The sample stands for all the time since the last one.
func (q *queueMeter) add(now clock.Instant, round time.Duration) {
	if q.began.TryReset(quickestMemory, now) {
		q.quickest, q.quickestBefore = round, cmp.Or(q.quickest, round)
	}
	q.quickest = min(q.quickest, round)
	wait := min(q.sojourn+round-min(q.quickest, q.quickestBefore), lease.Max)
	elapsed := min(now.Sub(cmp.Or(q.sampled, now)), lease.Max)
	q.wait += (wait - q.wait) * elapsed / (elapsed + queueMemory)
	q.rate = (q.rate*queueMemory.Seconds() + float64(q.requests)) / (elapsed + queueMemory).Seconds()
	q.sojourn, q.requests, q.sampled = 0, 0, now
}

func (s *Server) symptoms() msg.Symptoms {
	return msg.Symptoms{Stalled: s.traffic.stalls.Stalled(s.now), Queue: s.traffic.queue.wait, Rate: uint64(s.traffic.queue.rate)}
}
