package cells

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// pair is two cells, a and b, as their operators see them. It asks each by itself, so that it would see both serve a tenant.
type pair struct {
	t      *testing.T
	config cluster.Config
	a, b   *rig.Rig

	mu      sync.Mutex
	highest map[uint64]tso.Timestamp
}

// startPair starts two cells that know nothing of each other. Cell a has tenants 1 to so many.
func startPair(t *testing.T, config cluster.Config, tenants int) *pair {
	t.Helper()
	t.Parallel()
	config.Servers = 2
	p := &pair{t: t, config: config, highest: map[uint64]tso.Timestamp{}}
	p.a, p.b = p.startEmpty(), p.startEmpty()
	p.a.Operate("init --groups 4 --tenants %d", tenants)
	p.b.Operate("init --groups 3 --tenants 0")
	return p
}

func (p *pair) startEmpty() *rig.Rig {
	return &rig.Rig{Cluster: rig.StartCluster(p.t, p.config), T: p.t}
}

func (p *pair) link() *pair {
	p.a.Operate("cell add b %s", p.b.StoreFlag())
	p.b.Operate("cell add a %s", p.a.StoreFlag())
	return p
}

// emptyDisks starts a cell that has been killed again, on empty disks. Its servers keep their files only if told to.
func emptyDisks(r *rig.Rig, keepFiles bool) {
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	r.Must(os.RemoveAll(r.OperatorHome()))
	for _, server := range r.Servers() {
		if !keepFiles {
			r.Must(os.RemoveAll(rig.StateDirOf(server)))
		}
	}
	r.Restart(r.Processes()...)
}

func dialAlone(r *rig.Rig) *tso.Client {
	var options []tso.Option
	if r.Credentials() != nil {
		options = append(options, tso.WithCertificates(r.Credentials().Dir()))
	}
	return assert.Must(tso.Dial(dial.Unguarded(rig.Deadline(r.T, rig.Patience)), r.Store(), options...))
}

// next asks one cell for a timestamp, and demands that it is above all that any had given when the call began.
func (p *pair) next(ctx context.Context, client *tso.Client, tenant uint64) error {
	p.mu.Lock()
	before := p.highest[tenant]
	p.mu.Unlock()
	value, err := client.Next(ctx, tso.TenantID(tenant))
	if err != nil {
		return err
	}
	if value <= before {
		p.t.Errorf("tenant %d had %d, and then %d, which is %v earlier", tenant, before, value, before.Time().Sub(value.Time()))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.highest[tenant] = max(p.highest[tenant], value)
	return nil
}

// serves demands that a cell serves some tenants within the promise.
func (p *pair) serves(r *rig.Rig, tenants ...uint64) {
	p.t.Helper()
	client := dialAlone(r)
	defer client.Close()
	ctx := rig.Deadline(p.t, rig.Promise)
	for _, tenant := range tenants {
		for err := p.next(ctx, client, tenant); err != nil; err = p.next(ctx, client, tenant) {
			if !dial.Sleep(ctx, 20*time.Millisecond) {
				p.t.Fatalf("tenant %d is not served: %v", tenant, err)
			}
		}
	}
}

// hasLeft demands that a cell gives a tenant no timestamp, and tells operators where it went.
func (p *pair) hasLeft(r *rig.Rig, tenant uint64, to string) {
	p.t.Helper()
	client := dialAlone(r)
	defer client.Close()
	if err := p.next(rig.Deadline(p.t, rig.Patience), client, tenant); err == nil || errors.Is(err, context.DeadlineExceeded) {
		p.t.Errorf("asking the cell that tenant %d has left: got %v; want a final error", tenant, err)
	}
	rig.Rejects(p.t, r.Cluster, fmt.Sprint("tenant create ", tenant), fmt.Sprintf("tenant %d has moved to cell %s", tenant, to))
}

// keepAskingBoth asks both cells for some tenants until stop is called. Their answers must be in one order.
func (p *pair) keepAskingBoth(tenants ...uint64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var asking sync.WaitGroup
	for _, r := range []*rig.Rig{p.a, p.b} {
		client := dialAlone(r)
		asking.Go(func() {
			defer client.Close()
			for i := 0; dial.Sleep(ctx, 10*time.Millisecond); i++ {
				brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
				_ = p.next(brief, client, tenants[i%len(tenants)]) // Only one of the cells has it.
				cancel()
			}
		})
	}
	stop = func() { cancel(); asking.Wait() }
	p.t.Cleanup(stop)
	return stop
}
