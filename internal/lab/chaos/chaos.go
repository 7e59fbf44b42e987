// Package chaos injects faults into a local cluster of real processes under load, and judges the cluster only by
// what its clients sent and received.
//
// A run is a series of episodes. Each begins with a healthy cluster, overlaps a few faults and many transfers,
// heals the faults, and waits for every call to end. So each episode can be judged by itself, and only each
// tenant's highest answer is kept for the next. Start reading at [Run]; kinds.go lists the faults, and judge.go
// holds the checks.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// recoveryLimit is how soon a tenant must be served once a store majority and a member of its group are reachable.
	recoveryLimit = 10 * time.Second
	// patience is every call's timeout. It outlasts the longest episode plus recoveryLimit, so that a call cannot give
	// up before a violation shows.
	patience = 40 * time.Second
	// groupSize is a primary and two standbys.
	groupSize = 3
)

// Config describes a run. A seed fixes the faults and their times; which process
// is the leader or a primary by then is up to the cluster.
type Config struct {
	Seed     uint64
	Duration time.Duration // No episode begins after this.
	Only     []string      // Kinds of fault to draw from; none means all of Kinds.

	Binary           string   // By default, the running one.
	Env              []string // Added to that of every process.
	Dir              string   // For data and logs; by default, a temporary one.
	Members, Servers int
	Groups, Tenants  int
	Lease            time.Duration
	Strict, Secure   bool

	Clients int
	Rate    float64 // Requests a second.

	Progress func(*Episode) // Called with each episode as it ends.
}

// DefaultConfig is a small cluster under a load that two cores can carry.
func DefaultConfig() Config {
	return Config{
		Duration: 2 * time.Minute,
		Members:  cluster.DefaultMembers, Servers: 5, Groups: 12, Tenants: 60, Lease: 3 * time.Second,
		Clients: 8, Rate: 1000,
	}
}

func (c Config) validate() error {
	switch {
	case c.Servers < groupSize:
		return fmt.Errorf("--servers is %d, and a group needs %d", c.Servers, groupSize)
	case c.Groups < 2 || c.Tenants < c.Groups:
		return fmt.Errorf("%d groups and %d tenants leave nothing to transfer; give at least 2 groups, and a tenant for each", c.Groups, c.Tenants)
	case c.Duration <= 0:
		return fmt.Errorf("--duration is %v, and must be more than 0", c.Duration)
	}
	return nil
}

// run is the state that outlives an episode.
type run struct {
	Config
	cluster  *cluster.Cluster
	admin    admin.Client
	callers  *callers
	deck     *deck
	oldDisks map[*cluster.Process][]byte
	highest  map[uint64]history.Call // By tenant.
	began    time.Duration
}

// Run returns an error only if it could not run. The verdict is the Result's Err.
func Run(ctx context.Context, config Config) (*Result, error) {
	deck, err := newDeck(config.Only)
	err = errors.Join(err, config.validate())
	if err != nil {
		return nil, err
	}
	c, err := startCluster(ctx, config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	callers, err := startCallers(ctx, c, config)
	if err != nil {
		return nil, err
	}
	r := &run{
		Config: config, cluster: c,
		callers: callers, deck: deck,
		oldDisks: map[*cluster.Process][]byte{}, highest: map[uint64]history.Call{}, began: bench.Now(),
	}

	result := newResult(config, c, r.began)
	for number := 1; bench.Now()-r.began < config.Duration && len(result.Violations) == 0; number++ {
		e, calls := r.play(ctx, number)
		if ctx.Err() != nil {
			break // An episode that was cut short proves nothing.
		}
		r.judge(e, calls)
		result.add(e, calls)
		if config.Progress != nil {
			config.Progress(e)
		}
	}
	if err := callers.close(); err != nil && ctx.Err() == nil {
		result.Violations = append(result.Violations, err)
	}
	return result, nil
}

func startCluster(ctx context.Context, config Config) (*cluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	layout := cluster.Config{
		Binary: config.Binary, Env: config.Env, Dir: config.Dir, Network: true, Secure: config.Secure,
		Members: config.Members, Servers: config.Servers, Lease: config.Lease, Strict: config.Strict,
	}
	c, err := cluster.Start(ctx, layout)
	if err != nil {
		return nil, err
	}
	if err := c.Init(ctx, config.Groups, config.Tenants); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	if err := startAgents(ctx, c); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// play runs one episode, and returns every call that was made in it.
func (r *run) play(ctx context.Context, number int) (*Episode, []history.Call) {
	e := &Episode{Number: number, span: span{Start: bench.Now()}}
	defer func() { e.End = bench.Now() }()
	random := rand.New(rand.NewPCG(r.Seed, uint64(number)))
	before, err := r.settle(ctx)
	if err != nil {
		e.addViolation(err)
		return e, nil
	}
	stage := r.newStage(random, before)
	r.admin, e.storeBefore = admin.Client{Members: stage.members, Credentials: r.cluster.Credentials()}, stage.members
	e.Faults = r.deck.deal(stage)
	stop, err := r.callers.offer(random.Uint64())
	if err != nil {
		e.addViolation(fmt.Errorf("with every fault healed, a tenant is not served: %w", err))
		return e, nil
	}

	var faults, operators sync.WaitGroup
	for _, f := range e.Faults {
		faults.Go(func() { e.addViolation(f.play(ctx)) })
	}
	working, endWork := context.WithCancel(ctx)
	for i := range stage.operators {
		o := &operator{run: r, episode: e, random: rand.New(rand.NewPCG(random.Uint64(), 0)), recreated: uint64(i + 1)}
		operators.Go(func() { o.work(ctx, working.Done()) })
	}
	faults.Wait()
	endWork()
	operators.Wait()

	after, err := r.settle(ctx)
	e.addViolation(err)
	if stage.operators == 0 {
		e.members = lastingMembers(before, after)
	}
	calls, err := stop()
	if errors.Is(err, errCallersLost) {
		e.addViolation(err)
	}
	e.firstError = err
	return e, calls
}

// settle waits for the cluster to be healthy again after all faults are healed.
func (r *run) settle(ctx context.Context) (cluster.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := r.cluster.WaitReady(ctx); err != nil {
		return cluster.Status{}, fmt.Errorf("with every fault healed, the cluster is not healthy: %w", err)
	}
	for _, agent := range r.cluster.Agents() {
		if err := agent.WaitReady(ctx); err != nil {
			return cluster.Status{}, fmt.Errorf("with every fault healed, %w", err)
		}
	}
	return r.cluster.WaitStatus(ctx, func(s cluster.Status) error {
		if s.Store.Leader == "" {
			return errors.New("with every fault healed, the store has no leader")
		}
		return nil
	})
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
