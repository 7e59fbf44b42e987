package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
)

// These checks refuse a command that is legal, but more likely a slip than meant. Force overrides each. checkGuards
// calls them, but for the jump of a tenant that exists, which the log has always refused in checkOffsets.

// maxUnforcedJump guards against a mistyped advance, which nothing can undo.
const maxUnforcedJump = 24 * 3600 * stamp.Second

// checkNoJump refuses a Create above a value that is over a day ahead.
func (c *Catalog) checkNoJump(op Operation, now stamp.Timestamp) *Error {
	if op.Force || op.To > stamp.Max || op.To.Past(now) <= maxUnforcedJump {
		return nil
	}
	at := slices.IndexFunc(op.Tenants, func(t ids.TenantID) bool { return c.shortfall(t, op.To) > maxUnforcedJump })
	if at < 0 {
		return nil
	}
	return c.jumpRefusal(op.To, op.Tenants[at])
}

func (c *Catalog) jumpRefusal(to stamp.Timestamp, tenant ids.TenantID) *Error {
	return refuse("nothing can undo it, so check the value with `tso decode`, then add --force",
		"%d is a jump of over a day for tenant %d, to %s", to, tenant, c.dateOf(to))
}

// checkNotAncient refuses a target that every timestamp has exceeded for years. The command would succeed, and protect nothing.
func (c *Catalog) checkNotAncient(op Operation) *Error {
	if op.Force || c.Time.Past(op.To) <= stamp.Ancient {
		return nil
	}
	return refuse("check the value with `tso decode`, and add --force if the database's timestamps are really so low",
		"%d would protect nothing, since as a timestamp it stands for %s", op.To, c.dateOf(op.To))
}

// dateOf gives the time of an operator's target, and what else the number may have been meant as.
func (c *Catalog) dateOf(to stamp.Timestamp) string {
	date := to.Time().UTC().Format("2006-01-02 15:04")
	if guess := to.Mistaken(c.Time); guess != "" {
		return date + " (" + guess + ")"
	}
	return date
}

// checkNeverDeleted refuses a Create that demands new tenants, if one of them was deleted. Its database may now use another
// oracle. A Create above a value is such a database's return, and does not come here.
func (c *Catalog) checkNeverDeleted(op Operation) *Error {
	if op.Kind != Create || !op.MustChange || op.Force || c.acceptedAs(op.ID) != nil {
		return nil
	}
	for _, tenant := range op.Tenants {
		if deleted := c.DeletedAt(tenant); deleted != 0 {
			problem, next := report.NoTenant(tenant, deleted)
			return refuse(next+", or add --force if its database is gone for good", "nothing was created: %s", problem)
		}
	}
	return nil
}

// DeletedAt returns when a tenant was deleted, or zero if it exists or there is no record of it.
func (c *Catalog) DeletedAt(tenant ids.TenantID) stamp.Timestamp {
	at, found := c.lastDeletionOf(tenant)
	if !found || c.Owners.Of(tenant) != 0 {
		return 0
	}
	return c.Deletions[at].At
}
