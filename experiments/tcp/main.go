//go:build linux

// Command tcp is the transport that was not shipped: frames over TCP, on an event loop
// a core, around the same server and client cores. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/node"
)

// settleTime lets the last clients make their connections before packets begin to vanish.
const settleTime = 500 * time.Millisecond

var transports = map[string]func(store []string) bench.Dialer{
	"udp":  func(store []string) bench.Dialer { return bench.Oracle(store, nil) },
	"grpc": func(store []string) bench.Dialer { return bench.Oracle(store, nil, tso.WithStreamsOnly()) },
	"tcp":  framed,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch append(os.Args, "")[1] {
	case "serve":
		must(0, serve(ctx))
	case "bench":
		must(0, compare(ctx))
	default: // So that this can be the binary of a whole local cluster.
		must(0, syscall.Exec(must(exec.LookPath("tso")), os.Args, os.Environ()))
	}
}

// serve is `tso serve` with one more listener.
func serve(ctx context.Context) error {
	var network node.Network
	config := server.Config{Busy: server.DefaultBusy, Log: slog.Default()}
	pflag.StringVar(&network.Listen, "listen", "", "host:port; frames are taken 1000 ports higher")
	pflag.StringVar(&network.Advertise, "advertise", "", "host:port that others know this server by")
	pflag.BoolVar(&network.Insecure, "insecure", false, "listen beyond loopback")
	store := pflag.StringSlice("store", nil, "addresses of the store's members")
	loss := pflag.Float64("loss", 0, "share of arriving packets to drop")
	pflag.Parse()
	for _, member := range *store {
		config.Store = append(config.Store, ids.Address(member))
	}
	cores := runtime.GOMAXPROCS(0)
	return node.RunServer(ctx, network, config, func(oracle api.Oracle) {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + cores + 1) // As for readers: a thread in the kernel keeps its place.
		listener := must(net.Listen("tcp", framesAddress(network.Listen)))
		losePackets(*loss)
		go serveFrames(listener.(*net.TCPListener), oracle, cores)
	})
}

// compare is `tso bench` with a choice of transport.
func compare(ctx context.Context) error {
	c := bench.Config{Workload: bench.NewWorkload(0, 0, 0), Progress: os.Stderr}
	transport := pflag.String("transport", "tcp", "udp, tcp or grpc")
	stampede := pflag.Bool("stampede", false, "instead of a load, all clients ask for their first timestamp at once")
	loss := pflag.Float64("loss", 0, "share of packets to drop, each way; with --store, give it to the servers too")
	tenants := pflag.Int("tenants", 40_000, "use tenants 1 to this")
	pflag.Float64Var(&c.Workload.Rate, "rate", 50_000, "requests a second")
	pflag.IntVar(&c.Workload.Clients, "clients", 8000, "clients")
	pflag.IntVar(&c.Workload.WorkingSet, "working-set", 10, "tenants drawn for each client")
	pflag.DurationVar(&c.Warmup, "warmup", 2*time.Second, "load that is checked but not timed")
	pflag.DurationVar(&c.Duration, "duration", 5*time.Second, "timed load")
	pflag.StringSliceVar(&c.Store, "store", nil, "load this running cluster, instead of starting one")
	pflag.StringVar(&c.Scrape, "scrape", "", "with --store, report the usage of this server")
	pflag.DurationVar(&c.Workload.Patience, "patience", c.Workload.Patience, "how long a caller waits")
	pflag.IntVar(&c.Groups, "groups", 120, "tenant groups")
	pflag.IntVar(&c.Cluster.Servers, "servers", 1, "servers")
	pflag.IntVar(&c.Cluster.ServerProcs, "server-procs", 2, "cores of each server")
	pflag.IntSliceVar(&c.Cluster.ServerCPUs, "server-cpus", nil, "pin the servers to these CPUs")
	pflag.StringVar(&c.Fault.Name, "fault", "", "kill, to lose a server midway")
	pflag.Parse()
	if transports[*transport] == nil {
		return fmt.Errorf("there is no transport %q", *transport)
	}
	c.Workload.Tenants = bench.NewWorkload(0, *tenants, 0).Tenants
	c.Cluster.ServerFlags = []string{fmt.Sprint("--loss=", *loss)}
	c.Dial = func(store []string) bench.Dialer {
		return afterLast(c.Workload.Clients, transports[*transport](store), func() { losePackets(*loss) })
	}
	run := bench.Run
	if *stampede {
		run = func(ctx context.Context, c bench.Config) (*bench.Result, error) {
			return bench.RunLimit(ctx, "stampede", c)
		}
	}
	result, err := run(ctx, c)
	if err != nil {
		return err
	}
	_, err = fmt.Print(result.Figures)
	return errors.Join(result.Verdict, err)
}

// afterLast wraps dial so that `then` is called shortly after the given number of clients has been dialled.
func afterLast(clients int, dial bench.Dialer, then func()) bench.Dialer {
	var made atomic.Int64
	return func(ctx context.Context) (bench.Client, error) {
		if made.Add(1) == int64(clients) {
			time.AfterFunc(settleTime, then)
		}
		return dial(ctx)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
