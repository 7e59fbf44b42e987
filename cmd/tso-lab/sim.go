package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/lab/sim"
)

// ballastBytes is how much larger each worker's heap is made to look to the garbage collector.
const ballastBytes = 32 << 20

func simCommand() *cobra.Command {
	var (
		seed                        uint64
		count, workers, maxFailures int
		size                        sim.Size
		trace                       bool
	)
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run the cores under simulated faults, and judge what clients got",
		Long: `Sim runs whole clusters inside this process, on a simulated network, disks and clocks.
A seed draws the cluster, its workload and its faults, and replays them exactly. No call
may wait for 10 s while a store majority and one member of its tenant's group are reachable,
whatever else fails. A broken promise is printed with the command that replays it, and exits 1.
Seeds that differ by a multiple of 10^15 draw the same kind of run, so they often find a rare failure again.`,
		Example: `  tso-lab sim --count 10000
  tso-lab sim --seed 42 --trace
  tso-lab sim --servers 60 --groups 2000 --tenants 40000 --clients 200`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if min(count, workers, maxFailures) < 1 || min(size.Servers, size.Groups, size.Tenants, size.Clients, size.Room) < 0 {
				return errors.New("--count, --workers and --max-failures start at 1, and no size can be negative")
			}
			if trace && count > 1 {
				return errors.New("--trace follows one run; leave out --count")
			}
			if !cmd.Flags().Changed("seed") {
				seed = rand.Uint64N(sim.Kinds)
			}
			// A run keeps little memory and allocates fast, so the collector would otherwise run all the time.
			defer runtime.KeepAlive(make([]byte, min(count, workers)*ballastBytes))
			out, began := cmd.OutOrStdout(), time.Now()
			var tally sim.Totals
			report := func(result sim.Result) bool {
				tally.Add(result)
				if result.Err != nil {
					fmt.Fprintf(out, "seed %d: %v\n  replay: %s\n", result.Seed, result.Err, result.Replay())
				} else if result.Longest.Length > sim.NearMiss {
					fmt.Fprintf(out, "seed %d: near miss: a wait of %v\n", result.Seed, result.Longest)
				}
				return tally.Failures < maxFailures && cmd.Context().Err() == nil
			}
			if trace {
				report(sim.Run(seed, size, out))
			} else {
				sim.Search(seed, count, workers, size, report)
			}
			fmt.Fprintf(out, "from seed %d, in %v: %v\n", seed, time.Since(began).Round(time.Millisecond), tally)
			if tally.Failures > 0 {
				return fmt.Errorf("%d of %d runs broke a promise", tally.Failures, tally.Runs)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 0, "the first seed (default: a fresh one)")
	flags.IntVar(&count, "count", 1, "how many seeds to run")
	flags.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "how many to run at once")
	flags.IntVar(&maxFailures, "max-failures", 1, "stop after so many failures")
	// --trace shows how a seed came to fail; its cost was not measured. It is off because it prints every call. Turn it
	// on to replay one seed. See journal/decisions/simulator.md.
	flags.BoolVar(&trace, "trace", false, "print every fault, operation, call and log line")
	flags.IntVar(&size.Servers, "servers", 0, "timestamp servers (default: a few, by seed)")
	flags.IntVar(&size.Groups, "groups", 0, "groups (default: a few, by seed)")
	flags.IntVar(&size.Tenants, "tenants", 0, "tenants (default: a few, by seed)")
	flags.IntVar(&size.Clients, "clients", 0, "clients (default: a few, by seed)")
	flags.BoolVar(&size.FailedDisk, "failed-disk", false, "begin each run with a disk that saves nothing")
	flags.BoolVar(&size.Restores, "restores", false, "restore one member's memory throughout each run, while the store restarts")
	flags.BoolVar(&size.Rests, "rests", false, "add servers, and have them rest between calls")
	flags.IntVar(&size.Room, "room", 0, "bytes of room for each log, which may then be lost or fail to compact (default: by seed)")
	return cmd
}
