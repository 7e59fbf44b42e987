package cli

import (
	"github.com/spf13/cobra"
)

func init() {
	pause := change(&cobra.Command{
		Use:   "pause",
		Short: "Stop automatic placement; failovers and commands go on",
		Long: `Pause stops all automatic placement, the replacing of lost standbys included.
Failovers and commands go on, tso rebalance among them.`,
		Example: `  tso balancer pause`,
	}, func(req *draft, _ []string) (string, error) {
		return "paused the balancer", req.PauseBalancer(req.ctx)
	})
	resume := change(&cobra.Command{
		Use:     "resume",
		Short:   "Start automatic placement again",
		Example: `  tso balancer resume`,
	}, func(req *draft, _ []string) (string, error) {
		return "resumed the balancer", req.ResumeBalancer(req.ctx)
	})
	root.AddCommand(family("balancer", "Pause and resume automatic placement", pause, resume))
	root.AddCommand(change(&cobra.Command{
		Use:   "rebalance",
		Short: "Do now all that the balancer would do in time",
		Long: `Rebalance runs the balancer until it has nothing left to do, even while it is paused.

It waits at most a second for a server to settle, and not for a group to rest. It
still leaves pinned groups alone, and merges none before the store's --merge-after.
--dry-run prints the first round; later rounds build on its results.`,
		Example: `  tso rebalance --dry-run
  tso rebalance`,
	}, func(req *draft, _ []string) (string, error) {
		return "rebalanced", req.Rebalance(req.ctx)
	}))
}
