package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// watchedTenants is how many tenants get the load. They are each in a group of their own, if there are enough groups.
	watchedTenants = 600
	// readersOutage is how long half of the members are down.
	readersOutage = 5 * time.Second
	// watchedAfterFault is how long a window goes on once tenants are served again.
	watchedAfterFault = 3 * time.Second
)

// QuickReads are the commands whose output fits on a screen or two. SERVER stands for a server's address.
var QuickReads = []string{"status", "tenant show 7", "group show 7", "server show SERVER", "member list", "server list", "top", "events"}

// LongReads are the commands whose output grows with the catalog.
var LongReads = []string{"server show SERVER --json", "group list", "status --json", "tenant list"}

// ReadersConfig describes a cluster under load, and the operators' commands whose cost to its tenants is to be measured.
type ReadersConfig struct {
	Cluster         cluster.Config
	Groups, Tenants int
	Rate            float64
	Duration        time.Duration // Of the load without the commands, and again with them.

	Alone       []string // Commands to time one by one, before the rest.
	Reads       []string // Commands that are dealt to the readers, who each repeat one.
	Readers     int
	Waiting     int   // How many commands wait for a change that cannot be made yet.
	CommandCPUs []int // Operators have machines of their own, so pin the commands away from the cluster.
	Progress    io.Writer
}

// reading is a measurement in progress.
type reading struct {
	ReadersConfig
	log     logger
	cluster *cluster.Cluster
	probe   Client
	found   Figures
	windows []window
}

// window is a part of the run whose waits are given apart.
type window struct {
	name       string
	begin, end time.Duration
}

// RunReaders starts a cluster and loads it. It compares the tenants' waits without any commands and with many.
func RunReaders(ctx context.Context, config ReadersConfig) (_ Figures, err error) {
	if err := errors.Join(
		require(config.Duration > 0, "duration", config.Duration, "more than 0"),
		require(config.Cluster.Zones > 1 && config.Cluster.Servers > config.Cluster.Zones, "zones", config.Cluster.Zones, "at least 2, and fewer than the servers"),
		require(config.Groups > 0 && config.Groups <= config.Tenants, "groups", config.Groups, "from 1 to the number of tenants"),
		require(len(config.Reads) > 0, "reads", config.Reads, "at least one command"),
	); err != nil {
		return nil, err
	}
	r := &reading{ReadersConfig: config, log: logger{config.Progress, Now()}}
	r.log.printf("starting a cluster with %d tenants in %d groups", r.Tenants, r.Groups)
	r.cluster, err = cluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	if err := errors.Join(r.cluster.Init(ctx, r.Groups, r.Tenants), r.settle(ctx)); err != nil {
		return nil, err
	}
	r.probe, err = Oracle(r.cluster.Store(), r.cluster.Credentials())(ctx)
	if err != nil {
		return nil, err
	}
	defer r.probe.Close()
	workload := NewWorkload(20, min(r.Tenants, watchedTenants), r.Rate)
	workload.Skew, workload.Patience = 0, time.Minute
	load, err := Start(ctx, Oracle(r.cluster.Store(), r.cluster.Credentials()), workload)
	if err != nil {
		return nil, err
	}
	err = r.measure(ctx)
	calls := load.Stop()
	if violation := history.Check(calls); violation != nil {
		return nil, violation
	}
	r.addWaits(calls)
	return r.found, errors.Join(err, load.Err())
}

// settle waits until every server has taken in the tenants, and evens out whatever failovers that has caused. It then pauses the
// balancer, whose work after the first failover would count against the readers.
func (r *reading) settle(ctx context.Context) error {
	if err := sleep(ctx, takeUpTime+time.Duration(r.Tenants)*3*time.Microsecond); err != nil {
		return err
	}
	_, err := r.cluster.Run(ctx, "rebalance", "--timeout", setupTimeout.String())
	_, pauseErr := r.cluster.Run(ctx, "balancer", "pause")
	return errors.Join(err, pauseErr)
}

func (r *reading) measure(ctx context.Context) error {
	for _, line := range r.Alone {
		r.timeAlone(ctx, line)
	}
	// The two victims are of one zone, so the second takes over no group of the first, and their failovers are alike. The outages
	// come last, because the members and the leases take a while to settle after one.
	servers := r.cluster.Servers()
	return errors.Join(
		r.failover(ctx, "quiet", servers[0], 0, 0), r.failover(ctx, "busy", servers[r.Cluster.Zones], r.Readers, r.Waiting),
		r.outage(ctx, "quiet", 0, 0), r.outage(ctx, "busy", r.Readers, r.Waiting),
	)
}

// failover watches the cluster at rest, and after a server has stopped.
func (r *reading) failover(ctx context.Context, name string, victim *cluster.Process, readers, waiting int) error {
	absent, err := r.cluster.NewMember() // It never starts, so a command that adds it waits, while tenants are served.
	if err != nil {
		return err
	}
	reads, waiters := r.startReaders(ctx, readers), r.newCrowd(ctx)
	for range waiting {
		waiters.after(0, "member add --timeout 1h "+absent.Address)
	}
	r.watch(ctx, name, r.Duration)
	victim.Pause() // It stops at once, however much memory it has to free.
	r.watch(ctx, name+"_failover", watchedAfterFault)
	victim.Kill()
	reads.end("read")
	waiters.end("waiter")
	return nil
}

// outage stops half of the members while some commands wait to create tenants, and watches the repair.
func (r *reading) outage(ctx context.Context, name string, readers, waiting int) (err error) {
	members := r.cluster.Members()
	down := members[:len(members)/2]
	for _, member := range down {
		member.Kill()
	}
	reads, creates := r.startReaders(ctx, readers), r.newCrowd(ctx)
	for i := range waiting {
		creates.after(readersOutage*time.Duration(i)/time.Duration(2*waiting), fmt.Sprint("tenant create --group 1 ", r.Tenants+1+i))
	}
	err = sleep(ctx, readersOutage)
	for _, member := range down {
		err = errors.Join(err, member.Start())
	}
	r.watch(ctx, name+"_repair", watchedAfterFault)
	reads.end("repair_read")
	creates.running.Wait()
	creates.end("create")

	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for _, member := range members {
		err = errors.Join(err, member.WaitReady(ctx))
	}
	return err
}

func (r *reading) startReaders(ctx context.Context, readers int) *crowd {
	reads := r.newCrowd(ctx)
	for i := range readers {
		reads.repeat(r.Reads[i%len(r.Reads)])
	}
	return reads
}

// watch lets a window pass, which ends some time after the first tenants are served. It adds what the store's members cost in it.
func (r *reading) watch(ctx context.Context, name string, lasts time.Duration) {
	r.log.printf("%s", name)
	members := r.cluster.Members()
	begin, before := Now(), footprintOf(members)
	open, end := context.WithTimeout(ctx, time.Minute+lasts)
	go func() {
		defer end()
		for tenant := range uint64(min(r.Tenants, r.Cluster.Servers)) {
			_, _, _ = r.probe.Next(open, tenant+1) // The load's own calls show any failure.
		}
		_ = sleep(open, lasts)
	}()
	peak := before.rss
	for sleep(open, 100*time.Millisecond) == nil {
		peak = max(peak, footprintOf(members).rss)
	}
	r.windows = append(r.windows, window{name, begin, Now()})
	r.found.addDecimal(name+"_store_cores", (footprintOf(members).cpu-before.cpu).Seconds()/(Now()-begin).Seconds())
	r.found.add(name+"_member_rss_mib", peak>>20)
}

// addWaits adds the waits of the calls that were under way in each window. A wait counts from the window's beginning at the earliest.
func (r *reading) addWaits(calls []history.Call) {
	for _, w := range r.windows {
		within := filter(calls, func(c history.Call) bool { return c.Received >= w.begin && c.Due < w.end })
		for i := range within {
			c := &within[i]
			c.Due, c.Received = max(c.Due, w.begin), min(c.Received, w.end)
		}
		if waits := summarize(within).waits; len(waits) > 0 {
			r.found.addWait(w.name+"_p99", waits[len(waits)*99/100])
			r.found.addWait(w.name+"_longest_wait", waits[len(waits)-1])
		}
	}
}

// command runs a line of tso's, and discards its output.
func (r *reading) command(ctx context.Context, line string) (took time.Duration, peakRSS int64, _ error) {
	began := Now()
	line = strings.ReplaceAll(line, "SERVER", r.cluster.Servers()[1].Address)
	peakRSS, err := r.cluster.RunOn(ctx, r.CommandCPUs, nil, strings.Fields(line)...)
	if err != nil && ctx.Err() == nil {
		r.log.printf("%.300s", err)
	}
	return Now() - began, peakRSS, err
}

func (r *reading) timeAlone(ctx context.Context, line string) {
	name := strings.Join(strings.FieldsFunc(line, func(c rune) bool { return c < 'a' || c > 'z' }), "_")
	if took, peakRSS, err := r.command(ctx, line); err != nil {
		r.found.add(name+"_failed", 1)
	} else {
		r.found.addWait(name, took)
		r.found.add(name+"_rss_mib", peakRSS>>20)
	}
}

// crowd is many commands that run at once.
type crowd struct {
	*reading
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu           sync.Mutex
	done, failed int
	slowest      time.Duration
}

func (r *reading) newCrowd(ctx context.Context) *crowd {
	c := &crowd{reading: r}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *crowd) repeat(line string) {
	c.running.Go(func() {
		for c.ctx.Err() == nil {
			c.run(line)
		}
	})
}

func (c *crowd) after(pause time.Duration, line string) {
	c.running.Go(func() {
		if sleep(c.ctx, pause) == nil {
			c.run(line)
		}
	})
}

func (c *crowd) run(line string) {
	took, _, err := c.command(c.ctx, line)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slowest = max(c.slowest, took)
	if err == nil {
		c.done++
	} else if c.ctx.Err() == nil {
		c.failed++
	}
}

// end kills the commands that still run, and adds the figures of all.
func (c *crowd) end(noun string) {
	c.cancel()
	c.running.Wait()
	if c.slowest == 0 {
		return
	}
	c.found.add(noun+"s_done", c.done)
	c.found.add(noun+"s_failed", c.failed)
	c.found.addWait("slowest_"+noun, c.slowest)
}
