package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

// A command is planned against the catalog as it stands, but a transfer takes effect later, and continues even if its
// operator gives up. An unfinished delete could then undo a create that was confirmed afterwards. So a command is not
// accepted while an unfinished transfer could change the command's result, even if the transfer came from an earlier
// copy of the same command.

// checkConflicts returns a Busy error if op must wait for a transfer.
func (c *Catalog) checkConflicts(op Operation) *Error {
	homes := map[ids.GroupID]bool{} // The groups of op's tenants, which only a merge needs.
	if slices.ContainsFunc(c.Transfers, func(t *Transfer) bool { return t.Kind == Merge }) {
		for _, tenant := range op.Tenants {
			homes[c.Owners.Of(tenant)] = true
		}
	}
	for _, t := range c.Transfers {
		if c.commute(op.Kind, t.Kind) {
			continue
		}
		sameTenant := overlap(op.Tenants, t.Tenants)
		sameGroup := len(t.Groups) > 0 && contains(op.Groups, t.Source)
		sameServer := op.is(Drain, Undrain) && t.Server == op.Server
		mergedAway := t.Kind == Merge && (homes[t.Source] || t.Source == op.Target)
		awaitsTenants := t.Kind == Create && op.Kind == Merge && contains(op.Groups, t.Target)
		if sameTenant || sameGroup || sameServer || mergedAway || awaitsTenants {
			//plant:overtaken-command instead if op.Kind != Create { $ }
			return busy("an earlier %s from group %d has not ended", t.Kind, t.Source)
		}
	}
	return nil
}

// commute reports whether two kinds of command have the same result in either order, whatever they name.
func (c *Catalog) commute(a, b Kind) bool {
	return a == Advance && b == Advance && c.Version >= version.OverlappingAdvances
}

// checkQueue returns a Busy error if the queue of transfers has no room for more.
func (c *Catalog) checkQueue(more []*Transfer) *Error {
	all, tenants := slices.Concat(c.Transfers, more), 0
	for _, t := range all {
		tenants += len(t.Tenants)
	}
	if len(more) > 0 && (len(all) > maxTransfers || tenants > maxTransferTenants) {
		return busy("%d transfers are queued already", len(c.Transfers))
	}
	return nil
}

func busy(problem string, args ...any) *Error {
	return &Error{Problem: fmt.Sprintf(problem, args...), Next: "repeat the command in a moment", Busy: true}
}

// overlap reports whether two sorted sets have an ID in common.
func overlap[ID ids.TenantID | ids.GroupID](a, b []ID) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(id ID) bool { return contains(b, id) })
}
