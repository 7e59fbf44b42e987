package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// Only the leader knows how the servers are doing. So it tells every entry in which the catalog may choose a server for a group:
// see Command.Degraded. The balancer and operators name their servers themselves, and a claim names its sender.

// MayChooseServers reports whether the catalog may choose a group's primary when it applies a command. Any entry may complete a drain.
func (c *Catalog) MayChooseServers(cmd *Command) bool {
	chooses := func(op Operation) bool { return op.is(Init, Restore, Drain, Split) }
	return cmd.Dismissed != nil || cmd.Adopt != nil || cmd.Proposal != nil && cmd.Proposal.Leave ||
		cmd.Submit != nil && slices.ContainsFunc(cmd.Submit.Operations, chooses) ||
		slices.ContainsFunc(c.Transfers, func(t *Transfer) bool { return chooses(t.Operation) })
}

// sick reports whether the entry that is being applied calls a server sick.
func (c *Catalog) sick(s *view.Server) bool {
	return c.Version >= version.SickServersPassedOver && slices.Contains(c.change.sick, s.Incarnation)
}

// fit reports whether a server should be given groups. The others get some only if no server is fit.
func (c *Catalog) fit(s *view.Server) bool { return s.Available() && !c.sick(s) }
