package bench

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

// restTime is how long a cluster is watched while nothing happens.
const restTime = 8 * time.Second

// idShapes turn a tenant's number, from 1, into its ID.
var idShapes = map[string]func(n uint64) uint64{
	"init":   func(n uint64) uint64 { return n },
	"dense":  func(n uint64) uint64 { return n },
	"sparse": func(n uint64) uint64 { return 1000*n + rand.NewPCG(n, 1).Uint64()%1000 },
	"random": func(n uint64) uint64 { return rand.NewPCG(n, 1).Uint64() },
}

// TenantsConfig describes a cluster with many tenants, and how fast they come and go.
type TenantsConfig struct {
	Cluster         cluster.Config
	Groups, Tenants int
	IDs             string  // One of idShapes.
	Rate            float64 // Of requests for timestamps.
	Churn           int     // Creations a second, and deletions.
	Duration        time.Duration
	Progress        io.Writer
}

// crowded is a measurement of many tenants in progress.
type crowded struct {
	*reading
	config TenantsConfig
}

// RunTenants fills a cluster, loads it, and takes it through the phases that `tso-lab bench tenants` lists.
func RunTenants(ctx context.Context, config TenantsConfig) (_ Figures, err error) {
	if err := errors.Join(
		require(idShapes[config.IDs] != nil, "ids", config.IDs, "init, dense, sparse or random"),
		require(config.Duration > 0, "duration", config.Duration, "more than 0"),
		require(config.Churn > 0, "churn", config.Churn, "more than 0"),
		require(config.Cluster.Servers > 1, "servers", config.Cluster.Servers, "at least 2"),
		require(config.Tenants > watchedTenants, "tenants", config.Tenants, "more than 600"),
		require(config.Groups > 0 && config.Groups <= config.Tenants, "groups", config.Groups, "from 1 to the number of tenants"),
	); err != nil {
		return nil, err
	}
	r := &crowded{&reading{ReadersConfig: ReadersConfig{Cluster: config.Cluster, Tenants: config.Tenants}, log: logger{config.Progress, Now()}}, config}
	r.log.printf("starting a cluster with %d tenants in %d groups", config.Tenants, config.Groups)
	r.cluster, err = cluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	if err := r.fill(ctx); err != nil {
		return nil, err
	}
	dialer := Oracle(r.cluster.Store(), r.cluster.Credentials())
	r.probe, err = dialer(ctx)
	if err != nil {
		return nil, err
	}
	defer r.probe.Close()
	r.phase(ctx, "filled", watchedAfterFault)
	workload := NewWorkload(20, watchedTenants, config.Rate)
	workload.Skew, workload.Patience = 0, time.Minute
	load, err := Start(ctx, dialer, workload)
	if err != nil {
		return nil, err
	}
	err = r.phases(ctx)
	calls := load.Stop()
	if violation := history.Check(calls); violation != nil {
		return nil, violation
	}
	r.addWaits(calls)
	return r.found, errors.Join(err, load.Err())
}

// id returns the ID of a tenant with a number. Those that get the load are the same for every shape.
func (r *crowded) id(n int) uint64 {
	if n <= watchedTenants {
		return uint64(n)
	}
	return idShapes[r.config.IDs](uint64(n))
}

func (r *crowded) fill(ctx context.Context) error {
	groups, tenants := r.config.Groups, r.config.Tenants
	if r.config.IDs == "init" {
		return r.timed("init", func() error { return r.cluster.Init(ctx, groups, tenants) })
	}
	rows, now := make([]owners.Row, tenants), stamp.At(time.Now())
	for i := range rows {
		rows[i] = owners.Row{Tenant: ids.TenantID(r.id(i + 1)), Group: ids.GroupID(1 + rand.IntN(groups))}
	}
	b := &catalog.Backup{
		Cluster: 1, Term: 1, Version: version.Newest, Time: now, Limit: now, Owners: owners.Table{}.With(rows).Encoded(),
		Initial: catalog.Initial{Groups: uint64(groups)}, LastGroup: ids.GroupID(groups), Groups: make([]catalog.SavedGroup, groups),
	}
	for i := range b.Groups {
		b.Groups[i].ID = ids.GroupID(i + 1)
	}
	return r.timed("restore", func() error { return r.cluster.RestoreMadeUp(ctx, b) })
}

func (r *crowded) phases(ctx context.Context) error {
	r.phase(ctx, "rest", restTime)
	// The failover comes first, since a backup keeps the cores busy, and leases would still be long after it.
	victim := r.cluster.Servers()[0]
	victim.Pause() // It stops at once, however much memory it has to free.
	r.watch(ctx, "failover", watchedAfterFault)
	victim.Kill()
	for _, line := range QuickReads {
		r.timeAlone(ctx, line)
	}
	if err := r.backUp(ctx); err != nil {
		return err
	}
	r.phase(ctx, "reads", time.Second)

	if err := r.restart(ctx, "server_ready", victim); err != nil {
		return err
	}
	if err := r.churn(ctx); err != nil {
		return err
	}
	r.found.add("groups_regained", int(r.metrics(victim)["tso_server_primaries"]))

	_, followers := r.roles()
	if err := r.restart(ctx, "member_ready", followers[0]); err != nil {
		return err
	}
	r.phase(ctx, "restart", restTime)
	return r.blackout(ctx)
}

func (r *crowded) blackout(ctx context.Context) (err error) {
	for _, member := range r.cluster.Members() {
		member.Kill()
	}
	for _, member := range r.cluster.Members() {
		err = errors.Join(err, member.Start())
	}
	r.phase(ctx, "blackout", watchedAfterFault)
	return err
}

func (r *crowded) backUp(ctx context.Context) error {
	file := filepath.Join(r.cluster.Dir(), "tso.backup")
	if err := r.timed("backup", func() error { _, err := r.cluster.Run(ctx, "backup", file); return err }); err != nil {
		return err
	}
	info, err := os.Stat(file)
	if err == nil {
		r.found.add("backup_mib", info.Size()>>20)
	}
	return err
}

func (r *crowded) restart(ctx context.Context, name string, p *cluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	p.Kill()
	return r.timed(name, func() error { return errors.Join(p.Start(), p.WaitReady(ctx)) })
}

func (r *crowded) timed(name string, work func() error) error {
	began := Now()
	err := work()
	r.found.addWait(name, Now()-began)
	return err
}

// phase watches the cluster for a while, and then adds what its processes hold, and their longest steps.
func (r *crowded) phase(ctx context.Context, name string, lasts time.Duration) {
	r.watch(ctx, name, lasts)
	r.addLargest(name+"_largest_member", r.cluster.Members())
	r.addLargest(name+"_largest_server", r.cluster.Servers())
}

func (r *crowded) addLargest(name string, processes []*cluster.Process) {
	var rss int64
	var step float64
	for _, p := range processes {
		rss, step = max(rss, p.RSS()), max(step, r.metrics(p)["tso_longest_step_seconds"])
	}
	r.found.add(name+"_mib", rss>>20)
	r.found.addWait(name+"_step", seconds(step))
}

func (r *crowded) metrics(p *cluster.Process) map[string]float64 {
	if r.cluster.Credentials() == nil {
		return metricsOf(p.Address)
	}
	transport := cluster.HTTPTransport(r.cluster.Credentials(), trust.Process)
	defer transport.CloseIdleConnections()
	return metricsAt(transport, "https://"+p.Address)
}

// roles sorts the members by whether they lead.
func (r *crowded) roles() (leaders, followers []*cluster.Process) {
	for _, member := range r.cluster.Members() {
		if r.metrics(member)["tso_store_leader"] == 1 {
			leaders = append(leaders, member)
		} else {
			followers = append(followers, member)
		}
	}
	return leaders, followers
}
