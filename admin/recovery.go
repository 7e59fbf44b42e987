package admin

import (
	"context"
	"fmt"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/address"
)

// Advances are the targets of advances, and of creations above a value. The zero value says that there were none.
type Advances struct {
	Tenants map[tso.TenantID]tso.Timestamp // The furthest target of each tenant.
	Any     tso.Timestamp                  // The furthest of those whose tenants are not known. It sets every tenant ahead for good.
}

// RestoreOptions are the flags of `tso restore`. They state what no backup can show, and a false statement can send timestamps
// back: read docs/recovery.md first.
type RestoreOptions struct {
	// OldClusterStopped vouches that all of the backup's cluster has stopped, and will never start again.
	OldClusterStopped bool
	// Drill takes its place in a rehearsal, while that cluster runs on. No database may ever use the result.
	Drill bool
	// AdvancedTo must be set. It covers every advance since the backup, and the After of any earlier restore of another backup.
	AdvancedTo *Advances
	// OldClocksAhead accepts a backup from the future. AdvancedTo must cover what the old clocks would show now.
	OldClocksAhead bool
	// Overrule goes ahead though running processes remember an earlier cluster.
	Overrule bool
	// Gone holds addresses, and IDs of clusters in hexadecimal, that a refusal has named. It vouches that nothing there can
	// serve these tenants again.
	Gone []string
	// Force accepts a target that looks like a Unix time.
	Force bool
}

// Restoration is the result of a restore.
type Restoration struct {
	OldCluster      uint64
	Groups, Tenants int
	// After is what a restore of another backup of the old cluster must cover. Keep it, unless it is empty.
	After Advances
	// Unrecorded is why no receipt could be saved beside the backup, where a later restore would be checked against it.
	Unrecorded error
}

// Restore takes the place of Init in a new cluster, and makes that the successor of the one whose Backup is in a file. It takes
// at least 15 s. If it fails, it may still take effect, and the Restoration then has its After.
func (c *Client) Restore(ctx context.Context, options RestoreOptions, path string) (Restoration, error) {
	if options.OldClusterStopped == options.Drill || options.AdvancedTo == nil {
		return Restoration{}, fmt.Errorf("%w: a restore needs AdvancedTo, and either OldClusterStopped or Drill", ErrRefused)
	}
	request := restore.Request{
		Stopped: options.OldClusterStopped, Drill: options.Drill, ClocksAhead: options.OldClocksAhead, Overrule: options.Overrule,
		AdvancedTo: []string{fmt.Sprintf("%d", options.AdvancedTo.Any)}, DryRun: c.plan != nil, Gone: options.Gone, Force: options.Force,
	}
	for tenant, to := range options.AdvancedTo.Tenants {
		request.AdvancedTo = append(request.AdvancedTo, fmt.Sprintf("%d=%d", tenant, to))
	}
	outcome, err := call(c, func(store hedged.Client) (restore.Outcome, error) { return request.Run(ctx, store, path) })
	after := Advances{Any: tso.Timestamp(outcome.After.Any), Tenants: map[tso.TenantID]tso.Timestamp{}}
	for tenant, to := range outcome.After.Tenants {
		after.Tenants[tso.TenantID(tenant)] = tso.Timestamp(to)
	}
	return Restoration{uint64(outcome.Contents.Cluster), outcome.Contents.Groups, outcome.Contents.Tenants, after, outcome.Unrecorded}, err
}

// ErrOthersUnknown means that Overrule has told some members, and could not learn whether there are more.
var ErrOthersUnknown = hedged.ErrOthersUnknown

// Overrule lets the store restart though some running processes remember what its disks lack, and returns the members that it
// could not tell. Commands that only those witnesses remember are undone, and if one was an advance, that tenant goes back.
func (c *Client) Overrule(ctx context.Context, witnesses ...string) (missed []string, _ error) {
	witnesses, err := address.ParseList(address.NoPort, witnesses...)
	if err != nil || c.plan != nil {
		return nil, err
	}
	return call(c, func(store hedged.Client) ([]string, error) { return store.Overrule(ctx, witnesses) })
}

// OverruleAll lets Init go ahead though running processes remember an earlier cluster, which may have issued higher
// timestamps. It does nothing to a cluster that has groups.
func (c *Client) OverruleAll(ctx context.Context) error {
	if c.plan != nil {
		return nil
	}
	_, err := call(c, func(store hedged.Client) (struct{}, error) { return struct{}{}, store.OverruleAll(ctx) })
	return err
}
