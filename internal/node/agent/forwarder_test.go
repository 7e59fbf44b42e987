package agent

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// changing is a process that serves whichever cluster it is told to.
type changing struct{ cluster atomic.Uint64 }

func (*changing) Ready() error { return nil }

func (c *changing) Ask(req wire.Request, reply func(wire.Reply)) {
	cluster := ids.ClusterID(c.cluster.Load())
	reply(wire.Reply{ID: req.ID, Cluster: cluster, Verdict: cmp.Or(req.Vet(cluster), wire.UnknownTenant)})
}

// Stale DNS can lead a member's own name to a member of another cluster.
func TestAMemberForwardsNothingFromAnotherClusterAndRecovers(t *testing.T) {
	const own, other = 7, 8
	var process changing
	address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: &process})
	f := Forwarder{Member: ids.Address(address)}
	defer f.Close()
	for _, step := range []struct {
		cluster  uint64
		patience time.Duration
		want     error
	}{{other, 500 * time.Millisecond, context.DeadlineExceeded}, {own, time.Minute, api.ErrUnknownTenant}} {
		process.cluster.Store(step.cluster)
		ctx, cancel := context.WithTimeout(t.Context(), step.patience)
		_, err := f.Forward(ctx, own, 1, 1)
		cancel()
		if !errors.Is(err, step.want) {
			t.Fatalf("with cluster %d at the address, Forward returned %v; want %v", step.cluster, err, step.want)
		}
	}
}

// answering is a process of cluster 7 that gives every request the same reply.
type answering wire.Reply

func (answering) Ready() error { return nil }

func (a answering) Ask(req wire.Request, reply func(wire.Reply)) {
	a.ID, a.Cluster = req.ID, 7
	reply(wire.Reply(a))
}

// The server that a primary names might not reach that primary, and would then claim its group.
func TestAMemberAsksAVeryBusyTenantsPrimaryItself(t *testing.T) {
	const fromPrimary, fromForwarder = 100, 200
	serve := func(reply answering) ids.Address {
		address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: reply})
		return ids.Address(address)
	}
	forwarder := serve(answering{Verdict: wire.Issued, First: fromForwarder})
	primary := serve(answering{Verdict: wire.Issued, First: fromPrimary, Forwarder: forwarder})
	route := wire.Route{Group: 1, Seen: ids.Position{Revision: 1}, Members: []ids.Address{primary}}
	f := Forwarder{Member: serve(answering{Verdict: wire.Redirected, Route: route})}
	defer f.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for call := range 5 {
		if first, err := f.Forward(ctx, 7, 1, 1); first != fromPrimary || err != nil {
			t.Fatalf("call %d returned %d, %v; want the primary's %d", call, first, err, fromPrimary)
		}
	}
}
