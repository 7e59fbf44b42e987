package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/grant"
)

// This file has a member's duties toward idle servers. See idle.go in package server, and rest.go in package detector.

// sharedRaiseInterval is half of a server's own. An entry's news waits for the server's next round, and must come before its own raise is due.
const sharedRaiseInterval = time.Second / 2

// handleIdleness acts on what a renewal says of its own server's idleness.
func (m *Member) handleIdleness(c *contact, renew *grant.Renewal) {
	c.passed = renew.Idleness.Passed
	if m.servers().WouldSleepThroughSickness(c.Server) {
		m.rouse(c.Server)
	}
	if c.Resting(m.now) && m.servers().Record(c.Server) != nil && !c.load.Arrived.Within(time.Second-lease.Rest, m.now) {
		load := msg.Load{Server: c.Address}
		for _, group := range slices.Sorted(m.catalog.GroupsLedBy(c.Address)) {
			load.Groups = append(load.Groups, msg.Usage{Group: group})
		}
		m.handleLoad(&load)
	}
}

// raiseResting proposes one entry for the ceilings of all the servers that rest.
func (m *Member) raiseResting() {
	if !m.duties.shared.TryReset(sharedRaiseInterval, m.now) {
		return
	}
	m.raiseOverdue()
	var raise catalog.SharedRaise
	for _, server := range m.detector.All() {
		if c := m.contacts.byIncarnation[server.Incarnation]; c.Resting(m.now) && c.passed != 0 && m.servers().Record(server) != nil && m.catalog.Leads(c.Address) > 0 {
			raise.Add(c.Incarnation, c.View.Revision, c.passed)
		}
	}
	if raise.Incarnations != nil {
		m.propose(&catalog.Command{SharedRaise: &raise})
	}
}

// rouse has a server renew at once, if it is idle. Every member does so, and one of their messages is enough.
func (m *Member) rouse(c *detector.Server) {
	if m.servers().TryRouse(c) {
		m.replica.Send(c.Address, &msg.Message{Rouse: true})
		m.tickAt = min(m.tickAt, m.now.Add(tickInterval))
	}
}

// tickRests reaches the servers whose next renewals would come too late. A Rouse may have been lost, or a zone, and a jump of the members'
// clocks must be opposed at once.
func (m *Member) tickRests() {
	disagree := m.clocks.Disagree(m.now)
	for _, c := range m.detector.All() {
		switch {
		case m.servers().BeingRoused(c):
			m.replica.Send(c.Address, &msg.Message{Rouse: true})
		case disagree && c.Resting(m.now):
			m.askClock(m.contacts.byIncarnation[c.Incarnation])
		}
	}
	for _, c := range m.servers().InSilentZones() {
		m.rouse(c)
	}
}
