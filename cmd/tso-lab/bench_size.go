package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchSizeCommand() *cobra.Command {
	var options cli.BenchOptions
	cmd := &cobra.Command{
		Use:   "size",
		Short: "Measure what a cluster of a given size costs, with no load",
		Long: `Measure what a cluster of a given size costs, with no load.

It starts a cluster, runs init, leaves it idle, and then kills one server. Cores are
the mean of one process, and memory is the largest. A step is one event under a
process's lock. A server's renewals wait for its steps, so those must stay well below
a lease. A member's steps delay log entries, but no grant.`,
		Example: `  tso-lab bench size --members 6 --servers 60
  tso-lab bench size --members 6 --servers 200 --groups 20000 --tenants 400000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cli.ValidateSize(options.Cluster); err != nil {
				return err
			}
			figures, err := bench.RunSize(cmd.Context(), bench.SizeConfig{
				Cluster: options.Cluster, Groups: options.Groups, Tenants: options.Tenants, Duration: options.Duration, Progress: cmd.ErrOrStderr(),
			})
			if err != nil {
				return err
			}
			return options.Print(cmd, figures)
		},
	}
	flags, cluster := cmd.Flags(), options.ClusterFlags()
	flags.SortFlags = false
	for _, name := range []string{"members", "strict", "servers", "zones", "groups", "lease", "secure", "server-procs"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	flags.IntVar(&options.Tenants, "tenants", 40_000, "tenants")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "how long it is left idle")
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}
