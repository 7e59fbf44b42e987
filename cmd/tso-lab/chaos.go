package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/cmd/internal/cli"
	"github.com/ledgerline/tso/internal/lab/chaos"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

func chaosCommand() *cobra.Command {
	config, reportPath := chaos.DefaultConfig(), ""
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a local cluster under load, and check every promise",
		Long: `Break a local cluster under load, and check every promise. It needs Linux, but no root.

It kills, stops and pauses real processes, cuts the network and swaps disks, up to
three faults at a time, while tenants are moved, merged and split. Each episode also
kills, stops or pauses an agent that some clients ask through. It judges only what
clients sent and received, and exits 1 at the first duplicate or backward timestamp,
error that no retry can mend, recovery of over 10 s, or process that exits by itself.
A run with too little traffic, or whose faults hit nothing, fails too.

The faults are: ` + strings.Join(chaos.Kinds(), ", ") + ".",
		Example: `  tso-lab chaos
  tso-lab chaos --duration 30m --lease 250ms --members 6
  tso-lab chaos --members 6
  tso-lab chaos --only kill-all,old-disk --seed 7 --dir logs`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			store := cluster.Config{Members: config.Members, Servers: config.Servers, Strict: config.Strict}
			if err := cli.ValidateSize(store); err != nil {
				return err
			}
			if !cmd.Flags().Changed("seed") {
				config.Seed = uint64(rand.Uint32())
			}
			fmt.Fprintln(cmd.ErrOrStderr(), config.Command())
			config.Progress = func(e *chaos.Episode) {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s %3d  wait %5.2f s  recovery %5.2f s %-12s  %s\n",
					time.Now().Add(e.Start-e.End).Format("15:04:05.0"), e.Number, e.LongestWait.Seconds(), e.Recovery.Seconds(), "("+e.Slowest+")", e.Describe())
			}
			result, err := chaos.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			return errors.Join(result.Err(), reportChaos(cmd.OutOrStdout(), result, reportPath))
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", 0, "fixes the faults and their times (default: a fresh one)")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "how long to go on beginning episodes")
	flags.StringSliceVar(&config.Only, "only", nil, "draw only these `FAULTS`")
	flags.IntVar(&config.Members, "members", config.Members, "store members: 4 or 6")
	flags.IntVar(&config.Servers, "servers", config.Servers, "timestamp servers")
	flags.IntVar(&config.Groups, "groups", config.Groups, "tenant groups")
	flags.IntVar(&config.Tenants, "tenants", config.Tenants, "tenants")
	flags.DurationVar(&config.Lease, "lease", config.Lease, "the servers' lease")
	// These three put the faults on a cluster with that switch; what they find was not measured. They are off so that a
	// plain run tests the defaults. Turn one on after a change to restarts or to security. See journal/decisions/chaos.md.
	flags.BoolVar(&config.Strict, "strict", false, "run the store with --strict")
	flags.BoolVar(&config.Secure, "secure", false, cli.SecureUsage)
	flags.IntVar(&config.Clients, "clients", config.Clients, "long-lived clients that use the Go library")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "requests a second, from all --clients together")
	flags.StringVar(&config.Dir, "dir", "", "a new directory to keep the processes' logs and data in")
	flags.StringVar(&reportPath, "report", "chaos.html", "where to write the report")
	return cmd
}

func reportChaos(out io.Writer, r *chaos.Result, path string) error {
	fmt.Fprintf(out, "seconds %.0f\nepisodes %d\nfaults %d\ntransfers %d\ntimestamps %d\nslowest_recovery_ms %d\nviolations %d\nreport %s\n",
		r.Length().Seconds(), len(r.Episodes), r.Faults, r.Transfers, r.Issued, r.Recovery.Milliseconds(), len(r.Violations), path)
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.WriteReport(file), file.Close())
}
