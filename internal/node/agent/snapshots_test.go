package agent

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/internal/net/patience"
)

// fakeSnapshot is a snapshotFunc. It keeps the calls of tenants from firstKept on where NextAbove would, and answers any other
// with the timestamp after its argument.
func fakeSnapshot(ctx context.Context, asked frame.Call) (stamp.Timestamp, ids.ClusterID, error) {
	if asked.Tenant < firstKept {
		return stamp.Timestamp(asked.Argument + 1), testCluster, nil
	}
	if spare, impatient := patience.IsImpatient(ctx); impatient && spare <= 0 {
		return 0, testCluster, wire.Overloaded
	}
	<-ctx.Done()
	return 0, testCluster, ctx.Err()
}

func above(id uint64, tenant ids.TenantID) frame.Call {
	return frame.Call{Kind: frame.NextAbove, ID: id, Tenant: tenant, Argument: 1 << 60, TimeoutMillis: uint32(endless.Milliseconds())}
}

func TestCallWithAnArgumentKeepsItsTimeoutAndItsCluster(t *testing.T) {
	f := newFixture(t)
	conn, brief := f.open(0), above(2, firstKept)
	brief.TimeoutMillis = 1
	for call, want := range map[frame.Call]frame.Answer{
		above(1, 5): {Kind: frame.NextAbove, Status: frame.OK, ID: 1, First: 1<<60 + 1, Cluster: testCluster},
		brief:       {Kind: frame.NextAbove, Status: frame.TimedOut, ID: 2, Cluster: testCluster},
		above(3, 0): {Kind: frame.NextAbove, Status: frame.UnknownTenant, ID: 3},
	} {
		if got := f.ask(conn, call); got != want {
			t.Errorf("%+v got %+v; want %+v", call, got, want)
		}
	}
	if got := f.ask(f.open(testCluster+1), above(1, 5)); got.Status != frame.WrongCluster || got.First != 0 {
		t.Errorf("a caller of another cluster got %+v", got)
	}
}

func TestCallsThatWaitForAValueLeavePlacesForOthersAndEndWithTheirConnection(t *testing.T) {
	const kept = frame.MaxCalls - frame.MaxCalls/8
	f := newFixture(t)
	conn := f.open(0)
	var frames []byte
	for id := range uint64(frame.MaxCalls) {
		frames = above(id, firstKept).Append(frames)
	}
	go conn.Write(frames)
	for range frame.MaxCalls - kept {
		if got := frame.ParseAnswer(f.next(conn)); got.Status != frame.Unavailable || got.ID < kept {
			t.Fatalf("got %+v", got)
		}
	}
	f.expectServed(conn)
	assert.NoError(conn.Close())
	for began := time.Now(); f.server.waiting.Load() != 0 || f.server.running.Load() != 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > endless/2 {
			t.Fatalf("%d calls outlive their connection", f.server.waiting.Load())
		}
	}
}
