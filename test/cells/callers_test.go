package cells

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/proto/pd/pdpb"
	"github.com/ledgerline/tso/proto/pd/tsopb"
	"github.com/ledgerline/tso/test/rig"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Each of these callers makes one attempt for a call. Like the real ones, each keeps to the first cluster that it is told of.

// everyCaller returns a Go client's calls, and those of each protocol at an agent.
func everyCaller(r *rig.Rig, client *tso.Client, agent *cluster.Process) []rig.PlainCall {
	return []rig.PlainCall{byGo(client), byGoAsync(client), openFrames(r, agent, 0).next, byHTTP(agent), byGRPC(r, agent), byPD(r, agent)}
}

func byGo(client *tso.Client) rig.PlainCall {
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		got, err := client.Next(ctx, tso.TenantID(tenant))
		return uint64(got), err
	}
}

func byGoAsync(client *tso.Client) rig.PlainCall {
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		got, err := client.NextAsync(ctx, tso.TenantID(tenant)).Wait()
		return uint64(got), err
	}
}

func byHTTP(p *cluster.Process) rig.PlainCall {
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		a := rig.PostOnce(ctx, rig.TimestampsURL(p.Address, tenant))
		if a.Status != http.StatusOK {
			return 0, fmt.Errorf("HTTP %d: %s", a.Status, a.Error)
		}
		return a.First, nil
	}
}

func byGRPC(r *rig.Rig, p *cluster.Process) rig.PlainCall {
	oracle, named := tsov1.NewOracleClient(r.DialGRPC(p)), uint64(0)
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		got, err := oracle.Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: 1, Cluster: named})
		if err != nil {
			return 0, err
		}
		if named != 0 && got.Cluster != named {
			return 0, fmt.Errorf("the answer is of cluster %x, and not of %x", got.Cluster, named)
		}
		named = got.Cluster
		return got.First, nil
	}
}

func byPD(r *rig.Rig, p *cluster.Process) rig.PlainCall {
	conn := r.DialGRPC(p)
	members := func(ctx context.Context) uint64 {
		got, _ := pdpb.NewPDClient(conn).GetMembers(ctx, &pdpb.GetMembersRequest{})
		return got.GetHeader().GetClusterId()
	}
	named := members(rig.Deadline(r.T, rig.Patience))
	return func(ctx context.Context, tenant uint64) (uint64, error) {
		stream, err := rig.OpenPD(ctx, conn)
		if err != nil {
			return 0, err
		}
		_ = stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{ClusterId: named, KeyspaceId: uint32(tenant)}, Count: 1}) // Recv has the error.
		got, err := stream.Recv()
		if err != nil {
			return 0, err
		}
		if now := members(ctx); now != named && now != 0 {
			return 0, fmt.Errorf("PD was cluster %x, and is now %x", named, now)
		}
		return uint64(got.Timestamp.Physical)<<18 | uint64(got.Timestamp.Logical), nil
	}
}

// framed is a connection in the protocol of the agent's libraries.
type framed struct {
	net.Conn
	cluster ids.ClusterID
}

func openFrames(r *rig.Rig, agent *cluster.Process, named ids.ClusterID) *framed {
	c := &framed{assert.Must(cluster.DialAgent(r.T.Context(), agent.Address)), named}
	r.T.Cleanup(func() { c.Close() })
	assert.Must(c.Write(frame.Hello{Version: frame.Version, Cluster: named}.Append(nil)))
	assert.Must(io.ReadFull(c, new(frame.Frame)[:]))
	return c
}

func (c *framed) ask(call frame.Call) (frame.Answer, error) {
	var f frame.Frame
	_, err := c.Write(call.Append(nil))
	if err == nil {
		_, err = io.ReadFull(c, f[:])
	}
	return frame.ParseAnswer(&f), err
}

func (c *framed) next(_ context.Context, tenant uint64) (uint64, error) {
	a, err := c.ask(frame.Call{Kind: frame.Reserve, Count: 1, Tenant: ids.TenantID(tenant)})
	switch {
	case err != nil:
		return 0, err
	case a.Status != frame.OK:
		return 0, fmt.Errorf("%w: %v", a.Status, a.Reason)
	case c.cluster != 0 && a.Cluster != c.cluster:
		return 0, fmt.Errorf("the answer is of cluster %s, and not of %s", a.Cluster.Hex(), c.cluster.Hex())
	}
	c.cluster = a.Cluster
	return uint64(a.First), nil
}

// callEach has every caller ask for each of some tenants.
func callEach(r *rig.Rig, callers []rig.PlainCall, tenants ...uint64) {
	for i, call := range callers {
		for _, tenant := range tenants {
			r.CallOnce(i, call, tenant)
		}
	}
}
