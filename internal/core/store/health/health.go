// Package health decides how much load each server should have, from the symptoms that the servers report. This page has all
// of its rules. Package detector feeds it, and the balancer carries out its shares.
//
// A server reports the time that it has lately lost to stalls, how long its requests wait in queues, how many it reads, and its
// round trip to the store. Each limit grows with the fleet's median, so trouble that most servers share, such as an overload,
// is held against none.
//
//	the server    its symptoms                             what follows
//	------------  ---------------------------------------  -------------------------------------------------------
//	stalls        Stalled is over 100 ms plus twice the    it is sick
//	              median: two stalls of 60 ms. For its
//	              first 3.5 s, also the median of those
//	              that do not rest
//	queues        it is busy, and Queue is over 20 ms      if that lasts for 0.2 s and does not drain, it reads
//	              plus three times the median, plus any    all that it can. So its share falls to three quarters
//	              delay that the rest of its zone has      of Rate over the median, and the balancer runs at once
//	is weak       for 50 ms it has queued, though Rate is  it is sick, once Queue has grown to twice its limit
//	              under the median, or under three
//	              quarters of its own usual one
//	is slow       for 0.4 s RoundTrip has been 40 ms, and  it is sick
//	              three median queues, over the median
//	has a backlog it is busy; and in the last 3 s it was   it is neither weak nor slow
//	              silent for 0.3 s, or another failed
//	              over and this one has not stalled
//	is strained   in the last 3 s the median Queue was     a quiet one that falls sick has 3 s to recover. A
//	with the rest over 20 ms, as in an overload, or after  busy one is dismissed only if it is slow, and else
//	              a pause of the store; or most servers    its share falls
//	              of a large fleet were new
//	is sick       until it neither queues nor is slow,     it gets no groups, and is dismissed. Beyond the
//	              and has half of the limit on stalls      store's budget it first has 3 s to hand them over,
//	                                                       unless it is slow
//	is dismissed  it was busy, and sick or with a Queue    its share falls to next to nothing
//	              of over 20 ms; or sick twice in 30 s
//	is well       it is not sick, and Queue is under       its share rises by 10% a second, from 30 s after it
//	              20 ms, or under the median               last fell
//	is needed     half have a queue; or 3 s after its      its share rises at once, but only to a third above
//	              own, the share of a server with a whole  its load. If only for the queues, a dismissed one
//	              share or load has fallen                 gets what a queue's cut would leave, or a half
//
// So a machine that has got worse is dismissed, which its clients hear of from the other servers. One that only has too much
// load hands groups over. But load can cause stalls too, under a CPU quota, and a dismissal would then pass on the load and
// the stalls with it. So a server that stalls under a third more load than any well one has is first treated for 3 s as if it
// queued. An overload reaches some servers sooner than others, and leaves some later, so a few may look sick beside the median.
// But the rest have no room for their load. Nor is any dismissed while the sick outnumber the well. And a successor inherits
// its clients' retries, which can make it sick in turn. So these dismissals draw on the detector's budget.
//
// journal/decisions/sick-servers.md, acting-sooner.md, no-room.md, one-budget.md and where-the-time-goes.md have the evidence for these rules.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// A server stalls beyond harmlessStalls plus stallRatio times the median, and queues beyond harmlessQueue plus queueRatio times it.
	harmlessStalls, stallRatio = 100 * time.Millisecond, 2
	harmlessQueue, queueRatio  = 20 * time.Millisecond, 3
	// A weak server's queue grows several times as fast as time passes, since its clients repeat their requests. So it is judged
	// after a glance, in which a server that had only stalled would have read its backlog at full speed.
	glance, hopeless = 50 * time.Millisecond, 2
	// A server on a slow link stretches its lease, and then misses no grant. But each of its requests crosses that link four times.
	// slowMargin is more than lies between the zones of a region. It must be exceeded for longer than any adaptive lease.
	slowMargin, slowGap = 2 * harmlessQueue, 2 * cutGap

	// A server is given a part, cut, of the rate that it kept up through a cutGap of trouble. That is longer than a burst. A queue
	// that has shrunk to that part meanwhile is draining. The share is measured, and is not lowered in steps, because a queue outlasts
	// its relief: steps would go on until the other servers were overloaded.
	cut    = 0.75
	cutGap = 200 * time.Millisecond

	// noticeTime is a dozen rounds of a resting server. Stalls add up only if they take over a tenth of the time, so most such
	// servers meet one in that many.
	noticeTime = 12 * lease.Rest

	// ReliefTime is how long the balancer is given to take load from a server that has too much.
	ReliefTime = 3 * time.Second
)

// Server is what is known of the machine at one address. It outlasts incarnations. The zero value is well, and has an even share.
type Server struct {
	msg.Symptoms               // As it last reported them.
	RoundTrip    time.Duration // Of its latest round of renewals.
	Zone         string
	Failover     clock.Instant // When any server last lost its groups.
	Busy         bool          // It serves so many requests that they could be the cause of its trouble.
	Rests        bool          // It notices a stall only if that delays one of its few rounds, and keeps watch from then on.
	Atypical     bool          // It is here only for its trouble, while the idle servers that are well are left out. So it is no measure.

	Sick               bool
	weak, slow         bool
	weakness, slowness spell
	stalling           spell
	stalls             bool
	lastSlow           clock.Instant
	kept               bool          // See TryKeep.
	firstKept          clock.Instant // In this sickness.
	reprieved          clock.Instant // When it fell sick, if its load or the fleet's may have been the cause.
	overloaded         clock.Instant // When most servers last had a queue, or were new.

	portion
	usualRate float64 // The average of Rate, over about the last second in which it had no queue.

	judged   clock.Instant
	returned clock.Instant // When it was last judged after a gap, which may have been this member's own stall.
	wasAway  clock.Instant // The same, if it has been silent for 0.3 s.
}

// String gives an operator the evidence against the server, or "" if it is used in full.
func (s *Server) String() string {
	queue := s.Queue.Round(time.Millisecond)
	switch {
	case s.slow:
		return fmt.Sprintf("its round trips to the store take %v, far longer than the others'", s.RoundTrip.Round(time.Millisecond))
	case s.weak:
		return fmt.Sprintf("its requests wait for %v, though it reads only %d a second", queue, s.Rate)
	case s.Sick:
		return fmt.Sprintf("it keeps stalling, and has lately lost %v more than a tenth of its time", s.Stalled.Round(time.Millisecond))
	case s.withheld > 0:
		return fmt.Sprintf("it has stalled or had a queue, and so gets %.0f%% of an even share; its queue is now %v", 100*s.Share(), queue)
	}
	return ""
}

// TryKeep takes in whether the last verdict would dismiss the server beyond the store's budget, and reports whether it is to hand its
// groups over instead. It has ReliefTime for that, since a pin or a pause may forbid it. A slow path passes on to no successor.
func (s *Server) TryKeep(now clock.Instant, overBudget bool) bool {
	if overBudget {
		s.firstKept = cmp.Or(s.firstKept, now)
	}
	s.kept = overBudget && !s.slow && s.firstKept.Within(ReliefTime, now)
	return s.kept
}

// NoteStrain takes in that the whole fleet has more to do than usual.
func (s *Server) NoteStrain(now clock.Instant) { s.overloaded = now }

// Verdict is what a judgement asks of the store.
type Verdict struct {
	Dismiss  []int // Indexes of the servers that should lead nothing.
	Cut      bool  // Some server has too much load, so the balancer should run at once.
	Strained bool  // See isStrained.
	Full     bool  // Most servers have a queue, so they have no room for another's load.
}

// Judge brings the state of the running servers up to date. Load returns the usual rate of the groups that a server now leads.
func Judge(now clock.Instant, servers []*Server, load func(server int) uint64) (v Verdict) {
	if len(servers) == 0 {
		return v
	}
	usual := normOf(typical(servers))
	v.Full = usual.Queue > harmlessQueue
	well, sick := make([]int, 0, len(servers)), 0
	var previous clock.Instant
	for _, s := range servers {
		previous = max(previous, s.judged)
	}
	for i, s := range servers {
		if s.judged != 0 && (previous.Sub(s.judged) > glance || now.Sub(s.judged) > lease.AdaptiveCap+glance) {
			s.wasAway = now
		}
		if s.examine(now, usual) {
			well = append(well, i)
		}
	}
	for i, s := range servers {
		if v.Full {
			s.NoteStrain(now)
		}
		ails, strained := s.stalls || s.weak || s.slow, s.overloaded.Within(ReliefTime, now)
		if ails && !s.Sick && (strained || s.stalls && s.Busy && carriesFarMore(i, well, load)) {
			s.reprieved = now
		}
		s.Sick = s.Sick || ails
		if s.Sick && !s.Atypical {
			sick++
		}
		excused := s.reprieved.Within(ReliefTime, now) || s.Busy && strained
		if ails && !excused || s.slow && s.Busy {
			v.Dismiss = append(v.Dismiss, i)
		}
	}
	v.Cut = apportion(now, servers, usual)
	v.Strained = isStrained(now, servers)
	if sick > len(well) {
		v.Dismiss = nil
	}
	return v
}

// examine finds out whether a server is weak or slow, or has recovered, and returns whether it is well.
func (s *Server) examine(now clock.Instant, usual norm) (well bool) {
	elapsed := min(now.Sub(cmp.Or(s.judged, now)), cutGap) // Time in which it was away does not count.
	if elapsed > glance {
		s.returned = now
	}
	s.judged = now
	s.examineStalls(now, usual)
	rate, limit := float64(s.Rate), usual.queueLimit(s)
	if s.Queue <= harmlessQueue {
		s.usualRate += (rate - s.usualRate) * elapsed.Seconds()
	}
	readsLittle := rate < max(float64(usual.Rate), cut*s.usualRate) && !s.hasBacklog(now, s.returned)
	if s.weakness.follow(now, s.Busy && s.Queue > limit && readsLittle, s.Queue) >= glance {
		s.weak = s.weak || s.Queue > max(hopeless*limit, s.weakness.queue)
	}
	late := s.RoundTrip > usual.roundTrip+max(slowMargin, queueRatio*usual.Queue)
	slowFor := s.slowness.follow(now, late, 0)
	s.slow = slowFor >= slowGap && (s.slow || !s.hasBacklog(now, s.wasAway)) // The backlog of a brief stall does not last for slowGap.
	if s.slow || late && s.lastSlow.Within(slowGap, now) {
		s.lastSlow = now
	}

	// A delay that all share hides a slow path for a moment. That is no recovery, which would earn the server another 3 s.
	if s.lastSlow.Within(slowGap, now) || s.Stalled >= usual.stallLimit()/2 || s.Queue > limit {
		return false
	}
	s.Sick, s.weak, s.reprieved, s.firstKept = false, false, 0, 0
	return s.Queue <= harmlessQueue
}

// examineStalls finds out whether a server stalls far more than the others. Those that rest are believed only once they have had
// time to notice.
func (s *Server) examineStalls(now clock.Instant, usual norm) {
	beyond := s.Stalled > usual.stallLimit()
	lasted := s.stalling.follow(now, beyond, 0)
	s.stalls = beyond && (s.Stalled > stallLimitBeside(usual.stalledAwake) || lasted >= noticeTime)
}

// hasBacklog reports whether a healthy server might now be doing other work than to read requests. To dismiss it would pass
// the backlog on. Inherited groups explain no stalls.
func (s *Server) hasBacklog(now, returned clock.Instant) bool {
	return s.Busy && (returned.Within(ReliefTime, now) || s.Failover.Within(ReliefTime, now) && s.Stalled == 0)
}

// spell times one kind of trouble. The zero spell is none.
type spell struct {
	began clock.Instant
	queue time.Duration // At that moment.
}

// follow takes in whether there is trouble now, and returns how long it has lasted without the queue's draining.
func (s *spell) follow(now clock.Instant, troubled bool, queue time.Duration) time.Duration {
	switch {
	case !troubled:
		*s = spell{}
		return 0
	case s.began == 0 || float64(queue) < cut*float64(s.queue):
		*s = spell{now, queue}
	}
	return now.Sub(s.began)
}

func carriesFarMore(server int, others []int, load func(int) uint64) bool {
	near := cut * float64(load(server))
	return !slices.ContainsFunc(others, func(other int) bool { return float64(load(other)) >= near })
}
