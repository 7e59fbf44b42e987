package catalog

import "github.com/ledgerline/tso/internal/stamp"

// A restart lifts every floor past the horizon. A second restart, from other disks, may know nothing
// of the first, and must still end up above it. So all disks must agree on the horizon, and it departs
// from the clock only by steps, each of which every member has saved before the next is taken.
//
//	back     by a step that a restart's slack covers
//	forward  by an announcement, and then the leap. A disk may lack one or the other, but not
//	         both once any disk has the leap; and a restart that finds only the first waits.

// shrinkStep is how far the horizon may draw back at once. Each step costs an entry.
const shrinkStep = 500 * stamp.Millisecond

// Leap is a jump of the horizon that advances are waiting for.
type Leap struct {
	_     struct{}        `cbor:",toarray"`
	Term  uint64          // Of the leader that announced it.
	To    stamp.Timestamp // Of the furthest advance.
	Limit stamp.Timestamp // It moves with the clock, so that it is the same wherever and whenever the leap is made.
}

// Awaits reports whether anything would come of every store member having saved the log up to a revision.
func (c *Catalog) Awaits(held Revision) bool {
	return held >= c.Stepped && (c.Leap != nil || c.furthestAdvance(held) != 0 || c.Horizon.unused(c.Time) >= shrinkStep)
}

func (c *Catalog) furthestAdvance(held Revision) (to stamp.Timestamp) {
	for _, t := range c.Transfers {
		if t.Unheld && t.Submitted <= held {
			to = max(to, t.To)
		}
	}
	return to
}

// hold takes the horizon's next step.
func (c *Catalog) hold(held Revision) {
	if !c.Awaits(held) {
		return
	}
	c.Stepped = c.Applied.Revision
	switch to := c.furthestAdvance(held); {
	case c.Leap != nil:
		c.leap()
	case to > c.Horizon.Highest:
		c.Leap = &Leap{Term: c.Applied.Term, To: to, Limit: to + burst}
	default:
		c.Horizon.shrink(c.Time, shrinkStep)
	}
	for _, t := range c.Transfers {
		t.Unheld = t.Unheld && (t.To > c.Horizon.Highest || t.Submitted > held)
	}
}

func (c *Catalog) leap() {
	h := &c.Horizon
	h.Limit, h.Highest = max(h.Limit, c.Leap.Limit), max(h.Highest, c.Leap.To)
	c.Leap, c.Stepped = nil, c.Applied.Revision
}

// Retractable reports whether an announced leap may be called off. Only the leader that announced
// it knows that no disk has the leap itself: a later leader makes it only once all have that leader's log.
func (c *Catalog) Retractable() bool { return c.Leap != nil && c.Leap.Term == c.Applied.Term }

func (c *Catalog) retract() {
	if c.Retractable() {
		c.Leap, c.Stepped = nil, c.Applied.Revision
	}
}
