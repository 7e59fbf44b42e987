package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/grant"
)

// This file has a member's duties toward idle servers. See idle.go in package server, and rest.go in package detector.

// handleIdleness acts on what a renewal says of its own server's idleness, and of another's.
func (m *Member) handleIdleness(c *contact, renew *grant.Renewal) {
	if awaited := m.detector.Find(renew.Idleness.Awaited); awaited != nil {
		m.rouse(awaited)
	}
	if c.Resting(m.now) && m.servers().Record(c.Server) != nil && !c.load.Arrived.Within(time.Second-lease.Rest, m.now) {
		load := msg.Load{Server: c.Address, Queue: renew.Symptoms.Queue}
		for _, group := range slices.Sorted(m.catalog.GroupsLedBy(c.Address)) {
			load.Groups = append(load.Groups, msg.Usage{Group: group})
		}
		m.handleLoad(&load)
	}
}

// rouse has a server renew at once, if it is idle. Every member does so, and one of their messages is enough.
func (m *Member) rouse(c *detector.Server) {
	if m.servers().TryRouse(c) {
		m.replica.Send(c.Address, &msg.Message{Rouse: true})
		m.tickAt = min(m.tickAt, m.now.Add(tickInterval))
	}
}

// askRestingClocks does not wait for renewals to ask for servers' clocks, since a jump of the members' must be opposed at once.
func (m *Member) askRestingClocks() {
	if !m.clocks.Disagree(m.now) {
		return
	}
	for _, c := range m.detector.All() {
		if c.Resting(m.now) {
			m.askClock(m.contacts.byIncarnation[c.Incarnation])
		}
	}
}
