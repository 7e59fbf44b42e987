// Command tso-lab tries to break the oracle, in a simulator or as real processes, and measures its parts. It is not
// for production machines.
package main

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
)

func main() { cli.Execute(arrange) }

// arrange adds the lab's commands. Those of tso remain available but hidden, so that tso-lab can start a cluster from
// its own executable.
func arrange(root *cobra.Command) {
	for _, cmd := range root.Commands() {
		cmd.Hidden = true
		if cmd.Name() == "bench" { // tso-lab has its own.
			root.RemoveCommand(cmd)
		}
	}
	root.Use, root.Short, root.Long = "tso-lab", "Try to break the timestamp oracle", ""
	root.Example = "  tso-lab sim\n  tso-lab chaos\n  tso-lab bench size --servers 60"
	root.AddCommand(simCommand(), chaosCommand(), benchCommand())
}

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Measure one part of the oracle; tso bench measures the whole",
		Example: "  tso-lab bench size --servers 60\n  tso-lab bench limit idle --clients 1000",
	}
	cmd.AddCommand(benchTransfersCommand(), benchLimitCommand(), benchSizeCommand(), benchReadersCommand(), benchTenantsCommand(), benchClientsCommand(), benchLeasesCommand(), benchHTTPCommand())
	return cmd
}
