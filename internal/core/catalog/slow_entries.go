package catalog

import "cmp"

const (
	// slowTenants is how many scattered tenants an entry can change in about 10 ms, among ten million.
	slowTenants = 1024
	// Clone copies so many groups, or so many offsets or limits, in the time of one such tenant.
	groupsPerTenant, recordsPerTenant = 16, 128
)

// IsSlowToApply reports whether the next entry may take long enough to be worth applying to a Clone, outside the member's events.
// That has the same result, so members need not agree on the answer.
func (c *Catalog) IsSlowToApply(cmd *Command) bool {
	tenants := 0
	switch {
	case cmd.Submit != nil:
		tenants = int(cmd.Submit.List.Length)
		for i := range cmd.Submit.Operations {
			tenants += cmd.Submit.Operations[i].weight()
		}
	case cmd.Saved != nil:
		tenants = len(c.announced)
	case cmd.Dismissed != nil || cmd.Proposal != nil && !cmd.Routine():
		for _, t := range c.Transfers {
			if t.Sealed == 0 || len(t.Tenants) == 0 && t.Kind != Merge || !c.mayFence(cmd, t) {
				continue
			}
			tenants += cmp.Or(len(t.Tenants), c.tenants[t.Source].Len())
		}
	}
	return tenants >= slowTenants+len(c.Groups)/groupsPerTenant+(len(c.Offsets)+len(c.Limits))/recordsPerTenant
}

// weight is the work of starting op, as a number of scattered tenants. Those that are laid out or loaded in order cost far less.
func (op *Operation) weight() int {
	const inOrder = 64
	switch {
	case op.Kind == Init:
		return int(min(op.Initial.Groups, MaxGroups) + min(op.Initial.Tenants, MaxTenants)/inOrder)
	case op.Kind == Restore && op.Part.Before > 0:
		return MaxTenants
	case op.Kind == Restore && op.Backup != nil:
		return len(op.Backup.Groups) + op.Backup.Tenants()/inOrder
	case op.Kind == Merge:
		return len(op.Groups)
	}
	return len(op.Tenants)
}

// mayFence reports whether a command can let a sealed transfer be carried. Servers repeat their confirmations, and a repeat carries nothing.
func (c *Catalog) mayFence(cmd *Command, t *Transfer) bool {
	for p := range cmd.Proposals {
		if (p.Fenced >= t.Sealed || p.Leave) && c.Groups[t.Source].Primary == p.Server {
			return true
		}
	}
	return cmd.Dismissed != nil
}
