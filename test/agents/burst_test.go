package agents

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/proto/pd/tsopb"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// burstCount is the size of a small call, of which the limit allows twenty a second.
const burstCount, burstLimit = 50, 1000

// attempt asks once for burstCount values.
type attempt func(ctx context.Context, tenant uint64) error

func attemptByFrames(r *rig.Rig, agent *cluster.Process) attempt {
	return func(ctx context.Context, tenant uint64) error {
		conn := openFrames(r, agent)
		defer conn.Close()
		assert.Must(conn.Write(frame.Call{Kind: frame.Reserve, Count: burstCount, ID: 1, Tenant: ids.TenantID(tenant)}.Append(nil)))
		if status := frame.ParseAnswer(conn.next()).Status; status != frame.OK {
			return status
		}
		return nil
	}
}

// plainAttempts returns an attempt at one process by HTTP, by gRPC and by PD's protocol.
func plainAttempts(r *rig.Rig, p *cluster.Process) map[string]attempt {
	conn := r.DialGRPC(p)
	return map[string]attempt{
		"HTTP": func(ctx context.Context, tenant uint64) error {
			if a := rig.PostOnce(ctx, fmt.Sprint(rig.TimestampsURL(p.Address, tenant), "?count=", burstCount)); a.Status != http.StatusOK {
				return errors.New(a.Error)
			}
			return nil
		},
		"gRPC": func(ctx context.Context, tenant uint64) error {
			_, err := tsov1.NewOracleClient(conn).Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: burstCount})
			return err
		},
		"PD": func(ctx context.Context, tenant uint64) error {
			stream, err := rig.OpenPD(ctx, conn)
			if err == nil {
				stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: uint32(tenant)}, Count: burstCount}) // If it fails, so does Recv.
				_, err = stream.Recv()
			}
			return err
		},
	}
}

func TestTenantIsServedAfterABurstOverItsLimitByEveryProtocol(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	agent := r.RunAgent()
	ways := map[string]attempt{
		"frames": attemptByFrames(r, agent),
		"Go": func(ctx context.Context, tenant uint64) error {
			_, err := r.Library.Reserve(ctx, tso.TenantID(tenant), burstCount)
			return err
		},
	}
	for place, p := range map[string]*cluster.Process{"an agent": agent, "a server": r.Servers()[0], "a member": r.Members()[0]} {
		for protocol, ask := range plainAttempts(r, p) {
			ways[protocol+" at "+place] = ask
		}
	}
	tenant := uint64(0)
	for way, ask := range ways {
		tenant++
		r.Operate("tenant limit %d --values %d", tenant, burstLimit)
		t.Logf("by %s, the longest wait after the burst was %v", way, burstAndWait(t, way, ask, tenant))
	}
}

// burstAndWait asks for 20 s of a tenant's limit in half a second. While those calls wait, it makes a few more, within the limit.
func burstAndWait(t *testing.T, way string, ask attempt, tenant uint64) (longest time.Duration) {
	var burst sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), rig.Promise)
	defer burst.Wait()
	defer cancel()
	for i := range 400 {
		burst.Go(func() { ask(ctx, tenant) })
		if i%100 == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	time.Sleep(time.Second)
	for range 5 {
		began, ctx := time.Now(), rig.Deadline(t, rig.Promise)
		for err := ask(ctx, tenant); err != nil; err = ask(ctx, tenant) {
			if time.Since(began) >= rig.Promise {
				t.Fatalf("by %s: %v", way, err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		longest = max(longest, time.Since(began))
		time.Sleep(200 * time.Millisecond)
	}
	return longest
}
