package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchReadersCommand() *cobra.Command {
	var options cli.BenchOptions
	var config bench.ReadersConfig
	cmd := &cobra.Command{
		Use:   "readers",
		Short: "Measure what a crowd of operators' commands costs the tenants",
		Long: `Measure what a crowd of operators' commands costs the tenants.

It starts a cluster, loads it, and times each command that reads. Then it gives the tenants'
waits, and the store's cores and largest memory, in three windows:

  at rest    for --duration
  failover   a server has just stopped
  repair     half of the store's members have just been started, after 5 s

It does that twice. In the quiet pass no command runs. In the busy pass each reader repeats
a command, as a process of its own. The waiting commands try to add a member that never
starts. Once the members are down, as many others take their place, each to create a tenant.
Give the commands CPUs of their own, or the figures will be those of the machine's scheduler.`,
		Example: `  taskset -c 0-11 tso-lab bench readers --secure --command-cpus 12,13,14,15
  taskset -c 0-11 tso-lab bench readers --secure --command-cpus 12,13,14,15 --groups 20000 --tenants 3999000
  tso-lab bench readers --reads 'status --json' --readers 20`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cli.ValidateSize(options.Cluster); err != nil {
				return err
			}
			config.Cluster, config.Groups, config.Progress = options.Cluster, options.Groups, cmd.ErrOrStderr()
			figures, err := bench.RunReaders(cmd.Context(), config)
			if err != nil {
				return err
			}
			return options.Print(cmd, figures)
		},
	}
	flags, cluster, reads := cmd.Flags(), options.ClusterFlags(), slices.Concat(bench.QuickReads, bench.LongReads)
	flags.SortFlags = false
	for _, name := range []string{"members", "servers", "zones", "groups", "lease", "secure", "server-cpus", "server-procs", "data"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	flags.IntVar(&config.Tenants, "tenants", 40_000, "tenants")
	flags.Float64Var(&config.Rate, "rate", 2000, "requests for timestamps a second")
	flags.DurationVar(&config.Duration, "duration", 15*time.Second, "the length of each window at rest")
	flags.StringSliceVar(&config.Alone, "alone", reads, "the commands to time one by one")
	flags.StringSliceVar(&config.Reads, "reads", reads, "the commands to deal out to the readers")
	flags.IntVar(&config.Readers, "readers", 200, "readers")
	flags.IntVar(&config.Waiting, "waiting", 200, "waiting commands")
	flags.IntSliceVar(&config.CommandCPUs, "command-cpus", nil, "pin the commands to these CPUs")
	flags.StringVar(&options.Cluster.Binary, "binary", "", "the tso to measure (default: this build)")
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}
