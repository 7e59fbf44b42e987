package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	maxOperatorPause = 400 * time.Millisecond
	// operatorPatience is short, so that commands pile up behind one that is stuck.
	operatorPatience = 2 * time.Second
	// push is how far a tenant is advanced before a transfer, so that a transfer that loses the tenant's offset shows
	// at once.
	push = 3600 * stamp.Second
)

// operator makes one transfer after another, whatever state the cluster is in.
type operator struct {
	*run
	episode   *Episode
	random    *rand.Rand
	recreated uint64 // The tenant that this operator deletes and creates again.
}

func (o *operator) work(ctx context.Context, stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(upTo(o.random, maxOperatorPause)):
		}
		briefly, cancel := context.WithTimeout(ctx, operatorPatience)
		status, err := o.admin.Status(briefly)
		cancel()
		if err == nil && len(status.Groups) > 0 {
			o.transfer(ctx, status)
		}
	}
}

func (o *operator) transfer(ctx context.Context, status report.Status) {
	source, target := pick(o.random, status.Groups), pick(o.random, status.Groups)
	if source.Ceiling < target.Ceiling {
		source, target = target, source
	}
	some := shuffled(o.random, convert.IDs[uint64](source.Tenants))[:(len(source.Tenants)+1)/2]
	server := pick(o.random, o.cluster.Servers()).Address
	switch n := o.random.IntN(10); {
	case n < 3 && len(some) > 0:
		o.pushAhead(ctx, status, source)
		o.try(ctx, "move", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MoveTenants{
			MoveTenants: &tsov1.MoveTenants{Tenants: some, To: uint64(target.ID)}}})
	case n < 6 && len(status.Groups) <= o.Groups && len(some) > 0:
		o.pushAhead(ctx, status, source)
		o.try(ctx, "split", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_SplitGroup{
			SplitGroup: &tsov1.SplitGroup{Group: uint64(source.ID), Tenants: some}}})
	case n < 6 && len(status.Groups) >= o.Groups && source.ID != target.ID:
		o.pushAhead(ctx, status, source)
		o.try(ctx, "merge", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MergeGroups{
			MergeGroups: &tsov1.MergeGroups{Sources: []uint64{uint64(source.ID)}, Into: uint64(target.ID)}}})
	case n < 8:
		o.try(ctx, "handover", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_HandOverGroups{
			HandOverGroups: &tsov1.HandOverGroups{Groups: []uint64{uint64(source.ID), uint64(target.ID)}, To: server}}})
	case n < 9:
		o.try(ctx, "drain", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_DrainServer{
			DrainServer: &tsov1.DrainServer{Address: server}}})
		o.retryUntilDone(ctx, "undrain", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_UndrainServer{
			UndrainServer: &tsov1.UndrainServer{Address: server}}})
	default:
		o.deleteAndCreate(ctx, status)
	}
}

// pushAhead advances one of a group's tenants twice. The first advance, to the ceiling, takes the whole group
// seconds ahead of real time, so that a lost floor would show. The second goes an hour further, so that a lost
// offset would show. In the first quarter of a run pushAhead does nothing.
func (o *operator) pushAhead(ctx context.Context, status report.Status, g report.Group) {
	if len(g.Tenants) == 0 || bench.Now()-o.began < o.Duration/4 {
		return
	}
	tenant := uint64(pick(o.random, g.Tenants))
	ceiling := uint64(bench.CeilingOf(status, ids.TenantID(tenant)))
	for _, to := range []uint64{ceiling, ceiling + uint64(push) + o.random.Uint64N(uint64(stamp.Second))} {
		if o.try(ctx, "advance", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AdvanceTenant{
			AdvanceTenant: &tsov1.AdvanceTenant{Tenant: tenant, To: to}}}) {
			record(o.episode, &o.episode.advances, history.Call{Client: operatorID, Tenant: tenant, First: to, Count: 1, Received: bench.Now()})
		}
	}
}

func (o *operator) deleteAndCreate(ctx context.Context, status report.Status) {
	if i := slices.IndexFunc(status.Groups, func(g report.Group) bool { return slices.Contains(g.Tenants, ids.TenantID(o.recreated)) }); i >= 0 {
		o.pushAhead(ctx, status, status.Groups[i])
	}
	tenants, start := []uint64{o.recreated}, bench.Now()
	o.retryUntilDone(ctx, "delete", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_DeleteTenants{
		DeleteTenants: &tsov1.DeleteTenants{Tenants: tenants}}})
	o.retryUntilDone(ctx, "create", &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_CreateTenants{
		CreateTenants: &tsov1.CreateTenants{Tenants: tenants}}})
	record(o.episode, &o.episode.absences, absence{span{start, bench.Now()}, o.recreated})
}

// try makes a change that may be refused, or be left to finish by itself.
func (o *operator) try(ctx context.Context, kind string, request *tsov1.ChangeRequest) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	return o.change(ctx, kind, request) == nil
}

// retryUntilDone makes a change that only an outage can delay, and records a violation if the change is not done
// in time.
func (o *operator) retryUntilDone(ctx context.Context, kind string, request *tsov1.ChangeRequest) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for err := o.change(ctx, kind, request); err != nil; err = o.change(ctx, kind, request) {
		sleep(ctx, maxOperatorPause)
		if ctx.Err() != nil {
			o.episode.addViolation(fmt.Errorf("an operator's %s was not done in %v: %w", kind, patience, err))
			return
		}
	}
}

func (o *operator) change(ctx context.Context, kind string, request *tsov1.ChangeRequest) error {
	start := bench.Now()
	_, err := o.admin.Change(ctx, request)
	record(o.episode, &o.episode.Transfers, Transfer{span{start, bench.Now()}, kind, err == nil})
	return err
}
