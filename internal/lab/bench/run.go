package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/raw"
)

const (
	// setupTimeout bounds starting a cluster and arranging its groups.
	setupTimeout = 2 * time.Minute
	// settleAfterFault is how long the load continues after a fault, even beyond the run's Duration. A paused primary
	// is most likely to give a wrong answer just after it resumes.
	settleAfterFault = time.Second

	// settleAfterStart is the least time from starting a cluster, or repairing it, to a fault. A server's lease starts at
	// its longest, and takes some seconds to adapt.
	settleAfterStart = 5 * time.Second

	never = time.Duration(math.MaxInt64)
)

// Config describes one run of the benchmark.
type Config struct {
	Workload Workload
	Warmup   time.Duration // Checked, but not timed.
	Settle   bool          // In a network with zones, the warm-up instead lasts until primaries have followed their clients.
	Duration time.Duration
	Progress io.Writer // Gets a line a second.
	LogSlow  bool      // Progress also gets the clients' logs, which say what held up each slow call.
	Rivals   Rivals
	ThinEcho ThinEcho
	Busiest  int    // How many of the most popular tenants have their waits reported separately.
	Scrape   string // The address of a server that this run did not start, whose usage is read from its /metrics.
	// Raw has a few threads play all the clients, of the oracle and of the echoes. See raw.go.
	Raw bool
	// Via is "http" or "grpc" for clients that ask one server or agent each, instead of using the library, or "local"
	// for clients that send frames to an agent's Unix socket.
	Via string
	// Agents is how many agents the run starts, for the clients of Via or Dial to ask.
	Agents int
	// Callers is how many goroutines of each client ask, in a measurement of RunLimit that has such.
	Callers int
	// Pending is how many calls each of those keeps under way without blocking, or 0 for one that blocks.
	Pending int
	// Dial makes the clients' Dialer from the store's addresses, or from the agents' if there are any. By default they are the library's.
	Dial func(store []string) Dialer

	// Store names a running cluster. If it is empty, the run starts its own, with
	// tenants 1..len(Workload.Tenants), and the fields below apply.
	Store       []string
	Credentials *trust.Credentials
	Cluster     cluster.Config
	Groups      int
	Fault       Fault
	Loss        float64       // The share of packets to and from clients that vanish.
	ZoneRTT     time.Duration // Added to every round trip between two zones.
}

func (c Config) validate() error {
	own, fault := len(c.Store) == 0, c.Fault.Name
	return errors.Join(
		c.Workload.validate(),
		c.ValidateClients(),
		c.validateZones(),
		require(c.Warmup >= 0, "warmup", c.Warmup, "0 or more"),
		require(c.Duration > 0, "duration", c.Duration, "more than 0"),
		require(!own || c.Groups > 0, "groups", c.Groups, "at least 1"),
		require(fault == "" || faults[fault].act != nil, "fault", fault, fmt.Sprint("one of ", FaultNames())),
		require(fault == "" || own, "fault", fault, "left out when loading a cluster that is already running"),
		require(!c.Rivals.Echo || own, "echo", true, "replaced by --echo-at when loading a cluster that is already running"),
		require(c.Via == "" || protocols[c.Via] != nil, "via", c.Via, "http, grpc or local"),
		require(c.Via != viaLocal || c.Agents > 0, "agents", c.Agents, "at least 1 with --via local"),
		require(c.Via == "" || own, "via", c.Via, "left out when loading a cluster that is already running"),
		require(c.Agents == 0 || c.Agents > 0 && (c.Via != "" || c.Dial != nil), "agents", c.Agents, "0, or more together with --via"),
		require(c.Loss >= 0 && c.Loss < 1, "loss", c.Loss, "from 0 to below 1"),
		require(c.Fault.Primaries <= c.Groups, "victim-primaries", c.Fault.Primaries, "at most the number of groups"),
	)
}

// ValidateClients refuses the kinds of clients that cannot be combined.
func (c Config) ValidateClients() error {
	w := c.Workload
	return errors.Join(
		require(!c.Raw || c.Via == "", "via", c.Via, "left out with --raw, whose clients send only datagrams"),
		require(!c.Raw || c.Rivals.PD == "", "pd", c.Rivals.PD, "left out with --raw, whose clients cannot speak PD's protocol"),
		require(!c.Raw || w.BatchAbove == 0, "batch-above", w.BatchAbove, "left out with --raw, where a waiting call needs no goroutine"),
		require(c.Raw || w.RawThreads == 0, "raw-threads", w.RawThreads, "left out without --raw"),
		require(!w.HomeZones || len(c.Store) == 0 || len(w.Zones) > 0, "home-zones", true, "given with --client-zones when loading a cluster that is already running"),
	)
}

// Result is what a run saw.
type Result struct {
	Calls   []history.Call // Every call, including those of the warm-up.
	Figures Figures
	// Verdict is nil if the history is clean and no call got an error other than
	// running out of patience. Otherwise the figures should not be believed.
	Verdict error
}

// run is a benchmark in progress.
type run struct {
	Config
	log     logger
	cluster *cluster.Cluster // Nil if the run did not start the cluster.
	ahead   bool             // The cluster starts an hour ahead of real time.

	begin, end    time.Duration // Requests that were due between these are timed.
	settling      time.Duration // How long the warm-up took, if it lasted until primaries had settled.
	before, after usage
	traffic       *cluster.Traffic // While the load was timed, if the network has zones.
	clientRSS     int64            // Measured once the clients have connected. Later it would be mostly recorded calls and garbage.
	injections    []*injection
	ownServers    map[uint32]string // By client, for the clients of Via that ask a server.
	started       time.Duration     // When the run's own cluster was ready.
	failovers     uint64            // In that cluster, since the warm-up began. Counted only if there is no fault.
}

// Run runs the benchmark, and leaves no process behind.
func Run(ctx context.Context, config Config) (*Result, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &run{Config: config, log: logger{config.Progress, Now()}}
	if r.Raw && r.Fault.Name != "" && r.Workload.RawThreads == 0 {
		r.Workload.RawThreads = threadsFor(r.Workload.Rate, rawFaultRate)
	}
	if len(r.Store) == 0 {
		if err := r.startCluster(ctx); err != nil {
			return nil, err
		}
		defer r.cluster.Close()
	}
	result, err := r.offer(ctx, r.dialer())
	if err != nil {
		return nil, err
	}
	return result, r.measureRivals(ctx, result)
}

func (r *run) dialer() Dialer {
	switch {
	case r.Via != "" && r.Agents > 0:
		return Plain(r.Via, addresses(r.cluster.Agents()), false, nil)
	case r.Via != "":
		return Plain(r.Via, addresses(r.cluster.Servers()), true, r.Credentials)
	case r.Dial == nil:
		return r.OracleDialer()
	case r.Agents > 0:
		return r.Dial(addresses(r.cluster.Agents()))
	}
	return r.Dial(r.Store)
}

// OracleDialer returns the Dialer of clients that ask the cluster at c.Store in datagrams.
func (c Config) OracleDialer() Dialer {
	if c.Raw {
		wholeCore := c.Fault.Name != "" && c.Workload.Rate <= rawFaultRate*float64(c.Workload.RawThreads)
		return rawDialer(raw.Config{Store: c.Store, Credentials: c.Credentials, WholeCore: wholeCore})
	}
	if c.LogSlow {
		return Oracle(c.Store, c.Credentials, tso.WithLogger(slog.New(slog.NewTextHandler(c.Progress, nil))))
	}
	return Oracle(c.Store, c.Credentials)
}

// EchoDialer returns the Dialer of the same kind of clients, for echoes.
func (c Config) EchoDialer(addresses []string) Dialer {
	if c.Raw {
		return RawEcho(addresses)
	}
	return Echo(addresses)
}

// offer puts the load on one service, and judges its answers.
func (r *run) offer(ctx context.Context, dial Dialer) (*Result, error) {
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	r.log.printf("connecting %d clients; seed %d", r.Workload.Clients, r.Workload.Seed)
	stopThin, err := r.ThinEcho.Start(ctx, r.Workload)
	if err != nil {
		return nil, err
	}
	defer stopThin()
	load, err := prepare(ctx, dial, r.Workload, max(maxConnecting, r.Workload.Clients/connectingWaves))
	if err != nil {
		return nil, err
	}
	if err := r.measure(ctx, load); err != nil {
		abandon()
		load.Stop()
		return nil, err
	}
	thinCalls, calls := stopThin(), load.Stop()
	r.ownServers = map[uint32]string{}
	for _, n := range load.nodes {
		if plain, ok := n.client.(*plainClient); ok && r.Agents == 0 {
			r.ownServers[n.id] = plain.own
		}
	}
	figures := r.figures(calls)
	if r.settling > 0 {
		figures.addDecimal("warmup_s", r.settling.Seconds())
	}
	for _, part := range r.Workload.SplitCalls(calls, r.Busiest, thinCalls) {
		figures = append(figures, r.partFigures(part)...)
	}
	return r.judge(calls, figures, load.Err()), nil
}

func (r *run) startCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	r.log.printf("starting %d store members and %d servers", r.Cluster.Members, r.Cluster.Servers)
	r.Cluster.Network = r.Cluster.Network || faults[r.Fault.Name].network
	r.Cluster.Network = r.Cluster.Network || r.Loss > 0
	if r.zoned() {
		r.Cluster.Zoned, r.Cluster.ZoneRTT = true, r.ZoneRTT
		r.Workload.Zones, _ = r.findZones() // They have been validated.
	}
	r.cluster, err = cluster.Start(ctx, r.Cluster)
	if err != nil {
		return err
	}
	r.Store, r.Credentials, r.started = r.cluster.Store(), r.cluster.Credentials(), Now()
	defer r.losePackets()
	initialize := r.cluster.Init
	if r.ahead {
		initialize = r.cluster.InitAhead
	}
	err = initialize(ctx, r.Groups, len(r.Workload.Tenants))
	if err == nil {
		err = r.Fault.prepare(ctx, r.cluster)
	}
	addAgent := r.cluster.AddAgent
	if r.Via == viaLocal {
		addAgent = r.cluster.AddSocketAgent
	}
	for i := 0; i < r.Agents && err == nil; i++ {
		_, err = addAgent(ctx)
	}
	if err != nil {
		r.cluster.Close()
	}
	return err
}

func (r *run) losePackets() {
	if network := r.cluster.Network(); r.Loss > 0 {
		clients, others := []string{cluster.Clients}, network.Others(cluster.Clients)
		network.Impair(clients, others, cluster.Condition{Loss: r.Loss})
		network.Impair(others, clients, cluster.Condition{Loss: r.Loss})
	}
}

// measure offers the load, lets it warm up, times it, and drains it.
func (r *run) measure(ctx context.Context, load *Load) error {
	defer deferCollection()()
	_, r.clientRSS = cluster.OwnUsage()
	earlier, err := r.countFailovers(ctx)
	if err != nil {
		return err
	}
	defer r.log.follow(load)()
	if err := load.offer(); err != nil {
		return err
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	r.log.printf("timing for %v", r.Duration)
	r.before = r.readUsage(load)
	r.takeTraffic()
	r.begin = Now()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return sleep(groupCtx, r.Duration) })
	if r.Fault.Name != "" {
		group.Go(func() error { return r.injectMidway(groupCtx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.end = load.Drain()
	r.takeTraffic()
	r.after = r.readUsage(load)
	all, err := r.countFailovers(ctx)
	r.failovers = all - min(earlier, all)
	return errors.Join(err, context.Cause(ctx))
}

func (r *run) takeTraffic() {
	if r.Cluster.Zoned {
		r.traffic = new(r.cluster.Network().TakeTraffic())
	}
}

// countFailovers returns how many servers have failed over so far, in a cluster of the run's own that gets no fault.
func (r *run) countFailovers(ctx context.Context) (uint64, error) {
	if r.cluster == nil || r.Store == nil || r.Fault.Name != "" {
		return 0, nil
	}
	status, err := r.cluster.Status(ctx)
	return status.FailoverCount, err
}

func (r *run) judge(calls []history.Call, figures Figures, failure error) *Result {
	r.log.printf("checking %d calls", len(calls))
	result := &Result{Calls: calls, Figures: figures, Verdict: failure}
	violations := 0
	if violation := history.Check(calls); violation != nil {
		violations, result.Verdict = 1, errors.Join(violation, failure)
	}
	if r.Agents > 0 {
		if withheld := r.cluster.CheckAgents(); withheld != nil {
			violations, result.Verdict = violations+1, errors.Join(withheld, result.Verdict)
		}
	}
	result.Figures.add("calls_checked", len(calls))
	result.Figures.add("violations", violations)
	return result
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
