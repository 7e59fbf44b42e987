package commands

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestWaitAtAPausedServerIsInItsTenantsEvents(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 6}, Idle: true, Groups: 24, Tenants: 24})
	stop := r.KeepCalling(func(ctx context.Context, tenant uint64) (uint64, error) {
		got, err := r.Library.Next(ctx, tso.TenantID(tenant))
		return uint64(got), err
	})
	time.Sleep(7 * time.Second) // The first calls are then on record, and long past.
	stop()
	began := time.Now()
	for _, p := range r.Servers() {
		p.Pause()
	}
	time.AfterFunc(time.Second, func() {
		for _, p := range r.Servers() {
			p.Resume()
		}
	})
	var calling sync.WaitGroup
	for _, tenant := range r.Tenants {
		calling.Go(func() { r.Serves(tenant) })
		time.Sleep(25 * time.Millisecond)
	}
	calling.Wait()
	time.Sleep(rig.Promise)
	for _, tenant := range r.Tenants {
		if len(report.Span{Since: began.Add(-time.Second), Until: time.Now()}.Of(r.Events(fmt.Sprint("--tenant ", tenant)))) == 0 {
			t.Errorf("tenant %d waited for over 300 ms, and has no event of that time", tenant)
		}
	}
}
