package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/bench"
)

func benchTransfersCommand() *cobra.Command {
	var options cli.BenchOptions
	cmd := &cobra.Command{
		Use:   "transfers [TRIAL...]",
		Short: "Time moves, merges, a drain and the balancer, under load",
		Long: `Time moves, merges, a drain and the balancer, under load.

Each trial gets a cluster of its own, which starts an hour ahead so that no clock hides a lost ceiling.
With no trial named, all are run, which takes about three minutes.

  move          the busiest tenant moves 20 times between two servers
  moves         8 operators move tenants, a command a move, for --duration
  drain         a server with 120 primaries is drained
  merge-pairs   500 merges at once, each into a target of its own
  merge-all     500 merges at once, all into one target
  balance       the balancer has 45 s to even out the load, and should then keep still

Every figure begins with its trial's name. The longest waits are those of the tenants
that moved, of those that they joined, and of all others; "steady" is before the trial.
Skew is the busiest server's load over the mean, or over that of its busiest tenant if
that is more. It exits 1 on a duplicate or backward timestamp.`,
		Example: `  tso-lab bench transfers move drain --servers 20
  tso-lab bench transfers balance --servers 60 --clients 200 --rate 30000`,
		ValidArgs: bench.TrialNames(),
		Args:      cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, trials []string) error {
			if len(trials) == 0 {
				trials = bench.TrialNames()
			}
			return runTrials(cmd, options, trials)
		},
	}
	flags, cluster := cmd.Flags(), options.ClusterFlags()
	flags.SortFlags = false
	options.AddLoadFlags(flags)
	for _, name := range []string{"members", "strict", "servers", "zones", "groups", "lease", "secure", "server-procs"} {
		flags.AddFlag(cluster.Lookup(name))
	}
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. No journal entry covers it.
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	return cmd
}

func runTrials(cmd *cobra.Command, options cli.BenchOptions, trials []string) error {
	if err := options.Complete(cmd); err != nil {
		return err
	}
	var (
		figures bench.Figures
		verdict error
	)
	for _, name := range trials {
		fmt.Fprintf(options.Progress, "trial %s, seed %d\n", name, options.Workload.Seed)
		result, err := bench.RunTrial(cmd.Context(), name, options.Config)
		if err != nil {
			verdict = errors.Join(verdict, fmt.Errorf("trial %s: %w", name, err))
			break
		}
		for _, figure := range result.Figures {
			figures = append(figures, bench.Figure{Name: name + "." + figure.Name, Value: figure.Value})
		}
		verdict = errors.Join(verdict, result.Verdict)
	}
	return errors.Join(verdict, options.Print(cmd, figures))
}
