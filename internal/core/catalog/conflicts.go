package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A command is planned against the catalog as it stands, but a transfer takes effect later, and continues even if its
// operator gives up. An unfinished delete could then undo a create that was confirmed afterwards. So a command is not
// accepted while an unfinished transfer could change the command's result, even if the transfer came from an earlier
// copy of the same command.

// checkConflicts returns a Busy error if op must wait for a transfer.
func (c *Catalog) checkConflicts(op Operation) *Error {
	var owners map[ids.GroupID]bool // The groups of op's tenants, looked up only if a merge is queued.
	aboutServer := op.is(Drain, Undrain)
	for _, t := range c.Transfers {
		if t.Kind == Merge && owners == nil {
			owners = c.groupsOf(op.Tenants)
		}
		sameTenant := len(op.Tenants) > 0 && overlap(op.Tenants, t.Tenants)
		sameGroup := len(t.Groups) > 0 && contains(op.Groups, t.Source)
		sameServer := aboutServer && t.Server == op.Server
		mergedAway := t.Kind == Merge && (owners[t.Source] || t.Source == op.Target)
		if sameTenant || sameGroup || sameServer || mergedAway {
			return busy("an earlier %s from group %d has not ended", t.Kind, t.Source)
		}
	}
	return nil
}

// checkQueue returns a Busy error if the queue of transfers has no room for more.
func (c *Catalog) checkQueue(more []*Transfer) *Error {
	if len(more) == 0 {
		return nil
	}
	tenants := 0
	for _, list := range [][]*Transfer{c.Transfers, more} {
		for _, t := range list {
			tenants += len(t.Tenants)
		}
	}
	if len(c.Transfers)+len(more) > maxTransfers || tenants > maxTransferTenants {
		return busy("%d transfers are queued already", len(c.Transfers))
	}
	return nil
}

func busy(problem string, args ...any) *Error {
	return &Error{Problem: fmt.Sprintf(problem, args...), Next: "repeat the command in a moment", Busy: true}
}

func (c *Catalog) groupsOf(tenants []ids.TenantID) map[ids.GroupID]bool {
	owners := map[ids.GroupID]bool{}
	for _, tenant := range tenants {
		owners[c.Owners[tenant]] = true
	}
	return owners
}

// overlap reports whether two sorted sets have an ID in common.
func overlap[ID ids.TenantID | ids.GroupID](a, b []ID) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(id ID) bool { return contains(b, id) })
}
