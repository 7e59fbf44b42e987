package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchClientsCommand() *cobra.Command {
	var options cli.BenchOptions
	var config bench.ClientsConfig
	cmd := &cobra.Command{
		Use:   "clients",
		Short: "Measure a fleet of Go clients that come and go",
		Long: `Measure a fleet of Go clients that come and go.

It starts a cluster and --clients whole Go clients, which share --rate calls a second. Each new
client is timed from before Dial to its first timestamp, and then replaces the oldest. The
figures that begin with new_ are of those first calls, and those with old_ of the others.
Every answer is checked.

With --stop, some processes are killed as the measurement begins. With --outage too, they are
started again after that time, and waits count from then.`,
		Example: `  tso-lab bench clients --secure --clients 50000 --births 500
  tso-lab bench clients --secure --clients 50000 --births 1700 --stop zone --pause
  tso-lab bench clients --secure --clients 8000 --servers 60 --stop store --outage 20s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cli.ValidateSize(options.Cluster); err != nil {
				return err
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			config.Cluster, config.Groups, config.Progress = options.Cluster, options.Groups, cmd.ErrOrStderr()
			config.Command = []string{self, "bench", "clients", "hold"}
			figures, err := bench.RunClients(cmd.Context(), config)
			if err != nil {
				return err
			}
			return options.Print(cmd, figures)
		},
	}
	cmd.AddCommand(&cobra.Command{
		Use: "hold", Short: "Run some of the clients", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.HoldPopulation(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	flags, cluster := cmd.Flags(), options.ClusterFlags()
	flags.SortFlags = false
	for _, name := range []string{"members", "servers", "groups", "secure", "server-cpus", "server-procs", "data", "binary"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	flags.IntSliceVar(&options.Cluster.MemberCPUs, "member-cpus", nil, "pin the members to these CPUs, in equal shares")
	flags.IntSliceVar(&config.ClientCPUs, "client-cpus", nil, "pin the clients to these CPUs")
	flags.IntVar(&config.Tenants, "tenants", 40_000, "tenants")
	flags.IntVar(&config.Clients, "clients", 1000, "clients that are alive at any time")
	flags.IntVar(&config.Owned, "tenants-each", 5, "tenants that each client asks for")
	flags.IntVar(&config.Processes, "processes", 8, "processes to spread the clients over; each client takes an open file or two")
	flags.Float64Var(&config.Rate, "rate", 10_000, "calls a second, of all clients")
	flags.Float64Var(&config.Births, "births", 0, "new clients a second")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "how long to measure")
	flags.StringVar(&config.Victims, "stop", "", "member, zone, store or all")
	// --pause gains nothing: it measures another failure. It is off because a crash is the commoner one. Turn it on to stand
	// for a machine that has gone silent. See journal/decisions/cold-start.md.
	flags.BoolVar(&config.Pause, "pause", false, "pause those processes, so that they are silent and refuse nothing")
	flags.DurationVar(&config.Outage, "outage", 0, "bring them back after this time (default: never)")
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}
