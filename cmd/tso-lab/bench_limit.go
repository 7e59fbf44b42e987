package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchLimitCommand() *cobra.Command {
	var options cli.BenchOptions
	cmd := &cobra.Command{
		Use:   "limit NAME",
		Short: "Measure a server at and beyond its capacity, and clients that are new, idle or very busy",
		Long: `Measure a server at and beyond its capacity, and clients that are new, idle or very busy.

  saturation    the most bare datagrams that one server answers a second, and an echo in its place
  overload      twice that is offered for --duration, beside the ordinary load of --rate
  flood         the same, but all for one tenant; the ordinary load is its neighbours'
  callers       --callers goroutines of each client ask for its tenants as fast as they can
  busy-tenant   the same, but all for one tenant
  first         one new client after another gets its first timestamp
  stampede      all the clients do so at the same moment
  idle          the clients learn their routes, and then ask nothing for --duration

The first three need more cores for the load than for the server: pin them apart.
It exits 1 on a duplicate or backward timestamp.`,
		Example: `  taskset -c 2-15 tso-lab bench limit flood --servers 1 --server-cpus 0,1 --server-procs 2 --duration 3s
  tso-lab bench limit busy-tenant --servers 1 --clients 32 --duration 2s
  tso-lab bench limit callers --clients 1 --callers 1000 --working-set 20000 --via local --agents 1
  tso-lab bench limit idle --clients 1000`,
		ValidArgs: bench.LimitNames(),
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, name []string) error {
			if err := options.Complete(cmd); err != nil {
				return err
			}
			result, err := bench.RunLimit(cmd.Context(), name[0], options.Config)
			if err != nil {
				return err
			}
			return errors.Join(result.Verdict, options.Print(cmd, result.Figures))
		},
	}
	flags, cluster := cmd.Flags(), options.ClusterFlags()
	flags.SortFlags = false
	options.AddLoadFlags(flags)
	flags.IntVar(&options.Callers, "callers", 256, "goroutines of each client, for callers and busy-tenant")
	flags.IntVar(&options.Pending, "pending", 0, "calls that each of those keeps under way with NextAsync (default: one that blocks)")
	for _, name := range []string{"members", "strict", "servers", "zones", "groups", "lease", "secure", "server-cpus", "server-procs", "via", "agents"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}
