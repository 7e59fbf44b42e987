package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchTenantsCommand() *cobra.Command {
	var options cli.BenchOptions
	var config bench.TenantsConfig
	cmd := &cobra.Command{
		Use:   "tenants",
		Short: "Measure what millions of tenants cost, and how fast they come and go",
		Long: `Measure what millions of tenants cost, and how fast they come and go.

It fills a cluster and loads it. After each phase it gives the tenants' waits, and the largest
memory and the longest step so far of any member and any server:

  rest       nothing happens
  failover   a server stops
  reads      each command that fits on a screen, and a backup
  churn      that server starts again. Tenants are created and deleted, one a command,
             and each new one asks for a timestamp
  restart    a member is killed and started
  blackout   so are all the members at once

With --ids init the cluster is filled by tso init. Otherwise it is restored from a made-up
backup, whose tenants are in groups drawn at random.`,
		Example: `  tso-lab bench tenants --secure --groups 20000 --tenants 10000000 --ids random
  tso-lab bench tenants --churn 2000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cli.ValidateSize(options.Cluster); err != nil {
				return err
			}
			config.Cluster, config.Groups, config.Progress = options.Cluster, options.Groups, cmd.ErrOrStderr()
			figures, err := bench.RunTenants(cmd.Context(), config)
			if err != nil {
				return err
			}
			return options.Print(cmd, figures)
		},
	}
	flags, cluster := cmd.Flags(), options.ClusterFlags()
	flags.SortFlags = false
	for _, name := range []string{"members", "servers", "zones", "groups", "lease", "secure", "server-cpus", "server-procs", "data"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	flags.IntVar(&config.Tenants, "tenants", 40_000, "tenants")
	flags.StringVar(&config.IDs, "ids", "init", "the tenants' IDs: init, dense, sparse or random")
	flags.Float64Var(&config.Rate, "rate", 2000, "requests for timestamps a second")
	flags.IntVar(&config.Churn, "churn", 1000, "creations a second, beside as many deletions")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "the length of the churn")
	flags.StringVar(&options.Cluster.Binary, "binary", "", "the tso to measure (default: this build)")
	return cmd
}
