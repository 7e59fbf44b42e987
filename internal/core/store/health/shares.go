package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	// leastShare is next to nothing, but lets shares be compared if all have fallen.
	leastShare = 0.01
	// A share stays down for rest, and would then rise from nothing to an even one in regrowth. Only load can show whether a weak
	// machine has recovered, and each overshoot costs a spell of queueing. A low share costs nothing until the others need room.
	rest, regrowth = 30 * time.Second, 10 * time.Second
	// swampGap is how long trouble may last before its server is relieved whatever that takes. That is still within a second.
	swampGap = 4 * cutGap
	// trialStep is how far a share may rise above the load that its server has shown that it can carry.
	trialStep = 1.0 / 3
	// leastBearable is the share that a recovered server gets while the others have queues, however little it read when it failed.
	leastBearable = 0.5
)

// portion is how much load a server should have, and why.
type portion struct {
	withheld   float64 // The part of an even share that it is not given.
	unbearable float64 // The part of that which it has failed under, and does not get back before it has rested.
	pace       float64 // Its Rate over the median, at the last judgement.
	lowered    clock.Instant
	struck     clock.Instant // When it last fell from a whole share, or under a whole load. Two weak servers must not end each other's rests by overshooting.

	queueing      spell
	swamping      spell // Like queueing, but not ended by a cut.
	swamped       bool
	dismissedSick clock.Instant // When it last lost its groups while it was sick.
	apportioned   clock.Instant
}

// Share is the part of an even share of the load that the server should have.
func (s *Server) Share() float64 { return 1 - s.withheld }

// Swamped reports whether the server's trouble has outlasted the first attempts to relieve it.
func (s *Server) Swamped() bool { return s.swamped }

// NoteDismissed takes in that the server has lost its groups, for whatever reason. It may be in trouble only under load, which
// it cannot show while it is idle. One that is sick for the second time would otherwise be given groups in each quiet spell.
func (s *Server) NoteDismissed(now clock.Instant) {
	relapsed := s.Sick && s.dismissedSick.Within(rest, now)
	if s.Sick {
		s.dismissedSick = now
	}
	if relapsed || s.Busy && (s.Sick || s.Queue > harmlessQueue) {
		s.setShare(now, leastShare)
		s.unbearable = 1 - min(max(cut*s.pace, leastBearable), 1)
	}
}

// apportion brings the servers' shares up to date, and returns whether one has fallen.
func apportion(now clock.Instant, servers []*Server, usual norm) (fallen bool) {
	struck := slices.MaxFunc(servers, func(a, b *Server) int { return cmp.Compare(a.struck, b.struck) }).struck
	for _, s := range servers {
		if s.hasRoom(usual) {
			elapsed := min(now.Sub(cmp.Or(s.apportioned, now)), cutGap) // Time in which it was away does not count.
			s.regrow(elapsed, s.attainable(now, struck, usual.crowded))
		}
		s.apportioned, s.pace = now, float64(s.Rate+1)/float64(usual.Rate+1)
		troubled := s.Busy && (s.stalls || s.Queue > usual.queueLimit(s))
		if s.queueing.follow(now, troubled, s.Queue) >= cutGap {
			s.queueing, fallen = spell{now, s.Queue}, true
			s.setShare(now, min(s.Share(), cut*s.pace))
		}
		if s.kept && !s.Busy && s.Share() > 2*leastShare { // Its load is too little to be its trouble, or any to the others.
			fallen = true
			s.setShare(now, leastShare)
		}
		s.swamped = s.swamping.follow(now, troubled, s.Queue) >= swampGap || s.kept && !s.Busy
	}
	return fallen
}

// hasRoom reports whether a server could take more load than it has. Where all have a queue, it is enough to have a shorter one.
func (s *Server) hasRoom(usual norm) bool {
	return !s.Sick && s.Stalled < usual.stallLimit()/2 && (s.Queue <= harmlessQueue || s.Queue < usual.Queue)
}

// isStrained reports whether half of the servers are busy and have a queue, or several have lately fallen short. One weak
// machine is no strain, and nor are a few among hundreds.
func isStrained(now clock.Instant, servers []*Server) bool {
	queueing, fallen := 0, 0
	for _, s := range servers {
		if s.Busy && s.Queue > harmlessQueue {
			queueing++
		}
		if s.lowered.Within(regrowth, now) {
			fallen++
		}
	}
	return 2*queueing >= len(servers) || fallen >= max(2, len(servers)/20)
}

func (s *Server) setShare(now clock.Instant, share float64) {
	if s.withheld == 0 || s.pace >= 1 {
		s.struck = now
	}
	if !s.lowered.Within(rest, now) {
		s.unbearable = 0
	}
	s.withheld, s.lowered = 1-max(share, leastShare), now
}

// attainable returns how far a well server's share may rise. Struck is the latest of all servers'.
//
// Until its rest is over, the share keeps within a step of the load that the server carries. Otherwise one that may not be
// given groups yet would regain its share unproven, and then get all that load at once.
func (s *Server) attainable(now, struck clock.Instant, crowded bool) float64 {
	switch {
	case !s.lowered.Within(rest, now):
		return 1
	case struck.Sub(s.lowered) > ReliefTime: // The trouble has probably moved on.
		return min(s.pace+trialStep, 1)
	case crowded:
		return min(s.pace+trialStep, 1-s.unbearable)
	}
	return 0
}

// regrow credits a server with some time in which it has been well.
func (s *Server) regrow(elapsed time.Duration, upTo float64) {
	s.withheld = max(s.withheld-float64(elapsed)/float64(regrowth), min(1-upTo, s.withheld))
}
