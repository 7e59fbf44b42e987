package clientconn

import (
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A client keeps the milestone that comes with a server's values (see package client), and every process that lacks it
// then refuses the client. Members that do so are a second store's, or else a thief has made the milestone up. Only their
// list of revoked keys tells which: old disks know of no key that was revoked after the client was last served. So the
// client gives the milestone up if, while members refuse it, a check lists such a key.

// forwardingLag is how long after a revocation an honest server may still pass on a thief's values. One that is cut off from
// the store forwards for about as long as a check lasts, and its reply may then be slow.
const forwardingLag = 2 * ticket.CheckLife

// hearsay holds what decides whether the milestone that came with values can be a thief's.
type hearsay struct {
	mu      sync.Mutex
	cleared []ids.KeyID   // Sorted. Revoked keys that cannot be behind the milestone.
	refused clock.Instant // When a member first refused it, since values last came with it.
}

// suspect says that some keys may be behind the milestone after all, because they may have spoken as members.
func (h *hearsay) suspect(keys []ids.KeyID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refused = 0
	h.cleared = slices.DeleteFunc(slices.Clone(h.cleared), func(key ids.KeyID) bool { return slices.Contains(keys, key) })
}

// growth is the last time that keys were added to the list of revoked keys.
type growth struct {
	at     clock.Instant
	before []ids.KeyID // The list without them, and without any that were added within forwardingLag before them.
}

// growthTo returns the growth of the list that follows l.
func (l *revokedList) growthTo(next *revokedList, now clock.Instant) growth {
	switch {
	case !next.exceeds(l.keys):
		return l.growth
	case l.growth.at.Within(forwardingLag, now):
		return growth{now, l.growth.before}
	}
	return growth{now, l.keys}
}

// exceeds reports whether the list has a key that is not among some sorted ones.
func (l *revokedList) exceeds(keys []ids.KeyID) bool {
	return slices.ContainsFunc(l.keys, func(key ids.KeyID) bool {
		_, found := slices.BinarySearch(keys, key)
		return !found
	})
}

// TrustMilestone says that the client is about to keep the milestone of values that Believes has passed. It returns false
// if a check has since failed their source.
func (c *Conn) TrustMilestone(from Source, forwarded bool) bool {
	if from == (Source{}) {
		return true
	}
	list := c.checks.list.Load() // No later than the one that judges the source.
	believed, _ := c.judge(from)
	if !believed {
		return false
	}
	h := &c.hearsay
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cleared, h.refused = list.keys, 0
	if forwarded && list.growth.at.Within(forwardingLag, clock.Now()) {
		h.cleared = list.growth.before
	}
	return true
}

// NoteMilestoneRefused says that a member has refused a request whose milestone only servers have given. It reports whether
// the client should give that milestone up, and otherwise has a check sent if one is due.
func (c *Conn) NoteMilestoneRefused(by Source) (giveUp bool) {
	if by == (Source{}) {
		return false
	}
	c.NotePutOff(by)
	h, list := &c.hearsay, c.checks.list.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.refused == 0 {
		h.refused = clock.Now()
	}
	return list.checked > h.refused && list.exceeds(h.cleared) // An earlier check may have been the real store's.
}
