package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/core/report"
)

// --overrule lets init or restore go ahead while a running process remembers an earlier cluster, which would otherwise
// hold it up for good; there is nothing to measure. It is off because that cluster may have issued higher timestamps.
// Turn it on only when that cluster is gone and you cannot stop the process. See journal/decisions/witnesses.md.
const overruleUsage = "go ahead though running processes remember an earlier cluster"

func init() {
	var groups, tenants uint64
	cmd := &cobra.Command{
		Use:   "init --groups G [--tenants T]",
		Short: "Make a new cluster's groups and tenants",
		Long: `Init makes groups 1 to G, spread over the servers that have registered, and
tenants 1 to T. Tenant t goes in group (t-1)%G+1. Start the servers first.`,
		Example: `  tso init --groups 2000 --tenants 40000`,
	}
	cmd.Flags().Uint64Var(&groups, "groups", 0, "groups to make")
	cmd.Flags().Uint64Var(&tenants, "tenants", 0, "tenants to make")
	overrule := cmd.Flags().Bool("overrule", false, overruleUsage)
	root.AddCommand(change(cmd, func(req *draft, _ []string) (string, error) {
		initialise := req.Init
		if *overrule {
			initialise = req.initOverruling
		}
		return fmt.Sprintf("initialised with %s in %s", report.Count(int(tenants), "tenant"), report.Count(int(groups), "group")), initialise(req.ctx, groups, tenants)
	}))
}

// initOverruling sets the servers' files aside last, so that an init which fails for another reason leaves them in force.
func (d *draft) initOverruling(ctx context.Context, groups, tenants uint64) error {
	if d.dryRun {
		return d.Init(ctx, groups, tenants)
	}
	if err := d.store.OverruleWitnesses(ctx); err != nil {
		return err
	}
	if err := d.Init(ctx, groups, tenants); err == nil || !strings.Contains(err.Error(), report.InitGoesBack) {
		return err
	}
	if err := d.OverruleAll(ctx); err != nil {
		return err
	}
	return d.Init(ctx, groups, tenants)
}
