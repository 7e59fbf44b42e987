package store

import (
	"log/slog"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

// recordServerChanges times the failovers that a delta begins. The leader also logs each server's new state.
func (m *Member) recordServerChanges(d *view.Delta) {
	if len(d.Servers) == 0 || !m.Serving() {
		return
	}
	log := m.config.Log
	if !m.Leading() {
		log = slog.New(slog.DiscardHandler) // Every member sees these changes, and one record of them is enough.
	}
	for _, s := range d.Servers {
		switch c := m.contacts.byIncarnation[s.Incarnation]; {
		case c == nil:
		case s.State == view.Live:
			log.Info("server is live", "server", s.Address, "zone", s.Zone, "draining", s.Draining)
		case s.State == view.Dismissing && c.lastReady == 0:
			c.failure, c.lastReady = m.servers().Explain(c.Server, &s, m.peers.Distance())
			log.Warn("failover begins: ending the server's lease", "server", s.Address, "why", c.failure, "for", m.now.Sub(c.lastReady), "groups", m.catalog.Leads(s.Address))
		case s.State == view.Dismissed && c.lastReady != 0:
			log.Warn("failover done: standbys have taken over", "server", s.Address, "took", m.now.Sub(c.lastReady))
		case s.State == view.Dismissed:
			log.Info("server is gone: it left, or the store restarted", "server", s.Address)
		}
	}
}

// failures says, for the catalog's history, why each of some servers is being dismissed and how long that has taken.
func (m *Member) failures(incarnations []ids.Incarnation) map[ids.Incarnation]catalog.Failure {
	failures := map[ids.Incarnation]catalog.Failure{}
	for _, incarnation := range incarnations {
		if c := m.contacts.byIncarnation[incarnation]; c != nil && c.failure != "" {
			failures[incarnation] = catalog.Failure{Reason: c.failure, Took: m.now.Sub(c.lastReady)}
		}
	}
	return failures
}
