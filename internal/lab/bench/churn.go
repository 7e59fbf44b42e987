package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// churnPatience is how long one creation or deletion may take before it counts as failed.
const churnPatience = 15 * time.Second

// timings gathers the waits of one kind of command, from when each was due.
type timings struct {
	mu    sync.Mutex
	waits []time.Duration
	errs  []error
}

func (t *timings) add(due time.Duration, err error) {
	wait := Now() - due
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waits = append(t.waits, wait)
	if err != nil {
		t.errs = append(t.errs, err)
	}
}

// churn creates new tenants and deletes the oldest at a fixed rate, however slowly they are answered.
func (r *crowded) churn(ctx context.Context) error {
	leaders, _ := r.roles()
	if len(leaders) == 0 {
		return errors.New("the store has no leader")
	}
	// A control plane keeps to the leader. The client still follows a change of leader.
	operator, disconnect := admin.Client{Members: []string{leaders[0].Address}, Credentials: r.cluster.Credentials()}.Connected()
	defer disconnect()
	var creations, deletions timings
	var running sync.WaitGroup
	running.Go(func() { r.phase(ctx, "churn", r.config.Duration) })
	began, count := Now(), max(int(r.config.Duration.Seconds()*float64(r.config.Churn)), 1)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		due := began + time.Duration(i)*time.Second/time.Duration(r.config.Churn)
		time.Sleep(due - Now())
		running.Go(func() { creations.add(due, r.createAndAsk(ctx, operator, r.id(r.config.Tenants+1+i))) })
		running.Go(func() { deletions.add(due, deleteTenant(ctx, operator, r.id(watchedTenants+1+i))) })
	}
	running.Wait()
	r.addTimings("first_timestamp", &creations, Now()-began)
	r.addTimings("deletion", &deletions, Now()-began)
	return ctx.Err()
}

func (r *crowded) createAndAsk(ctx context.Context, operator admin.Client, tenant uint64) error {
	ctx, cancel := context.WithTimeout(ctx, churnPatience)
	defer cancel()
	create := &tsov1.ChangeRequest_CreateTenants{CreateTenants: &tsov1.CreateTenants{Tenants: []uint64{tenant}}}
	if _, err := operator.Change(ctx, &tsov1.ChangeRequest{Operation: create}); err != nil {
		return err
	}
	_, _, err := r.probe.Next(ctx, tenant)
	return err
}

func deleteTenant(ctx context.Context, operator admin.Client, tenant uint64) error {
	ctx, cancel := context.WithTimeout(ctx, churnPatience)
	defer cancel()
	remove := &tsov1.ChangeRequest_DeleteTenants{DeleteTenants: &tsov1.DeleteTenants{Tenants: []uint64{tenant}}}
	response, err := operator.Change(ctx, &tsov1.ChangeRequest{Operation: remove})
	if err == nil && len(response.Unknown) > 0 {
		return fmt.Errorf("the cluster has never had tenant %d", tenant)
	}
	return err
}

func (r *crowded) addTimings(name string, t *timings, took time.Duration) {
	if len(t.waits) == 0 {
		return
	}
	if len(t.errs) > 0 {
		r.log.printf("%s: %.300s", name, t.errs[0])
	}
	slices.Sort(t.waits)
	r.found.add(name+"s_per_second", int(float64(len(t.waits)-len(t.errs))/took.Seconds()))
	r.found.add(name+"s_failed", len(t.errs))
	r.found.addWait(name+"_p50", t.waits[len(t.waits)/2])
	r.found.addWait(name+"_p99", t.waits[len(t.waits)*99/100])
}
