package catalog

import "github.com/ledgerline/tso/internal/base/ids"

// A current catalog may still not know the tenants. One without groups may await a restore, and a restored cell first asks the other
// cells which tenants have moved. To deny a tenant then, or to list or bound the tenants, would be a wrong answer. So every read
// and every command that concerns tenants passes these checks first. They are no rules of the log.

// CheckServes refuses, for the time being, while the catalog knows no tenant at all.
func (c *Catalog) CheckServes() *Error {
	switch {
	case len(c.Groups) == 0:
		return notYet(refuse("run `tso init` first or, if this cluster replaces a lost one, `tso restore`", "there are no groups yet"))
	//plant:answers-while-withholding cond = false
	case c.Cells.Withholding:
		return notYet(c.refuseWhileWithholding())
	}
	return nil
}

// CheckKnows is CheckServes for a question about one tenant or, with zero, about all of them.
func (c *Catalog) CheckKnows(tenant ids.TenantID) *Error {
	switch err := c.CheckServes(); {
	case err != nil:
		return err
	//plant:answers-before-arrivals cond = false
	case tenant == 0 && c.Cells.Due.Len() > 0:
		return notYet(busy("%d of the tenants have moved between cells, and are yet to be created or dropped here", c.Cells.Due.Len()))
	case tenant != 0 && c.Owners.Of(tenant) == 0 && c.Cells.Expects(tenant):
		return notYet(busy("tenant %d is on its way here from another cell", tenant))
	}
	return nil
}

// CheckMayJudge is CheckServes for a command. One that names no tenant or group passes, since it may be what the store waits for.
func (c *Catalog) CheckMayJudge(op Operation) *Error {
	needsTenants := len(op.Tenants) > 0 || op.Kind == Merge
	if needsTenants || len(op.Groups) > 0 && len(c.Groups) == 0 {
		return c.CheckServes()
	}
	return nil
}

func notYet(err *Error) *Error { return &Error{Problem: err.Problem, Next: err.Next, NotYet: true} }
