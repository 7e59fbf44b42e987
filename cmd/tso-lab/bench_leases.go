package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchLeasesCommand() *cobra.Command {
	var options cli.BenchOptions
	var config bench.LeasesConfig
	cmd := &cobra.Command{
		Use:   "leases",
		Short: "Measure what it costs the store to keep the leases of many servers",
		Long: `Measure what it costs the store to keep the leases of many servers.

It starts a store, and registers lightweight holders with it. Each has a socket and
renews as a server does, but has no groups and no view. Four phases follow:

  routine      only routine renewals
  confirming   early rounds at the greatest pace, as if every server were busy
  init         routine renewals, while the members create and list the tenants
  echo         the routine traffic again, with tso echo in each member's place

A lapse is a holder that found its lease run out. A member's CPU is its whole process's.`,
		Example: `  tso-lab bench leases --holders 200
  taskset -c 20-31 tso-lab bench leases --members 6 --holders 2000 --member-cpus $(seq -s, 0 17)`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Cluster.Servers, config.Progress = 1, cmd.ErrOrStderr()
			if err := cli.ValidateSize(config.Cluster); err != nil {
				return err
			}
			figures, err := bench.RunLeases(cmd.Context(), config)
			if err != nil {
				return err
			}
			return options.Print(cmd, figures)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	cli.AddStoreFlags(flags, &config.Cluster)
	flags.IntVar(&config.Holders, "holders", 200, "lightweight servers")
	flags.IntVar(&config.Groups, "groups", 2000, "tenant groups, for the init phase")
	flags.IntVar(&config.Tenants, "tenants", 40_000, "tenants, for the init phase")
	flags.DurationVar(&config.Cluster.Lease, "lease", 250*time.Millisecond, "length of each lease")
	flags.IntSliceVar(&config.Cluster.MemberCPUs, "member-cpus", nil, "pin the members to these CPUs, in equal shares")
	flags.DurationVar(&config.Duration, "duration", 5*time.Second, "how long each kind of traffic lasts")
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}
