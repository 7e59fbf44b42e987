package catalog

import "github.com/ledgerline/tso/internal/stamp"

const (
	// Lead is how far ahead of real time ceilings are kept.
	Lead = 3 * stamp.Second

	// MinReserve is the room to count in that a group is given: two million values. Every
	// transfer between groups that are ahead of real time adds it to their lead, so it is small.
	MinReserve = 8 * stamp.Millisecond
	// lastReserve is what a group is given even at the horizon: too little to outrun a clock.
	lastReserve = 1024

	// burst is how far the horizon may lie beyond the highest ceiling.
	burst = 2 * stamp.Second
	// clockStep tells a clock that was set back from clocks that merely disagree.
	clockStep = stamp.Second
	// restartSlack covers that disagreement, between lost entries and the restart; and a step of the horizon that only some disks have.
	restartSlack = clockStep + shrinkStep
	// maxRetraced is the most that passes, between two entries, of time that the clocks have shown before.
	maxRetraced = 60 * stamp.Second
)

// Horizon limits every ceiling, and moves no faster than real time. So a catalog
// that has lost its latest entries can still tell how high they can have gone,
// however fast tenants counted or moved. Only an advance makes it jump.
type Horizon struct {
	_       struct{} `cbor:",toarray"`
	Limit   stamp.Timestamp
	Time    stamp.Timestamp // Up to which Limit has been moved.
	Latest  stamp.Timestamp // Of all times ever.
	Highest stamp.Timestamp // Of all ceilings ever.
}

// pass moves the horizon by the time that has passed, and returns that, and how much of it the clocks had shown
// before. A return to where they have already been is a slow clock put right, not a day gone by.
func (h *Horizon) pass(now stamp.Timestamp) (elapsed, retraced stamp.Timestamp) {
	elapsed = min(now.Past(h.Time), now.Past(h.Latest)+maxRetraced)
	retraced = elapsed.Past(now.Past(h.Latest))
	h.Limit, h.Latest = max(h.Limit+elapsed, now+Lead+burst), max(h.Latest, now)
	if now > h.Time || h.Time.Past(now) > clockStep {
		h.Time = now
	}
	return elapsed, retraced
}

// unused is the room that would only make a restart lift floors for nothing.
func (h *Horizon) unused(now stamp.Timestamp) stamp.Timestamp {
	return h.Limit.Past(max(h.Highest, now+Lead) + burst)
}

func (h *Horizon) shrink(now, most stamp.Timestamp) { h.Limit -= min(h.unused(now), most) }

// jump makes room at once, for a restore or for an advance that is forced.
func (h *Horizon) jump(to stamp.Timestamp) {
	h.Limit, h.Highest = max(h.Limit, to+burst), max(h.Highest, to)
}

// raiseCeiling gives a group what it wants, as far as the horizon, and its lead over real time.
func (c *Catalog) raiseCeiling(g *Group, want stamp.Timestamp) {
	c.setCeiling(g, max(min(want, c.Horizon.Limit), c.Time+Lead, g.Floor+lastReserve))
}

func (c *Catalog) setCeiling(g *Group, ceiling stamp.Timestamp) {
	g.Ceiling = max(g.Ceiling, ceiling)
	c.Horizon.Highest = max(c.Horizon.Highest, g.Ceiling)
}

// lift raises a group's floor, and its ceiling with it so that it can serve at once.
func (c *Catalog) lift(g *Group, floor stamp.Timestamp) {
	g.Floor = max(g.Floor, floor)
	c.raiseCeiling(g, g.Floor+MinReserve)
	c.changedGroup(g)
}

// restart assumes the worst of the entries that old disks may have lost: that they
// raised ceilings until just now and, unless every log was compared, that they
// moved any tenant to a group at the horizon.
//
// It can revoke every incarnation at once: a majority stopped promising when it
// entered the era, and the leader has waited out the longest lease since.
func (c *Catalog) restart(r *Restart, elapsed stamp.Timestamp) {
	c.Era, c.change.notable = EraOf(c.Applied.Term), true
	if c.Cluster == 0 {
		c.Cluster, c.Peers = r.Cluster, r.Peers
		return
	}
	if c.Leap != nil && !r.Complete {
		c.leap() // Lost entries may have made it. The leader has waited until every member holds the announcement.
	}
	// The horizon is not moved past the slack, or restarts would add up to a jump that no clock bounds.
	beyond := func(ceiling stamp.Timestamp) stamp.Timestamp {
		if !r.Complete {
			return c.Horizon.Limit + restartSlack
		}
		return min(max(ceiling+elapsed, c.Time+Lead), c.Horizon.Limit) + restartSlack
	}
	for _, s := range c.ServersWhere(func(s *Server) bool { return s.State != Revoked }) {
		c.revoke(s)
	}
	for _, g := range c.GroupsWhere(nil) {
		g.Primary = ""
		c.lift(g, max(g.Ceiling, beyond(g.Ceiling)))
		c.setCeiling(g, g.Floor+MinReserve) // To count in until the horizon has caught up.
	}
	c.Buried = max(c.Buried, beyond(0))
	c.Horizon.Highest = max(c.Horizon.Highest, c.Buried) // New groups start there, even if there are none yet.
}
