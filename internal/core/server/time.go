package server

import (
	"cmp"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// reading is the store's time as a grant gave it, and when the grant arrived.
type reading struct {
	time stamp.Timestamp
	at   clock.Instant
}

// extrapolate returns the store's time now, or zero if there is no reading.
func (r reading) extrapolate(now clock.Instant) stamp.Timestamp {
	if r.time == 0 {
		return 0
	}
	//plant:late-time value = $ - 30*stamp.Millisecond
	return r.time + stamp.Span(now.Sub(r.at))
}

// realTime estimates the store's time now. The result is zero until a grant has carried the time.
func (s *Server) realTime() stamp.Timestamp { return s.store.time.extrapolate(s.now) }

// loneLead is how far one member's time may be ahead of every other's, and still be taken.
const loneLead = stamp.Second / 2

// takeTime takes the store's time from the members that have granted a round. Each errs early, and one whose clock has
// just been frozen errs by as much as it lost, so the latest is the best. But one whose clock races errs late, so two
// others outvote a time that is far ahead of theirs. Every quorum has three members.
func (s *Server) takeTime(round lease.Round) {
	var latest, second stamp.Timestamp
	known := 0
	for _, m := range s.store.voters() {
		if its := m.time.extrapolate(s.now); m.window.Granted(round) && its != 0 {
			latest, second, known = max(latest, its), max(second, min(latest, its)), known+1
		}
	}
	// A slower path ages a grant by as much as it delays it, and two slow paths must not outvote a quick one.
	if known > 2 && latest-second > loneLead+stamp.Span(s.current.holder.Spread()) {
		latest = second
	}
	if latest != 0 {
		// Grants that waited in a queue are old by up to their round trip, and must not set the time back by that.
		age := s.now.Sub(s.store.time.at)
		atLeast := s.store.time.time + stamp.Span(age-age/1000) // A sound clock gains less than that.
		s.store.time = reading{max(latest, min(atLeast, latest+stamp.Span(min(s.current.holder.RoundTrip(), maxLag)))), s.now}
	}
	if s.store.quorum().ReachedBy(known) { // Any fewer may all have been frozen with this server.
		s.store.untimedSince = 0
	} else {
		s.noteUntimedRound()
	}
}

// untimedLimit is how long values wait for a round that carries the time. It outlasts the store's wait after a jump of
// its clocks. A store that lacks the time for longer can save nothing.
const untimedLimit = 2 * raiseInterval

// noteUntimedRound is called when a round is confirmed, but no majority has given the time, as just after an outage.
func (s *Server) noteUntimedRound() { s.store.untimedSince = cmp.Or(s.store.untimedSince, s.now) }

// awaitsTime reports whether values must stay, because no round can show whether they are outdated. This server's own reading
// is too early by the length of any stop in which its clock froze, or grants waited in its socket.
func (s *Server) awaitsTime() bool {
	return s.store.time.time != 0 && s.store.untimedSince.Within(untimedLimit, s.now)
}

func (s *Server) answerClockQueries(wall stamp.Timestamp) {
	for _, m := range s.store.members {
		if m.clockQuery != nil {
			s.send(m.address, &msg.Message{ClockAnswer: &msg.ClockAnswer{Incarnation: s.current.incarnation, Query: *m.clockQuery, Wall: wall}})
			m.clockQuery = nil
		}
	}
}
