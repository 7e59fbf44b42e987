package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchHTTPCommand() *cobra.Command {
	var options cli.BenchOptions
	var config bench.HTTPConfig
	cmd := &cobra.Command{
		Use:   "http",
		Short: "Time requests by HTTP, beside a bare HTTP round trip",
		Long: `Time requests by HTTP, beside a bare HTTP round trip.

It starts a cluster with one tenant for each server. Callers are dealt out to the
servers, and each sends one request after another. Three kinds of request follow:

  bare        GET /healthz
  primary     a timestamp from the tenant's primary, which waits for a round of renewals
  forwarded   a timestamp from another server, which asks the primary`,
		Example: `  tso-lab bench http --members 6 --servers 60
  tso-lab bench http --members 6 --servers 60 --callers 60 --pause 5ms`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Cluster, config.Progress = options.Cluster, cmd.ErrOrStderr()
			if err := cli.ValidateSize(config.Cluster); err != nil {
				return err
			}
			figures, err := bench.RunHTTP(cmd.Context(), config)
			if err != nil {
				return err
			}
			return options.Print(cmd, figures)
		},
	}
	flags, cluster := cmd.Flags(), options.ClusterFlags()
	flags.SortFlags = false
	for _, name := range []string{"members", "strict", "servers", "lease", "server-procs"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	flags.StringVar(&options.Cluster.Binary, "binary", "", "run the cluster from this tso binary, to compare releases (default: this one)")
	flags.IntVar(&config.Callers, "callers", 1, "callers, each with a connection of its own")
	flags.DurationVar(&config.Pause, "pause", 0, "mean time between a caller's requests")
	flags.DurationVar(&config.Duration, "duration", 5*time.Second, "how long each kind of request lasts")
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}
