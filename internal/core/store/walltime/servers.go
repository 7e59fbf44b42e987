package walltime

import (
	"iter"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
)

// bounds are the least and the most that a clock, or a median of clocks, can read.
type bounds struct{ least, most Reading }

// Server is one incarnation of a server that the member knows of.
type Server struct {
	Address     ids.Address
	Incarnation ids.Incarnation
	Heard       clock.Instant // When its latest renewal arrived.
}

// WantsServer reports whether a server should be asked for its wall clock, which may have to settle a disagreement.
func (c *Clocks) WantsServer(now clock.Instant, incarnation ids.Incarnation) bool {
	return c.Disagree(now) && !c.servers[incarnation].most.At.Within(Timeout/5, now)
}

// NoteServer takes in a server's wall clock. The server read it between being asked and now. Dated from now, the reading errs
// early, and dated from the question it errs late.
func (c *Clocks) NoteServer(now clock.Instant, incarnation ids.Incarnation, asked clock.Instant, wall stamp.Timestamp) {
	if asked > c.forgot {
		wall = min(wall, stamp.Max)
		//plant:clock-dated-early least = Reading{wall, asked}
		c.servers[incarnation] = bounds{least: Reading{wall, now}, most: Reading{wall, asked}}
	}
}

// ForgetServer drops an incarnation's reading.
func (c *Clocks) ForgetServer(incarnation ids.Incarnation) { delete(c.servers, incarnation) }

// Tally brings the servers' median up to date. Each address has one vote, however many incarnations answer from
// it. The majority is of every server that the catalog lists or that is heard, so the first few to start, or to answer,
// cannot decide.
func (c *Clocks) Tally(now clock.Instant, known iter.Seq[Server], listed map[ids.Address]*view.Server) {
	if !c.Disagree(now) {
		c.serverMedian = bounds{}
		return
	}
	var early, late []stamp.Timestamp
	voted, unlisted := map[ids.Address]bool{}, map[ids.Address]bool{}
	for s := range known {
		//plant:listed-clocks-only before if listed[s.Address] == nil { continue }
		if wall := c.servers[s.Incarnation].most.Extrapolate(now); wall != 0 && !voted[s.Address] {
			voted[s.Address], late = true, append(late, wall)
			early = append(early, c.servers[s.Incarnation].least.Extrapolate(now))
		}
		if listed[s.Address] == nil && (voted[s.Address] || s.Heard.Within(Timeout, now)) {
			unlisted[s.Address] = true
		}
	}
	//plant:listed-majority drop term2
	servers := len(listed) + len(unlisted)
	//plant:lone-clock-voter value = min(servers, 1)
	voters := max(servers, 2) // Not even a cluster's only server decides alone.
	least, _ := medianBounds(early, voters)
	_, most := medianBounds(late, voters)
	// If a vote is lost, the last decision stands until it is too old.
	decided := func(least, most stamp.Timestamp) bool { return most != 0 && !disagree(least, most) }
	if last := c.serverMedian; decided(least, most) || !decided(last.least.Extrapolate(now), last.most.Extrapolate(now)) {
		c.serverMedian = bounds{least: Reading{least, now}, most: Reading{most, now}}
	}
}

// awaitsServers reports whether a time must not be given until the servers have voted on it. Machines may have been frozen while
// this member was out of touch, and those may be most of the first few that it hears again.
func (c *Clocks) awaitsServers(now clock.Instant, median stamp.Timestamp) bool {
	return c.outOfTouch.Within(Timeout/3, now) && c.Disagree(now) && !agree(c.serverMedian.most.Extrapolate(now), median)
}
