package commands

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/sequential"
	"github.com/ledgerline/tso/internal/net/convert"
	"github.com/ledgerline/tso/test/rig"
)

// In each round several operators name the same few tenants and groups at once, and some give up. Meanwhile processes are
// killed and paused, which also makes requests late.
func TestConcurrentCommandsFollowASequentialModel(t *testing.T) {
	rig.LongTest(t)
	const operators, rounds = 4, 80
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 4 --tenants 12")
	r.Operate("balancer pause")
	o := modelOperator{assert.Must(admin.New(r.Store())), r.Servers()[0].Address, time.Now()}
	defer o.Close()
	history := sequential.NewHistory(o.read(t))
	read := func() {
		began, seen := o.now(), o.read(t)
		history.Saw(seen, began, o.now())
	}

	ctx, stop := context.WithCancel(t.Context())
	var faults sync.WaitGroup
	faults.Go(func() { harm(ctx, r.Cluster, rand.New(rand.NewPCG(*modelSeed, 2))) })
	defer faults.Wait()
	defer stop()
	random := rand.New(rand.NewPCG(*modelSeed, 1))
	upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for range rounds {
		var working sync.WaitGroup
		for range operators {
			command, delay, patience := history.Draw(random), upTo(10*time.Millisecond), rig.Patience
			if random.IntN(4) == 0 {
				patience = upTo(10 * time.Millisecond)
			}
			working.Go(func() {
				time.Sleep(delay)
				began, result := o.now(), o.give(rig.Deadline(t, patience), command)
				history.Gave(command, result, began, o.now())
			})
		}
		working.Wait()
		read()
		time.Sleep(upTo(100 * time.Millisecond))
	}
	read()
	succeeded, err := history.Check()
	r.Must(err)
	if succeeded < operators*rounds/5 {
		t.Errorf("only %d commands succeeded", succeeded)
	}
}

// modelOperator gives the model's commands to a real cluster.
type modelOperator struct {
	*admin.Client
	server string
	origin time.Time
}

func (o modelOperator) now() time.Duration { return time.Since(o.origin) }

// A backup that is taken during an election may hold entries that are never committed. So a read counts only if it is the same
// again once a leader has answered.
func (o modelOperator) read(t *testing.T) sequential.Seen {
	for {
		seen := o.readBackup(t)
		if _, err := o.Groups(rig.Deadline(t, rig.Patience)); err != nil {
			t.Fatal(err)
		}
		if seen == o.readBackup(t) {
			return seen
		}
	}
}

func (o modelOperator) readBackup(t *testing.T) (seen sequential.Seen) {
	file, err := o.Backup(rig.Deadline(t, rig.Patience))
	if err != nil {
		t.Fatal(err)
	}
	b := assert.Must(backup.Decode(file))
	for _, g := range b.Groups {
		seen.Groups[g.ID] = sequential.Group{Exists: true, Pinned: g.Pinned}
	}
	for tenant, group := range b.Owners.Table().All() {
		if tenant >= sequential.FirstTenant {
			seen.Tenants[tenant-sequential.FirstTenant] = sequential.Tenant{Group: group, Limit: b.Limits[tenant].Requests, Hours: sequential.HoursIn(b.Offsets[tenant])}
		}
	}
	seen.Drained = slices.Contains(b.Servers, catalog.SavedServer{Address: ids.Address(o.server), Drained: true})
	return seen
}

func (o modelOperator) give(ctx context.Context, c sequential.Command) sequential.Result {
	tenants, group, target := convert.IDs[tso.TenantID](c.Tenants), admin.GroupID(c.Group), admin.GroupID(c.Target)
	to := tso.Timestamp(c.Value(o.origin))
	var (
		created admin.Creation
		deleted admin.Deletion
		made    admin.GroupID
		err     error
	)
	switch c.Kind {
	case catalog.Create:
		created, err = o.CreateTenants(ctx, admin.CreateOptions{Group: target, Above: to, MustBeNew: c.MustChange, Force: c.Force}, tenants...)
	case catalog.Delete:
		deleted, err = o.DeleteTenants(ctx, admin.DeleteOptions{MustExist: c.MustChange}, tenants...)
	case catalog.Move:
		err = o.MoveTenants(ctx, target, tenants...)
	case catalog.Advance:
		err = o.AdvanceTenant(ctx, admin.AdvanceOptions{Force: c.Force}, tenants[0], to)
	case catalog.Limit:
		err = o.LimitTenants(ctx, admin.Limit{Requests: c.Limit}, tenants...)
	case catalog.Split:
		made, err = o.SplitGroup(ctx, group, tenants...)
	case catalog.Merge:
		err = o.MergeGroups(ctx, target, group)
	case catalog.Pin:
		err = o.PinGroups(ctx, group)
	case catalog.Unpin:
		err = o.UnpinGroups(ctx, group)
	case catalog.Drain:
		err = o.DrainServer(ctx, o.server)
	case catalog.Undrain:
		err = o.UndrainServer(ctx, o.server)
	case catalog.Handover:
		err = o.HandOverGroups(ctx, o.server, group)
	}
	switch {
	case err == nil || deleted.Compared: // A delete has no bound if its tenant is back already.
		return sequential.Result{Unchanged: convert.IDs[ids.TenantID](slices.Concat(created.Existed, deleted.DeletedBefore)), Made: ids.GroupID(made)}
	case errors.Is(err, admin.ErrRefused):
		return sequential.RefusalOf(err.Error())
	}
	return sequential.Result{Uncertain: true}
}

func TestOneOfTwoReplacementsByOneNewcomerSucceedsThoughTheLeaderRestarts(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	olds, newcomer, leader := r.Store()[:2], r.StartMember(), r.Leader()
	r.Must(newcomer.Start())
	c := assert.Must(admin.New(r.Store()))
	defer c.Close()
	ctx, results := rig.Deadline(t, rig.Patience), make(chan error)
	for _, old := range olds {
		go func() { results <- c.ReplaceMember(ctx, admin.MemberOptions{}, old, newcomer.Address) }()
	}
	rig.Eventually(t, "a replacement has begun", func() bool {
		status, _ := c.Status(ctx)
		return slices.ContainsFunc(status.Members, func(m admin.Member) bool { return m.Address == newcomer.Address })
	})
	leader.Kill()
	r.Must(leader.Start())
	first, second := <-results, <-results
	if (first == nil) == (second == nil) || !errors.Is(errors.Join(first, second), admin.ErrRefused) {
		t.Errorf("the commands ended with %v and %v", first, second)
	}
	if members := assert.Must(c.Status(ctx)).Members; len(members) != 4 {
		t.Errorf("the store has %+v", members)
	}
}
