package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

// TopOptions are the flags of `tso top`.
type TopOptions struct {
	Rows int // How many of each kind: 20 at most, which is the default.

	// One of these may narrow the lists to what concerns it.
	Tenant tso.TenantID
	Group  GroupID
	Server string // As Status gives it.
}

// Top lists the busiest tenants, groups and servers of the last five seconds, busiest first.
type Top struct {
	Tenants, Groups, Servers []Usage
}

// Usage is the load of one tenant, group or server. A tenant's also names its group and its primary, and a group's its primary.
type Usage struct {
	Tenant tso.TenantID
	Group  GroupID
	Server string

	Rate        float64       // Requests a second.
	Values      float64       // Timestamps a second. Known only for a tenant.
	LongestWait time.Duration // Of a request, inside its server.
	Refused     uint64
}

// Top measures the load. It can take 3 s for a quiet tenant or group, and has no rows for one that does not exist.
func (c *Client) Top(ctx context.Context, options TopOptions) (Top, error) {
	subject := report.Subject{Tenant: ids.TenantID(options.Tenant), Group: ids.GroupID(options.Group), Server: ids.Address(options.Server)}
	if options.Rows < 0 || options.Rows > msg.BusiestTenants || subject != subject.Itself() {
		return Top{}, fmt.Errorf("%w: Top takes %d rows at most, and only one of Tenant, Group and Server", ErrRefused, msg.BusiestTenants)
	}
	seen, err := ofLeader(ctx, c, func(store hedged.Client) (report.Activity, bool, error) {
		seen, err := store.Measure(ctx, subject, cmp.Or(options.Rows, msg.BusiestTenants))
		return seen, !seen.Unconfirmed, err
	})
	return Top{report.List(seen.Tenants, usageOf), report.List(seen.Groups, usageOf), report.List(seen.Servers, usageOf)}, err
}

func usageOf(u report.Usage) Usage {
	wait := time.Duration(u.LongestWaitMS * float64(time.Millisecond))
	return Usage{tso.TenantID(u.Tenant), GroupID(u.Group), string(u.Server), u.Rate, u.Values, wait, u.Refused}
}
