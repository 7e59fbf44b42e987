package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/convert"
)

const benchStatusTimeout = 10 * time.Second

// BenchOptions holds the flags of `tso bench`, which those of `tso-lab bench` share. Benchmarks compare releases by
// running the same command line on each, so an existing flag must keep its name, meaning and default.
type BenchOptions struct {
	bench.Config
	Tenants     int
	historyPath string
	clientZones []string
	AsJSON      bool
	share       shareOptions
}

func init() {
	var options BenchOptions
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a database's load on a cluster, time it, and check every answer",
		Long: `Put a database's load on a cluster, time it, and check every answer.

Many independent clients begin transactions at random moments, however slowly the
earlier ones are answered. Each transaction asks for a start timestamp and then a
commit timestamp. A wait counts from when its request was due; an unanswered
request counts until its caller gives up.

Without --store it starts a cluster of its own, and can make a server fail midway.
Progress goes to stderr, and the figures to stdout, last, as "name value" lines.
It exits 1 on a duplicate or backward timestamp, or on any error but a timeout.

With --share it is one of many generators, each on its own machine, that offer one
load to --store, or else to --echo-at. Give all the same flags. Each writes a report
and prints one line; tso check merges the reports. See docs/benchmarking.md.`,
		Example: `  tso bench
  tso bench --fault kill --servers 20 --victim-primaries 120
  tso bench --fault pause --via http --clients 20 --agents 20
  tso bench --via local --agents 1 --clients 4 --working-set 4000 --rate 100000
  tso bench --fault pause --fault-for 4s --lease 3s | grep longest_wait
  taskset -c 2-15 tso bench --servers 1 --server-cpus 0,1 --server-procs 2 --clients 8000 --rate 50000 --echo
  tso bench --raw --secure --servers 3 --server-procs 1 --rate 120000 --echo
  tso bench --raw --members 6 --zone-rtt 1ms --home-zones
  tso bench --store 127.0.0.1:7001 --history run.hist
  tso bench --store db1:7001 --seed 7 --share 0/2 --generators load1:7300,load2:7300 --start 1800000000 --report 0.report`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runBench(cmd, options) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	options.AddLoadFlags(flags)
	// --raw cuts the generator's CPU from about 100 µs a request to about 12. It is off because a plain run should
	// measure the library that users link. Turn it on to measure servers. See journal/decisions/raw-generator.md.
	flags.BoolVar(&options.Raw, "raw", false, "play the clients on a few threads, without the library's shell, at a fraction of the cost")
	flags.IntVar(&options.Workload.RawThreads, "raw-threads", 0, "with --raw: how many threads (default: one for every 75,000 requests a second, or 20,000 with --fault; up to one a core)")
	// --history lets tso check judge the run again, and --json gives a program the figures; neither gain was measured.
	// They are off because the run checks itself and people read text. Turn them on in scripts. See journal/decisions/checker.md.
	flags.StringVar(&options.historyPath, "history", "", "save every call in this file, for tso check")
	flags.BoolVar(&options.AsJSON, "json", false, "print the figures as one JSON object")
	// The echoes and --pd put the same load on something else, which shows how much of a wait is the machines' own: a
	// bare echo needed 9 µs of CPU a request, and 0.5 ms. They are off because they need those servers, and more time
	// or load. Turn them on before you quote a figure. See journal/decisions/datagrams.md.
	addressesFlag(flags, &options.Rivals.EchoAt, "echo-at", address.NoPort, "afterwards put the same load on these running tso echo servers, and compare")
	addressesFlag(flags, &options.ThinEcho.Addresses, "thin-echo", address.NoPort, "meanwhile put a light load on these running tso echo servers, and give its waits too")
	flags.Float64Var(&options.ThinEcho.Rate, "thin-rate", 0, "the thin echo's requests a second, from all clients together (default: 2% of --rate)")
	// --log-slow names the server and the cause of each wait of over 100 ms. It is off because a fault then buries the
	// progress under a line for each client. Turn it on to trace a long wait. See journal/decisions/where-the-time-goes.md.
	flags.BoolVar(&options.LogSlow, "log-slow", false, "have the library's clients log their slow calls to stderr, with the server and the cause")
	flags.IntVar(&options.Busiest, "busiest", 0, "also give the waits of this many most popular tenants, and of the rest")
	wordsFlag(flags, &options.clientZones, "client-zones", "zones to put the clients in, by turns; with --share, each generator may name its own")
	// --home-zones and --zone-rtt gain nothing: they measure a region. They are off because every packet then passes a
	// relay. Turn them on to measure placement. See journal/decisions/zones-on-one-machine.md.
	flags.BoolVar(&options.Workload.HomeZones, "home-zones", false, "put all of a tenant's clients in one zone; without --warmup, warm up until primaries have followed them")
	flags.StringVar(&options.Rivals.PD, "pd", "", "afterwards put the same load on the TiKV PD leader at this address, and compare")
	storeFlag(flags, &options.Store, "store", "load the running cluster with these store addresses, instead of starting one")
	options.share.addFlags(cmd)
	tlsFlag(flags, &options.Credentials)
	options.ClusterFlags().VisitAll(func(flag *pflag.Flag) {
		flags.AddFlag(flag)
		cmd.MarkFlagsMutuallyExclusive("share", flag.Name)
		cmd.MarkFlagsMutuallyExclusive("store", flag.Name)
	})
	root.AddCommand(withProfiler(cmd))
}

// AddLoadFlags adds the flags that shape the load.
func (o *BenchOptions) AddLoadFlags(flags *pflag.FlagSet) {
	w, usual := &o.Workload, bench.NewWorkload(0, 0, 0)
	flags.Float64Var(&w.Rate, "rate", 10_000, "requests a second, from all clients together")
	flags.DurationVar(&o.Duration, "duration", 10*time.Second, "how long the timed load lasts")
	flags.DurationVar(&o.Warmup, "warmup", 2*time.Second, "load before the timed load, which is checked but not timed")
	flags.IntVar(&w.Clients, "clients", 500, "database nodes, each with a client of its own")
	flags.IntVar(&o.Tenants, "tenants", 40_000, "use tenants 1 to this; with --store, by default all that exist")
	flags.Float64Var(&w.Skew, "skew", usual.Skew, "Zipf exponent of the tenants' popularity; 0 is even")
	flags.IntVar(&w.WorkingSet, "working-set", usual.WorkingSet, "tenants drawn, by popularity, for each client")
	flags.DurationVar(&w.Hold, "hold", usual.Hold, "time from a transaction's start to its commit")
	flags.DurationVar(&w.Patience, "patience", usual.Patience, "how long a caller waits before it gives up")
	// --batch-above keeps the generator's own backlog out of the figures: at the peak, recovery from an outage took 4.1
	// to 5.8 s with it, and over 10 s without. It is off because the target load is unbatched. Turn it on when an
	// outage leaves thousands of calls waiting in one client. See journal/decisions/backlog.md.
	flags.IntVar(&w.BatchAbove, "batch-above", 0, "let a client's new transactions for a tenant share calls while this many calls are in flight (default: never)")
	flags.Uint64Var(&w.Seed, "seed", 0, "repeat the traffic of an earlier run (default: a fresh seed)")
}

// ClusterFlags returns the flags that apply only when the benchmark starts a cluster of its own.
func (o *BenchOptions) ClusterFlags() *pflag.FlagSet {
	c, flags := &o.Cluster, pflag.NewFlagSet("cluster", pflag.ContinueOnError)
	flags.SortFlags = false
	AddStoreFlags(flags, c)
	flags.StringVar(&c.Binary, "binary", "", "the tso program that runs the cluster and its echoes, to compare builds (default: this one)")
	flags.IntVar(&c.Servers, "servers", 6, "timestamp servers")
	flags.IntVar(&c.Zones, "zones", 3, "zones to spread the servers over")
	flags.DurationVar(&o.ZoneRTT, "zone-rtt", 0, "spread members and clients over the zones too, and add this round trip between zones")
	flags.IntVar(&o.Groups, "groups", 2000, "tenant groups")
	// This is passed to tso store, and store.go says what a fixed lease gains and when to set one. See
	// journal/decisions/adaptive-lease.md.
	flags.DurationVar(&c.Lease, "lease", 0, "fix the length of servers' leases (default: each server chooses)")
	flags.BoolVar(&c.Secure, "secure", false, SecureUsage)
	flags.IntSliceVar(&c.ServerCPUs, "server-cpus", nil, "pin the servers to these CPUs, dealt out in turn")
	flags.IntVar(&c.ServerProcs, "server-procs", 0, "cores that each server may use (default: one if pinned, else all)")
	flags.StringVar(&c.Dir, "data", "", "a new directory for data and logs (default: a temporary one, removed at exit)")
	// --echo is --echo-at with echoes of its own. It is off because it runs the load twice. Turn it on before you quote
	// a figure. See journal/decisions/datagrams.md.
	flags.BoolVar(&o.Rivals.Echo, "echo", false, "afterwards put the same load on bare echoes in the servers' places, and compare")
	// --via, --agents, --loss and --fault gain nothing: each measures another path or a failure. They are off so that a
	// plain run measures the Go client on a healthy cluster. Turn one on after a change to what it measures. See
	// journal/decisions/agent.md and journal/decisions/failover.md.
	flags.StringVar(&o.Via, "via", "", "http or grpc: each client asks one server, and a spare if that fails, instead of using the library; local: frames to --agents")
	flags.IntVar(&o.Agents, "agents", 0, "with --via: start this many agents, and have each client ask one of them instead")
	flags.Float64Var(&o.Loss, "loss", 0, "share of the packets to and from clients that a proxy drops, such as 0.01")
	flags.StringVar(&o.Fault.Name, "fault", "", "what goes wrong midway; the victim is the server with the most primaries: "+strings.Join(bench.FaultNames(), ", "))
	flags.DurationVar(&o.Fault.Lasts, "fault-for", 4*time.Second, "how long a pause, a cut or an outage lasts")
	flags.IntVar(&o.Fault.Trials, "trials", 1, "apply the fault so many times, repairing the cluster in between")
	flags.IntVar(&o.Fault.Primaries, "victim-primaries", 0, "first hand that server groups until it is primary of this many")
	return flags
}

// Complete validates the options, and chooses the tenants and the seed if no flag did.
func (o *BenchOptions) Complete(cmd *cobra.Command) (err error) {
	if err := ValidateSize(o.Cluster); err != nil {
		return err
	}
	fresh := bench.NewWorkload(0, o.Tenants, 0)
	o.Workload.Tenants = fresh.Tenants
	if len(o.Store) > 0 && !cmd.Flags().Changed("tenants") {
		o.Workload.Tenants, err = tenantsOf(cmd.Context(), admin.Client{Members: o.Store, Credentials: o.Credentials})
		if err != nil {
			return err
		}
	}
	if !cmd.Flags().Changed("seed") {
		o.Workload.Seed = fresh.Seed
	}
	o.Progress = cmd.ErrOrStderr()
	return nil
}

// Print writes the figures to stdout.
func (o *BenchOptions) Print(cmd *cobra.Command, figures bench.Figures) error {
	if o.AsJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(figures)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), figures)
	return err
}

func runBench(cmd *cobra.Command, options BenchOptions) error {
	options.ThinEcho.Raw = options.Raw
	options.Settle = options.Workload.HomeZones && !cmd.Flags().Changed("warmup")
	for _, name := range options.clientZones {
		options.Workload.Zones = append(options.Workload.Zones, bench.Zone{Name: strings.TrimSpace(name)})
	}
	if options.share.share != "" {
		return runShare(cmd, options)
	}
	if err := options.Complete(cmd); err != nil {
		return err
	}
	result, err := bench.Run(cmd.Context(), options.Config)
	if err != nil {
		return err
	}
	var saveErr error
	if options.historyPath != "" {
		saveErr = history.WriteFile(options.historyPath, result.Calls)
	}
	return errors.Join(result.Verdict, saveErr, options.Print(cmd, result.Figures))
}

// tenantsOf lists a running cluster's tenants in order of ID, so that a seed gives the same traffic however the
// tenants are grouped.
func tenantsOf(ctx context.Context, store admin.Client) (tenants []uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, benchStatusTimeout)
	defer cancel()
	status, err := store.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, group := range status.Groups {
		tenants = append(tenants, convert.IDs[uint64](group.Tenants)...)
	}
	if len(tenants) == 0 {
		return nil, errors.New("the cluster has no tenants to load; create some with `tso init`")
	}
	slices.Sort(tenants)
	return tenants, nil
}
