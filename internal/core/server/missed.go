package server

import (
	"math"
	"math/bits"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/lease"
)

// A round of renewals crosses a server's link as a client's request does, so the rounds sample the service that the
// server can give. Each renewal tells its member whether that member's grant for a recent round was missed: lost, or
// late. The store compares servers by these reports, and replaces one whose link is far worse than the others'.

// routineRounds follows the routine rounds until their grants are due. Early rounds are left out, because their number
// depends on the load.
type routineRounds struct {
	latest       lease.Round
	pending      []routineRound // Oldest first.
	missed       uint           // One bit for each member whose grant had not come when the latest round fell due.
	reported     uint           // The members that are told of a miss, until the next routine round.
	failedAt     clock.Instant  // When a round last fell due without a majority, or began with none in hearing, by more than one lost grant.
	failedBefore clock.Instant  // The time before that.
}

type routineRound struct {
	round   lease.Round
	due     clock.Instant
	granted uint // One bit for each member.
}

// renewRoutinely begins a routine round, which reports on the latest of the earlier ones that is due.
func (s *Server) renewRoutinely() {
	h, r := s.current.holder, &s.current.rounds
	paused := !s.store.renewed.Within(s.interval()+s.current.rest.announced+lease.AdaptiveCap, s.now) // So to hear nobody shows no congestion.
	r.reported = 0                                                                                    // While the lease grows, none may fall due, and one miss must not be reported twice.
	for len(r.pending) > 0 && s.now >= r.pending[0].due {
		before := r.granters(len(s.store.counted))
		r.missed, r.pending = ^r.pending[0].granted, r.pending[1:]
		r.reported = s.missesToReport(r.missed)
		// While only a bare majority grants, one lost packet fails a round, and means nothing.
		if granted := r.granters(len(s.store.counted)); granted < s.store.quorum().Size() && (granted == 0 || granted+1 < before) {
			r.noteFailure(s.now)
		}
	}
	for i, m := range s.store.voters() {
		if r.missedBy(i) && s.heardRecently(m) {
			s.store.pacer.NoteLost(s.now)
		}
	}
	s.renew()
	if h == nil {
		return
	}
	r.latest = h.Next() - 1
	round := routineRound{round: r.latest, due: s.now.Add(lease.Timeout(s.current.asked))}
	if s.store.isolated {
		// The round asks for no grants, so it can miss none. To report it would make one short break look like a bad link.
		round.granted = math.MaxUint
		if s.membersHeard()+1 < s.store.quorum().Size() && !paused {
			r.noteFailure(s.now)
		}
	}
	r.pending = append(r.pending, round)
}

// missesToReport returns the members that are told of a miss. If a round lost the grants of two members that are in
// hearing, and so its majority, that is all of them. No one link explains such a loss, and members that each went by
// their own link alone would seldom suspect a lossy server at the same moment.
func (s *Server) missesToReport(missed uint) uint {
	granted, lost := 0, 0
	for i, m := range s.store.voters() {
		switch {
		case missed&(1<<i) == 0:
			granted++
		case s.heardRecently(m):
			lost++
		}
	}
	if lost >= 2 && granted < s.store.quorum().Size() {
		return math.MaxUint
	}
	return missed
}

func (r *routineRounds) noteFailure(now clock.Instant) { r.failedBefore, r.failedAt = r.failedAt, now }

// congested reports whether rounds keep failing. One failure is no sign of that: on a link that loses 2%, a bare
// majority of three loses two grants of one round about every 20 s.
func (r *routineRounds) congested(now clock.Instant) bool {
	return r.failedAt.Within(remoteLimit, now) && r.failedBefore.Within(2*remoteLimit, now)
}

func (r *routineRounds) noteGrant(member int, round lease.Round) {
	for i := range r.pending {
		if r.pending[i].round == round {
			r.pending[i].granted |= 1 << member
		}
	}
}

func (r *routineRounds) missedBy(member int) bool { return r.reported&(1<<member) != 0 }

// granters counts the members whose grants had come when the latest round fell due.
func (r *routineRounds) granters(members int) int {
	return bits.OnesCount(^r.missed & (1<<members - 1))
}

// storePath tells a long path to the store from a congested one. Both make rounds late. But a queue grows and shrinks, and
// drops what it cannot hold, while a long path takes the same time for every round.
type storePath struct {
	since             clock.Instant // Since when no round has been lost, and none has strayed from the others.
	granted           clock.Instant // When the latest was granted.
	quickest, slowest time.Duration // Of those rounds.

	queued clock.Instant // When the answer to a mark was last overdue, though grants were coming.
	cutOff clock.Instant // When grants last were not.
}

// steadySpread is the share of a round trip by which the rounds on a steady path may differ: one part in four.
const steadySpread = 4

// noteGranted takes in a round that has got its majority, and whether the one before it has not.
func (p *storePath) noteGranted(now clock.Instant, roundTrip time.Duration, skipped bool) {
	p.granted, p.quickest, p.slowest = now, min(p.quickest, roundTrip), max(p.slowest, roundTrip)
	if skipped || p.slowest-p.quickest > p.quickest/steadySpread {
		p.since, p.quickest, p.slowest = now, roundTrip, roundTrip
	}
}

// steady reports whether rounds are being granted, and have all taken about the same time for as long as a congested server would wait.
func (p *storePath) steady(now clock.Instant) bool {
	return p.granted.Within(lease.AdaptiveCap, now) && p.granted.Sub(p.since) >= congestedClaimWait
}

// watchMarkDelay notes if the store's answer to the server's mark takes far longer than its grants do. A member answers both at
// once, so the mark has met a queue that grants go round. A reply from another server would most likely be late too.
func (s *Server) watchMarkDelay() {
	shown := s.marks.unanswered
	if shown != 0 && !max(shown, s.path.cutOff).Within(lastChance+s.current.holder.RoundTrip(), s.now) {
		s.path.queued = s.now
	}
}
