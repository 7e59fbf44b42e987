package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// The store's time is the median of its members' wall clocks, so a minority of wrong clocks cannot move it.
//
// While a member is missing, the median is only known to lie between two of the other clocks. If those
// two disagree, one is wrong, and the members alone cannot tell which. So the members ask for the servers'
// clocks. A server vouches for a time if its own clock has reached that time:
//
//	ordinary entries     take the slower clock, unless most servers vouch for a later time.
//	                     A time that is too late would drag timestamps ahead for good.
//	restart and restore  take the latest time that any server vouches for, and wait until one has answered.
//	                     They bound lost entries by the clock, so a time that is too early would send timestamps back.
//
// Servers only ever choose a time between two members' clocks. A server on a member's host shares
// that member's clock, so it can vouch for nothing: if only such servers answer, a restart takes the faster clock.

// wallTimeout is how long a reading of another machine's wall clock is extrapolated.
const wallTimeout = 5 * time.Second

// wallReading is what another machine's wall clock read at one moment of this member's monotonic clock.
type wallReading struct {
	wall stamp.Timestamp
	at   clock.Instant
}

// extrapolate returns what that clock reads now, or zero if the reading is missing or too old.
func (r wallReading) extrapolate(now clock.Instant) stamp.Timestamp {
	if r.wall == 0 || !r.at.Within(wallTimeout, now) {
		return 0
	}
	return r.wall + stamp.Span(now.Sub(r.at))
}

// serverClocks sums up the servers' wall clocks, as of the last tick. It is empty while the members' clocks agree.
type serverClocks struct {
	fastest  wallReading // The latest time that any server has reached.
	majority wallReading // The time that most live servers have reached.
}

// medianBounds returns the least and the most that the median of all members' clocks can be.
// Both are zero unless a majority of the members have been heard.
func (m *Member) medianBounds() (least, most stamp.Timestamp) {
	walls := make([]stamp.Timestamp, 0, catalog.MaxMembers)
	for _, p := range m.members {
		if wall := (wallReading{p.heartbeat.Wall, p.heard}).extrapolate(m.now); wall != 0 {
			walls = append(walls, wall)
		}
	}
	if len(walls) < m.majority() {
		return 0, 0
	}
	slices.Sort(walls)
	return walls[len(walls)-m.majority()], walls[m.majority()-1]
}

func (m *Member) clocksDisagree() bool {
	least, most := m.medianBounds()
	return most-least > catalog.ClockSkew
}

// time returns the store's time, erring early: the true time is no earlier. It is zero if too few members have been
// heard.
func (m *Member) time() stamp.Timestamp {
	least, most := m.medianBounds()
	return min(max(least, m.serverClocks.majority.extrapolate(m.now)), most)
}

// latestTime returns the store's time, erring late: the true time is no later. It is zero if no such time is known
// yet.
func (m *Member) latestTime() stamp.Timestamp {
	least, most := m.medianBounds()
	if !m.clocksDisagree() {
		return most
	}
	var fastest stamp.Timestamp
	for _, p := range m.peers {
		fastest = max(fastest, wallReading{p.heartbeat.ServerWall, p.heard}.extrapolate(m.now))
	}
	if fastest == 0 {
		return 0
	}
	return min(max(least, fastest), most)
}

// stampTime puts the time on a command that the leader is about to propose, and reports whether the time is known.
func (m *Member) stampTime(command *catalog.Command) bool {
	command.Time = m.time()
	if command.BoundsThePast() {
		command.Time = m.latestTime()
	}
	if command.Time == 0 {
		return false
	}
	if previous := m.role.duties.stamped; previous != 0 {
		surely := m.now.Sub(previous) * 19 / 20 // This member's monotonic clock may run fast.
		command.Elapsed = stamp.Timestamp(surely.Microseconds()) * stamp.Millisecond / 1000
	}
	m.role.duties.stamped = m.now
	return true
}

// askClock asks a server for its wall clock, if the members need that to settle a disagreement.
func (m *Member) askClock(c *contact) {
	if m.clocksDisagree() && !c.clock.at.Within(wallTimeout/5, m.now) {
		m.send(c.address, &msg.Message{ClockQuery: new(m.origin())})
	}
}

// handleClockAnswer takes in a server's wall clock. The server read its clock after the query was sent, so dating the
// reading from the query can only make the clock seem ahead, and only by a round trip.
func (m *Member) handleClockAnswer(from ids.Address, answer *msg.ClockAnswer) {
	c := m.contacts.byIncarnation[answer.Incarnation]
	if c != nil && c.address == from && answer.Query.Nonce == m.start.nonce && answer.Query.Sent.Within(reachTimeout, m.now) {
		c.clock = wallReading{min(answer.Wall, stamp.Max), answer.Query.Sent}
	}
}

// tallyServerClocks brings serverClocks up to date.
func (m *Member) tallyServerClocks() {
	m.serverClocks = serverClocks{}
	if !m.clocksDisagree() {
		return
	}
	var fastest stamp.Timestamp
	var live []stamp.Timestamp // Zero for a server that has not answered.
	anyAnswer := false
	for _, c := range m.contacts.all {
		wall := c.clock.extrapolate(m.now)
		anyAnswer = anyAnswer || wall != 0
		if m.sharesHost(c) {
			continue
		}
		fastest = max(fastest, wall)
		if s := m.catalog.Incarnation(c.address, c.incarnation); s != nil && s.State == catalog.Live {
			live = append(live, wall)
		}
	}
	if anyAnswer && fastest == 0 {
		fastest = stamp.Max
	}
	m.serverClocks.fastest = wallReading{fastest, m.now}
	if len(live) > 0 {
		slices.Sort(live)
		m.serverClocks.majority = wallReading{live[len(live)-lease.Majority(len(live))], m.now}
	}
}

func (m *Member) sharesHost(c *contact) bool {
	return slices.ContainsFunc(m.members, func(p *peer) bool { return p.address.Host() == c.address.Host() })
}
