package ticket

import (
	"context"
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

// Doubt has Keep find out whether the members still take the ticket, and replace it otherwise, unless it has just done so. Call
// it when the store answers no datagram. It reports whether it asked.
func (c *Cache) Doubt() (asked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.current.Load()
	if t != nil && t.worked.Load() {
		c.doubtGap = min(c.doubtGap, workingDoubtGap)
	}
	if t == nil || time.Since(t.got) < min(c.doubtGap, pingedDoubtGap) || time.Since(c.doubted) < minDoubtGap {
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

// settleDoubt returns a new ticket, or nil if the old one will do or there is none to be had.
func (c *Cache) settleDoubt(ctx context.Context, s *survey, old *Held, failed func(ids.Address, error)) *Held {
	defer c.endDoubt()
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	good := s.confirms(old)
	if !good && !s.heardAny() && !c.hasWaitedOutGap(old) {
		return nil
	}
	if !good && len(s.current) == 0 {
		quiet := &silence{members: s.addressesFrom(nil), abandon: abandon}
		c.silence.Store(quiet)
		defer func() { quiet.ended.Store(int64(clock.Now())) }()
		good = s.heardAny() && s.confirmsOnceStarted(old)
	}
	if len(s.current) > 0 {
		c.silence.Store(nil)
	}
	if !good {
		t := c.fetch(ctx, s, 0, failed)
		if t != nil || ctx.Err() == nil {
			return t
		}
	}
	old.confirmed.Store(int64(time.Since(old.got)))
	c.failing.Store(false)
	return nil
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

func (c *Cache) endSilence() {
	if quiet := c.silence.Load(); quiet != nil {
		c.silence.CompareAndSwap(quiet, nil)
		quiet.abandon()
	}
}
