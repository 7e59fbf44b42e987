// Command tso-lab tries to break the oracle, in a simulator or as real processes, and measures its parts. It is not
// for production machines.
package main

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
)

func main() { cli.LabMain(simCommand(), chaosCommand(), benchCommand()) }

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Measure one part of the oracle; tso bench measures the whole",
		Example: "  tso-lab bench size --servers 60\n  tso-lab bench limit idle --clients 1000",
	}
	cmd.AddCommand(benchTransfersCommand(), benchLimitCommand(), benchSizeCommand(), benchLeasesCommand(), benchHTTPCommand())
	return cmd
}
