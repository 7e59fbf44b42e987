package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	status := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's version, and every process's build",
		Example: `  tso upgrade status
  tso upgrade status --json | jq .waiting     # the processes that still need the newer build`,
	}
	view(status, func(seen report.Status) result { return result{seen.Upgrade().Text(), seen.Upgrade()} })
	finalize := change(&cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster's version, after which no older build can join",
		Long: `A newer build behaves as the older one, and can be rolled back, until you finalize the upgrade.
Finalize puts the newer build's rules and formats in force. Nothing can undo it, so take a backup first.

Every store member must be up, and every running process must have the newer build.`,
		Example: `  tso upgrade finalize --dry-run
  tso upgrade finalize`,
	}, func(req *draft, _ []string) (string, error) {
		before, err := req.before()
		if err == nil {
			err = req.FinalizeUpgrade(req.ctx)
		}
		if before.Unconfirmed {
			return "finalized any upgrade that was under way; `tso upgrade status` gives the cluster's version", err
		}
		upgrade := before.Upgrade()
		if upgrade.Target == upgrade.ClusterVersion {
			return fmt.Sprintf("nothing to finalize: the cluster is at version %d, and no process can run a newer one", upgrade.Target), err
		}
		return fmt.Sprintf("raised the cluster from version %d to %d", upgrade.ClusterVersion, upgrade.Target), err
	})
	root.AddCommand(family("upgrade", "Follow a rolling upgrade, and finalize it", status, finalize))
}
