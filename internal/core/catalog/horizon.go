package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// Lead is how far ahead of real time ceilings are kept.
	Lead = 3 * stamp.Second

	// MinReserve is the least room between floor and ceiling that a group is given: two million values. The reserve is
	// small because every transfer between groups that are ahead of real time puts them this much further ahead.
	MinReserve = 8 * stamp.Millisecond
	// restartReserve is the room that a group has in the second after a restart, until the horizon has caught up with
	// its floor. The calls that waited out the restart all draw on it at once. A later restart that knows nothing of
	// this one makes up for the room by the time between the two; spec/horizon.pml checks that for up to half a second.
	restartReserve = 15 * MinReserve

	// burst is how far the horizon lies beyond Lead, for a group that briefly counts faster than the clock.
	burst = 2 * stamp.Second
	// HorizonLead is how far ahead of real time the horizon normally lies.
	HorizonLead = Lead + burst

	// ClockSkew is how far wall clocks may differ and still count as agreeing.
	ClockSkew = stamp.Second

	// maxTime caps the store's time, in the year 2527, so that a group's value plus any offset fits in 64 bits.
	maxTime = stamp.Max / 2
)

// Horizon is a limit on every ceiling that depends only on the clock. A catalog that has lost its latest entries can
// therefore still tell how high ceilings can have gone, however fast tenants took timestamps or moved. Two disks that
// know nothing of each other also agree on the limit, with no protocol between them.
//
// The limit normally lies Lead+burst beyond the store's time. A restore, or clocks that are set back, leave the limit
// further ahead. The limit then moves at half speed, so that groups can keep issuing while the clock catches up.
type Horizon struct {
	_     struct{} `cbor:",toarray"`
	Limit stamp.Timestamp
	Time  stamp.Timestamp // The highest time that any entry has had.

	// After a restore, the limit was RestoredLimit at RestoredAt.
	RestoredLimit, RestoredAt stamp.Timestamp

	// A restart puts floors beyond Limit. Until Limit has caught up, ceilings may rise to AfterRestart instead, which
	// is restartReserve above those floors.
	AfterRestart stamp.Timestamp
}

// moveTo advances the horizon, given an entry's time and the time that has surely elapsed since the previous entry.
// The elapsed time matters only after the wall clocks have been set back. The wall clocks cannot measure elapsed time
// then, because a step forward may be a correction.
func (h *Horizon) moveTo(now, elapsed stamp.Timestamp) {
	//plant:still-horizon drop arg2.term2
	h.Limit = max(now+Lead+burst, h.RestoredLimit+now.Past(h.RestoredAt)/2, h.Limit+elapsed/2)
	h.Time = max(h.Time, now)
}

// Reached returns about where the store's time would be, had its clocks never been set back. While they are, Time stands still, but
// the limit counts half of each entry's Elapsed. Leaders count that a twentieth short, and none counts the time between two of them.
func (h *Horizon) Reached() stamp.Timestamp {
	byClocks := max(h.Time+HorizonLead, h.RestoredLimit+h.Time.Past(h.RestoredAt)/2)
	elapsed := 2 * h.Limit.Past(byClocks)
	return h.Time + elapsed + elapsed/19
}

// restore makes room for groups that start at a floor far ahead of the clock.
func (h *Horizon) restore(floor, now stamp.Timestamp) {
	h.RestoredLimit, h.RestoredAt = floor+burst, now
	h.moveTo(now, 0)
}

// passLostCluster makes a new cluster start above any that had its tenants before, and that it knows nothing of. Empty
// disks look like new ones, so like a restart it assumes the worst: that every group had reached the horizon.
func (c *Catalog) passLostCluster() {
	floor := c.Horizon.Limit + ClockSkew
	c.Watermark, c.Horizon.AfterRestart = max(c.Watermark, floor), floor+restartReserve
}

// raiseCeiling raises a group's ceiling to want, as far as the horizon allows, and always to at least Lead beyond the
// store's time.
func (c *Catalog) raiseCeiling(g *view.Group, want stamp.Timestamp) {
	g.Ceiling = max(g.Ceiling, min(want, max(c.Horizon.Limit, c.Horizon.AfterRestart)), c.Time+Lead, g.Floor+view.LastReserve)
}

// lift raises a group's floor, and raises the ceiling above the new floor so that the group can serve at once.
func (c *Catalog) lift(g *view.Group, floor stamp.Timestamp) {
	g.Floor = max(g.Floor, floor)
	if g.Primary == "" && c.Version >= version.ClosingCeilings {
		g.Ceiling = max(g.Ceiling, g.Floor+view.LastReserve) // Its next primary would skip any more room.
	} else {
		c.raiseCeiling(g, g.Floor+MinReserve)
	}
	c.passFloor(g)
	c.changedIssuing(g)
}

// restart opens an era. Old disks may have lost entries, so restart assumes the worst of those entries: that they took
// every group to the horizon, and put every announced offset in use.
//
// Dismissing every incarnation at once is safe here. A majority of members stopped granting when they entered the era,
// so no round can confirm another answer.
func (c *Catalog) restart(r *Restart) {
	c.Era, c.change.forceDelta = ids.EraOf(c.Applied.Term), true
	c.Membership.Updated = c.Applied
	if c.Cluster == 0 {
		c.Cluster, c.Membership.Members, c.Membership.Since = r.Cluster, r.Peers, c.Applied
		c.Version, c.MilestoneKey = r.Version, r.MilestoneKey
		return
	}
	c.record(Event{Kind: FailoverEvent, What: storeRestarted, Reason: "a majority of its members had stopped"})
	for _, s := range c.ServersWhere(func(s *view.Server) bool { return s.State != view.Dismissed }) {
		c.dismiss(s)
	}
	// The horizon itself stays where it is, or restarts would add up to a jump that no clock bounds.
	floor := c.Horizon.Limit + ClockSkew
	for _, g := range c.GroupsWhere(nil) {
		g.Primary = ""
		//plant:restart-without-lift drop arg2.arg2
		c.lift(g, max(g.Ceiling, floor))
	}
	// Servers are told the floor once, and get a record only of a group that an earlier restart took beyond that floor.
	c.change.RestartFloor = floor
	c.change.groups = slices.DeleteFunc(c.change.groups, func(id ids.GroupID) bool { return c.Groups[id].Floor == floor })
	// The reserve is kept for the next primaries. Put below the ceilings now, it would be skipped when they are promoted.
	c.Horizon.AfterRestart = floor + restartReserve
	c.liftWatermark(floor)
	//plant:announced-left-out drop
	//plant:announced-cancelled instead for tenant := range c.announced { c.setOffset(tenant, view.Offset{InUse: c.Offsets[tenant].InUse}) }
	c.settleAnnounced()
	c.restartWaits()
}
