package ticket

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// minDoubtGap is the least time between doubts, and the least age at which a doubted ticket is replaced. The required age
// doubles while tickets are replaced in quick succession, since the ticket is then probably not the problem.
const minDoubtGap = time.Second

// workingDoubtGap is the most that the required age can be, once a member has answered under the ticket. Whatever made the
// earlier tickets useless has then ended.
const workingDoubtGap = 4 * time.Second

// pingedDoubtGap is the same, once a member has answered a ping. UDP is then not blocked.
const pingedDoubtGap = 6 * time.Second

// slowestDoubtPace is the most that the time from one doubt's beginning to the next grows to.
const slowestDoubtPace = 4 * time.Second

// startPatience is how long members that have just started may take to restart the store, and so to know their secrets again.
// A client sends startPings meanwhile.
const startPatience, startPings = 3 * time.Second, 5

// Doubt has Keep find out whether the members still take the ticket, and replace it otherwise, unless it has just done so. Call
// it when the store answers no datagram. It reports whether it asked.
func (c *Cache) Doubt() (asked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.current.Load()
	if t != nil && t.answered.Load() != 0 {
		c.doubtGap = min(c.doubtGap, workingDoubtGap)
	}
	if t == nil || time.Since(t.got) < min(c.doubtGap, pingedDoubtGap) || time.Since(c.doubted) < minDoubtGap || time.Until(c.nextDoubt) > 0 {
		return false
	}
	c.wanted.Raise()
	return true
}

// hasWaitedOutGap reports whether a doubted ticket is old enough to be replaced though no member answers a ping.
func (c *Cache) hasWaitedOutGap(t *Held) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(t.got) >= c.doubtGap
}

// endDoubt cancels the requests so far. One for a renewal will be repeated.
func (c *Cache) endDoubt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted.Clear()
	c.doubted = time.Now()
}

// beginDoubt plans the next doubt, and returns how long this one waits for its pings. Both times grow while doubts follow each
// other. The members may be overloaded, and every client of the fleet then doubts.
func (c *Cache) beginDoubt() (patience time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubtPace = min(2*c.doubtPace, slowestDoubtPace)
	if time.Since(c.doubted) > 2*slowestDoubtPace {
		c.doubtPace = minDoubtGap
	}
	c.nextDoubt = time.Now().Add(c.doubtPace)
	return c.doubtPace / 5
}

// settleDoubt returns a new ticket, or nil if the old one will do or there is none to be had. Lost and late answers bring no
// handshake. That takes a current member that refuses the ticket, or some that UDP may not reach.
func (c *Cache) settleDoubt(ctx context.Context, s *survey, old *Held, failed func(ids.Address, error)) *Held {
	defer c.endDoubt()
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	s.doubted = [fixedBytes]byte(old.ticket)
	s.pingOnce(s.members, c.beginDoubt(), func() bool { return s.confirms() || len(s.current) == len(s.members) })
	onlySlow := !s.heardAny() && clock.Instant(max(old.answered.Load(), c.vouched.Load())).Within(slowestDoubtPace, clock.Now())
	if onlySlow {
		return nil
	}
	if !s.confirms() && len(s.current) == 0 {
		if !s.heardAny() && !c.hasWaitedOutGap(old) {
			return nil
		}
		quiet := &silence{members: s.addressesFrom(nil), abandon: abandon}
		c.silence.Store(quiet)
		defer func() { quiet.ended.Store(int64(clock.Now())) }()
		s.awaitStart()
	}
	if len(s.current) > 0 {
		c.silence.Store(nil)
	}
	switch {
	case s.confirms() || len(s.current) > 0 && !slices.ContainsFunc(s.current, (*surveyed).refusesTicket):
	case len(s.current) > 0:
		return c.fetch(ctx, s, 0, failed)
	default:
		t := c.fetchUnguided(ctx, s, failed)
		if t != nil || ctx.Err() == nil {
			return t
		}
	}
	old.confirmed.Store(int64(time.Since(old.got)))
	c.failing.Store(false)
	return nil
}

// fetchUnguided is fetch when no member has said that it is current. It dials nobody if all have said otherwise. If some are
// silent it dials the others too: dead members take seconds to try, and the others may be current by then.
func (c *Cache) fetchUnguided(ctx context.Context, s *survey, failed func(ids.Address, error)) *Held {
	if !slices.ContainsFunc(s.members, func(m *surveyed) bool { return !m.heard }) {
		s.members = nil
	}
	if len(c.Latest().chains) > 0 { // An older cluster answers no ping.
		ctx = WithoutTunnels(ctx)
	}
	return c.fetch(ctx, s, 0, failed)
}

func (m *surveyed) refusesTicket() bool { return m.flags&flagServesTicket == 0 }

// confirms reports whether two members serve the doubted ticket. One could be a thief that has issued it.
func (s *survey) confirms() bool { return len(s.members)-s.count((*surveyed).refusesTicket) >= 2 }

// awaitStart gives the members that have answered time to become current, and asks them in turn.
func (s *survey) awaitStart() {
	heard := filter(s.members, func(m *surveyed) bool { return m.heard })
	started := func() bool { return len(s.current) > 0 || s.confirms() }
	for turn := 0; turn < startPings && len(heard) > 0 && !started(); turn++ {
		s.pingOnce(heard[turn%len(heard):][:1], startPatience/startPings, started)
	}
}

// silence is a doubt in which no member has answered under the ticket, or said that it is current.
type silence struct {
	members []ids.Address
	abandon context.CancelFunc
	ended   atomic.Int64 // When it failed, or zero.
}

// Silent returns the members if a doubt has found none of use so far, and is under way or has lately failed.
func (c *Cache) Silent(within time.Duration) []ids.Address {
	quiet := c.silence.Load()
	if quiet == nil || quiet.ended.Load() != 0 && !clock.Instant(quiet.ended.Load()).Within(within, clock.Now()) {
		return nil
	}
	return quiet.members
}

// NoteVouched says that a member has vouched for the latest ticket in a datagram, and so that UDP reaches the store.
// That ends no doubt, since a member that has lost the ticket's secret still vouches.
func (c *Cache) NoteVouched() { c.vouched.Store(int64(clock.Now())) }

func (c *Cache) endSilence() {
	if quiet := c.silence.Load(); quiet != nil {
		c.silence.CompareAndSwap(quiet, nil)
		quiet.abandon()
	}
}
