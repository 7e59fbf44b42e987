package agent

import (
	"context"
	"math"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/internal/net/patience"
)

// This file passes calls of NextAbove, Recent and Validate to the Go client, whatever their protocol. Each has a goroutine.

// maxRunning is how many of them may be under way by frames. It bounds the memory of their stacks.
const maxRunning = 1 << 14

// snapshotFunc makes one such call, and returns its timestamp and the agent's cluster. It fails with tso.ErrAhead if a value is not safe.
type snapshotFunc func(context.Context, frame.Call) (stamp.Timestamp, ids.ClusterID, error)

// snapshot is a snapshotFunc. A success does not show that the agent is ready, since it may have needed no round trip.
func (a *agent) snapshot(ctx context.Context, asked frame.Call) (stamp.Timestamp, ids.ClusterID, error) {
	if asked.Kind == frame.NextAbove {
		ctx = spareFew(ctx, a.climbing.add(asked.Tenant, 1))
		defer a.climbing.add(asked.Tenant, -1)
	}
	got, err := callClient(ctx, a.client, asked)
	a.probeIfInDoubt(err)
	return got, a.names.current(), err
}

// spareFew lets a call of NextAbove wait in the last places, if its tenant has few others waiting. Those that have filled the agent
// would otherwise shut every tenant out. Half of a connection's last places stay free for calls that need not wait.
func spareFew(ctx context.Context, waiting int) context.Context {
	const few, lent = 8, streamPlaces / 16
	spare, impatient := patience.IsImpatient(ctx)
	if impatient && spare <= 0 && spare > -lent && waiting < few {
		return patience.ImpatientBeyond(ctx, few)
	}
	return ctx
}

func callClient(ctx context.Context, client *tso.Client, asked frame.Call) (stamp.Timestamp, error) {
	tenant := tso.TenantID(asked.Tenant)
	switch asked.Kind {
	case frame.NextAbove:
		got, err := client.NextAbove(ctx, tenant, tso.Timestamp(asked.Argument))
		return stamp.Timestamp(got), err
	case frame.Recent:
		millis := min(asked.Argument, uint64(math.MaxInt64/time.Millisecond))
		got, err := client.Recent(ctx, tenant, time.Duration(millis)*time.Millisecond)
		return stamp.Timestamp(got), err
	}
	safe, err := client.Validate(ctx, tenant, tso.Timestamp(asked.Argument))
	if err == nil && !safe {
		err = tso.ErrAhead
	}
	return 0, err
}

// askForSnapshot is an api.Snapshots. NextAbove may wait for as long as a frame may, since a tenant can be 7.5 s ahead of another.
func (a *agent) askForSnapshot(caller context.Context, named ids.ClusterID, asked frame.Call) (frame.Answer, error) {
	keep := keepFor
	if asked.Kind == frame.NextAbove {
		keep = frame.DefaultTimeout
		if deadline, limited := caller.Deadline(); limited {
			keep = min(time.Until(deadline), frame.MaxTimeout)
		}
	}
	ctx, leave := a.enter(caller, keep)
	defer leave()
	got, cluster, err := a.snapshot(ctx, asked)
	a.names.awaitSure(ctx, named)
	return a.names.answerOf(named, new(told), got, cluster, err), err
}

// runSnapshot makes a frame's call, which has its place in the session but does not enter the core itself, and answers it.
func (c *call) runSnapshot(asked frame.Call) {
	s := c.session
	got, cluster, err := c.snapshot(asked)
	answer := s.server.names.answerOf(s.cluster, &s.told, got, cluster, err)
	answer.Kind, answer.ID = asked.Kind, asked.ID
	if flusher := s.finish(c, answer); flusher != nil {
		flusher.Flush()
	}
}

func (c *call) snapshot(asked frame.Call) (stamp.Timestamp, ids.ClusterID, error) {
	server := c.session.server
	running := int(server.running.Add(1))
	defer server.running.Add(-1)
	if running > maxRunning {
		return 0, 0, wire.Overloaded
	}
	ctx, cancel := c.Context()
	defer cancel()
	if spare := min(c.call.Spare, patience.Spare(maxRunning, running)); c.call.Impatient || spare <= 0 {
		ctx = patience.ImpatientBeyond(ctx, spare)
	}
	return server.snapshot(patience.WithBacklog(ctx, c.call.Backlog), asked)
}
