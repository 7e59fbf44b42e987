//go:build linux

// Scale runs a large fleet of real processes on one machine, under TLS, and takes it through some steps:
//
//	go run ./experiments/scale -binary ./tso -servers 1000 -groups 20000 -tenants 10000000 rest kill pause zone
//
// Each step prints a line or two. Waits are given as median/p99/longest, and times as first..last(count), all in ms.
// It exits 1 on a wrong answer. See steps.go for the steps.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

const members = 6

var (
	binary    = flag.String("binary", "", "the tso to measure")
	dir       = flag.String("data", "", "a new directory in which to keep data, logs and profiles")
	files     = flag.String("files", "", "a directory for the servers' files, as in /dev/shm, so that their syncs do not queue at the members' disk")
	servers   = flag.Int("servers", 60, "how many servers to start")
	nice      = flag.Bool("nice", false, "run the servers at a lower priority, since members would have machines of their own")
	wave      = flag.Int("wave", 40, "start so many servers at a time")
	groups    = flag.Int("groups", 20000, "how many groups")
	tenants   = flag.Int("tenants", 10_000_000, "how many tenants tso init makes")
	random    = flag.Int("random", 0, "how many more to create with random IDs")
	bulk      = flag.Int("bulk", 10_000_000, "how many to create with random IDs under the load, in the step bulk")
	rate      = flag.Float64("rate", 2000, "calls a second")
	births    = flag.Float64("births", 1000, "tenants created a second, in the step churn")
	busy      = flag.Float64("busy", 1, "the share of the servers that get calls")
	functions = flag.Int("functions", 0, "print this many of the functions that take most CPU, in the steps rest and churn")
	limit     = flag.Duration("limit", 5*time.Minute, "give up after this long")

	ending   sync.Mutex
	ctx      = context.Background()
	fleet    *cluster.Cluster
	operator *admin.Client
)

func check(err error) {
	if err != nil && ending.TryLock() {
		fmt.Printf("failed: %.300v\n", err)
		exit(2)
	}
	if err != nil {
		select {} // It is only the end that has caused this.
	}
}

func exit(status int) {
	if fleet != nil {
		strike(fleet.Processes(), (*cluster.Process).Kill)
		fleet.Close()
	}
	os.Exit(status)
}

// strike stops some processes together, and then does something to each.
func strike(victims []*cluster.Process, then func(*cluster.Process)) {
	for _, p := range victims {
		p.Pause()
	}
	var all sync.WaitGroup
	for _, p := range victims {
		all.Go(func() { then(p) })
	}
	all.Wait()
}

// launch starts a cluster with no groups, and returns how long it took to start its processes.
func launch(dir string) time.Duration {
	var err error
	config := cluster.Config{Binary: *binary, Dir: dir, Members: members, Servers: *servers, Zones: 3, Secure: true, ServerProcs: 1}
	fleet, err = cluster.New(config)
	check(err)
	operator, err = admin.New(fleet.Store(), admin.WithCertificates(fleet.Credentials().Dir()))
	check(err)
	began := time.Now()
	for i, p := range fleet.Processes() {
		p.Env = append(p.Env, "TSO_PPROF="+profilerOf(i))
		if *files != "" {
			p.Env = append(p.Env, "XDG_STATE_HOME="+filepath.Join(*files, p.Name))
		}
		if *nice && p.DataDir == "" {
			p.Args = append([]string{"-n", "15", p.Binary}, p.Args...)
			p.Binary = "nice"
		}
		check(p.Start())
		if started := i + 1 - members; started >= 0 && started%*wave == 0 {
			for _, p := range fleet.Processes()[max(i-*wave, 0) : i+1] {
				check(p.WaitReady(ctx))
			}
		}
	}
	launched := time.Since(began)
	awaitServers()
	return launched
}

func start() {
	w := watch()
	launched := launch(*dir)
	registered := time.Since(w.began)
	check(fleet.Init(ctx, *groups, *tenants))
	createRandom(*random)
	awaitServers()
	fmt.Printf("%d servers, %d groups: launched %.1f s, alive %.1f, with tenants %.1f; %s\n", *servers, *groups,
		launched.Seconds(), registered.Seconds(), time.Since(w.began).Seconds(), w.failovers())
}

// awaitServers waits until every running server is ready, and the store takes them all for alive.
func awaitServers() {
	running := 0
	for _, p := range fleet.Servers() {
		if p.Running() {
			running++
			check(p.WaitReady(ctx))
		}
	}
	for alive := 0; alive < running; time.Sleep(200 * time.Millisecond) {
		status, _ := operator.Status(ctx) // After an error it is empty.
		alive = 0
		for _, s := range status.Servers {
			if s.State == "alive" {
				alive++
			}
		}
	}
}

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	whole := watch()
	time.AfterFunc(*limit, func() {
		ending.Lock()
		fmt.Println("out of time;", watch().after(time.Second).cpu())
		fmt.Println(whole.commonest(10))
		exit(2)
	})
	start()
	startLoad()
	for _, step := range flag.Args() {
		name, length, _ := strings.Cut(step, "=")
		lasts, _ := time.ParseDuration(length)
		if steps[name] == nil {
			check(fmt.Errorf("there is no step %q", name))
		}
		fmt.Print(name, ": ")
		steps[name](lasts)
	}
	fmt.Printf("%d answers checked, %d wrong, %d calls failed\n", record.checked, record.wrong, record.failed)
	exit(min(record.wrong, 1))
}
