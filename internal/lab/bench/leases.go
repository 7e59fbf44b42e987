package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// leasesWarmup is how long each kind of traffic runs before it is measured.
const leasesWarmup = time.Second

// LeasesConfig describes a store that only keeps leases.
type LeasesConfig struct {
	Cluster         cluster.Config // Its Lease must be set.
	Holders         int
	Groups, Tenants int
	Duration        time.Duration // Of each kind of traffic.
	Progress        io.Writer
}

// leasing is a measurement in progress.
type leasing struct {
	LeasesConfig
	log     logger
	cluster *cluster.Cluster
	shared  holders
	each    []*holder
	found   Figures
}

// RunLeases has lightweight holders keep leases with a real store: first with routine rounds only, and then with early
// rounds at the greatest pace, as if every server had a steady stream of requests. Then the members are given
// long steps to take. Last, echoes take their places and get the routine traffic.
func RunLeases(ctx context.Context, config LeasesConfig) (_ Figures, err error) {
	if err := errors.Join(
		require(config.Duration > 0, "duration", config.Duration, "more than 0"),
		require(config.Holders > 0, "holders", config.Holders, "at least 1"),
		require(config.Cluster.Lease > 0, "lease", config.Cluster.Lease, "more than 0"),
	); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout+3*config.Duration)
	defer cancel()
	l := &leasing{LeasesConfig: config, log: logger{config.Progress, Now()}}
	config.Cluster.Servers = 1 // A cluster has at least one real server.
	l.cluster, err = cluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer l.cluster.Close()
	for _, step := range []func(context.Context) error{l.register, l.measureRoutine, l.measureConfirming, l.measureLongSteps, l.measureEchoes} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	l.found.addDecimal("grant_to_echo_cpu", l.found.Value("routine_cpu_us_per_answer")/l.found.Value("echo_cpu_us_per_answer"))
	return l.found, nil
}

func (l *leasing) register(ctx context.Context) error {
	l.log.printf("registering %d holders with %d members", l.Holders, len(l.cluster.Members()))
	l.shared.length, l.shared.count = l.Cluster.Lease, l.Holders
	for _, member := range l.cluster.Store() {
		l.shared.members = append(l.shared.members, netip.MustParseAddrPort(member))
	}
	began := Now()
	for range l.Holders {
		h, err := newHolder(&l.shared)
		if err != nil {
			return err
		}
		l.each = append(l.each, h)
		go h.run(ctx)
	}
	for slices.ContainsFunc(l.each, func(h *holder) bool { return !h.hasHadLease() }) {
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return fmt.Errorf("some holders never got a lease; is this machine overloaded? %w", err)
		}
	}
	l.found.addWait("register", Now()-began)
	return nil
}

func (l *leasing) measureRoutine(ctx context.Context) error { return l.measure(ctx, "routine") }

func (l *leasing) measureConfirming(ctx context.Context) error {
	l.shared.confirming.Store(true)
	defer l.shared.confirming.Store(false)
	return l.measure(ctx, "confirming")
}

// measureLongSteps times the routine rounds while the members create the tenants, and then list them.
func (l *leasing) measureLongSteps(ctx context.Context) error {
	l.log.printf("making %d groups and %d tenants", l.Groups, l.Tenants)
	if err := sleep(ctx, leasesWarmup); err != nil {
		return err
	}
	l.takeCounts()
	// The holders have no files, and no link on which to say so.
	if _, err := l.cluster.Run(ctx, "init", "--overrule", "--groups", fmt.Sprint(l.Groups), "--tenants", fmt.Sprint(l.Tenants)); err != nil {
		return err
	}
	if _, err := l.cluster.Status(ctx); err != nil {
		return err
	}
	l.addRounds("init", l.takeCounts())
	l.found.addWait("store_longest_step", seconds(highest(l.cluster.Members(), "tso_longest_step_seconds")))
	l.found.add("failovers", highest(l.cluster.Members(), "tso_failovers_total"))
	return nil
}

func (l *leasing) measureEchoes(ctx context.Context) error {
	l.shared.echoing.Store(true)
	for _, p := range l.cluster.Processes() {
		p.Kill()
	}
	for _, p := range l.cluster.Members() {
		p.Args = []string{"echo", "--listen", p.Address, "--readers", "1"}
		if err := p.Start(); err != nil {
			return err
		}
	}
	return l.measure(ctx, "echo")
}

// measure adds the figures of one kind of traffic. A member's CPU is that of its whole process.
func (l *leasing) measure(ctx context.Context, kind string) error {
	l.log.printf("%s traffic for %v", kind, l.Duration)
	members := l.cluster.Members()
	warmupErr := sleep(ctx, leasesWarmup)
	l.takeCounts()
	before, began := footprintOf(members), Now()
	if err := cmp.Or(warmupErr, sleep(ctx, l.Duration)); err != nil {
		return err
	}
	counts := l.takeCounts()
	cpu, memberSeconds := footprintOf(members).cpu-before.cpu, (Now()-began).Seconds()*float64(len(members))
	if counts.answers == 0 {
		return fmt.Errorf("no %s traffic was answered", kind)
	}
	l.found.add(kind+"_answers_per_member_second", int(float64(counts.answers)/memberSeconds))
	l.found.addDecimal(kind+"_member_cores", cpu.Seconds()/memberSeconds)
	l.found.addDecimal(kind+"_cpu_us_per_answer", cpu.Seconds()*1e6/float64(counts.answers))
	if !l.shared.echoing.Load() {
		l.addRounds(kind, counts)
	}
	if l.shared.confirming.Load() {
		l.found.add(kind+"_rounds_per_second", int(float64(len(counts.roundTrips))/l.Duration.Seconds()))
		l.found.addWait(kind+"_mean_wait", seconds(counts.waited/counts.covered.Seconds())) // Of a request at a random moment.
	}
	return nil
}

func (l *leasing) addRounds(kind string, counts holderCounts) {
	slices.Sort(counts.roundTrips)
	l.found.addWait(kind+"_round_p50", percentile(counts.roundTrips, 0.5))
	l.found.addWait(kind+"_round_p99", percentile(counts.roundTrips, 0.99))
	l.found.addWait(kind+"_longest_gap", counts.longestGap)
	l.found.add(kind+"_lapses", counts.lapses)
}

func (l *leasing) takeCounts() (sum holderCounts) {
	for _, h := range l.each {
		h.moveCountsTo(&sum)
	}
	return sum
}
