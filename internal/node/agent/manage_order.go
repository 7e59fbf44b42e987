package agent

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/tso"
)

// changeOrder makes a tenant's changes one at a time, in the order of their arrival. Behind a proxy, the agent cannot tell a caller
// that has given up at once from one that has only closed its sending half. So that caller's change goes on for a while, and must
// not land after its next one.
type changeOrder struct {
	mu     sync.Mutex
	queues map[tso.TenantID]*changeQueue
}

type changeQueue struct {
	turn    *semaphore.Weighted // It is first come, first served.
	changes int
}

// inTurn runs a change once the tenant's earlier ones have ended.
func (o *changeOrder) inTurn(ctx context.Context, tenant tso.TenantID, change func() error) error {
	turn := o.count(tenant, 1)
	defer o.count(tenant, -1)
	if err := turn.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("an earlier change of tenant %d is still under way: %w", tenant, err)
	}
	defer turn.Release(1)
	return change()
}

// count adds to the number of a tenant's changes, and returns their turn.
func (o *changeOrder) count(tenant tso.TenantID, more int) *semaphore.Weighted {
	o.mu.Lock()
	defer o.mu.Unlock()
	q := o.queues[tenant]
	if q == nil {
		q = &changeQueue{turn: semaphore.NewWeighted(1)}
		o.queues[tenant] = q
	}
	q.changes += more
	if q.changes == 0 {
		delete(o.queues, tenant)
	}
	return q.turn
}
