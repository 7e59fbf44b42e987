package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// An operator's drain is complete when its server neither leads a group nor would take one back on registering. So it also
// moves vacant groups, waits for another server as after a restart of the store, and goes on while any group is left.

// drainsWholly reports whether op, or its transfer, follows those rules. Any other drain moves only the groups that are led
// when their turn comes, and leaves the rest to its sender.
func (c *Catalog) drainsWholly(op Operation) bool {
	return op.Kind == Drain && !op.Automatic && c.Version >= version.CarriedCommands
}

// takesFrom reports whether a drain has yet to take a group from its server.
func (c *Catalog) takesFrom(drain Operation, g *view.Group) bool {
	return g.Primary == drain.Server || c.drainsWholly(drain) && g.Members[0] == drain.Server
}

func (c *Catalog) planDrain(op Operation) ([]*Transfer, *Error) {
	transfers := c.drainTransfers(op, MaxCommandGroups)
	if len(transfers) > 0 && c.Servers[op.Server].State != view.Dismissed && !c.anotherAvailable(op.Server) {
		return nil, refuse("start another, or undrain one", "no server can take over from %s", op.Server)
	}
	return transfers, nil
}

// drainTransfers plans the transfers of up to limit groups.
func (c *Catalog) drainTransfers(op Operation, limit int) (transfers []*Transfer) {
	groups := op.Groups
	if len(groups) == 0 {
		groups = slices.Sorted(maps.Keys(c.led[op.Server]))
	}
	for _, id := range groups[:min(len(groups), limit)] {
		if c.takesFrom(op, c.Groups[id]) {
			transfers = append(transfers, op.from(id, Operation{Groups: []ids.GroupID{id}, Server: op.Server}))
		}
	}
	return transfers
}

// continueDrain queues further transfers if the one that has just succeeded was a drain's last, and its server still has groups.
func (c *Catalog) continueDrain(last *Transfer) {
	if !c.drainsWholly(last.Operation) || last.Request == 0 || c.unfinished(last.Request) {
		return
	}
	rest := last.Operation
	rest.Groups = nil
	room := max(maxTransfers-len(c.Transfers), 1) // The last transfer leaves its own place.
	for _, t := range c.drainTransfers(rest, min(room, MaxCommandGroups)) {
		t.Request, t.Queued = last.Request, c.Time
		c.Transfers = append(c.Transfers, t)
	}
}

func (c *Catalog) anotherAvailable(than ids.Address) bool {
	for _, s := range c.Servers {
		if s.Available() && s.Address != than {
			return true
		}
	}
	return false
}
