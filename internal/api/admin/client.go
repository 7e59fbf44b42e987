// Package admin is the client that operators' commands use to call the store, and the report that describes a
// cluster's state.
//
// The client sends each call to all members at once, and retries until one gives a definite answer (hedged.go). Only
// the leader gives one, and every operation is safe to repeat. A member that is paused or dies during a call
// therefore adds no delay, and no timeout is needed to detect the failure.
//
// Start reading at Client.Change for commands, and at NewReport for `tso status`.
package admin

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/entropy"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// leaderTimeout is how long Status waits for the leader's answer before accepting any member's.
	leaderTimeout = time.Second

	MaxResponseBytes = 128 << 20 // Room for the status of the largest catalog.
)

// Client holds the addresses of the store's members. Each call makes its own connections.
type Client struct {
	Members     []string
	Credentials *trust.Credentials
}

// Change returns once the operation is complete. If ctx ends first, the operation may still take effect, but
// cannot undo a later one: each attempt is based on the position that its member had reached just before.
func (c Client) Change(ctx context.Context, req *tsov1.ChangeRequest) (*tsov1.ChangeResponse, error) {
	id := entropy.Uint64() | 1
	return hedgedCall(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.ChangeResponse, error) {
		reached, err := member.Position(ctx, &tsov1.PositionRequest{})
		if err != nil {
			return nil, err
		}
		attempt := proto.CloneOf(req)
		attempt.Id, attempt.BasedOn = id, reached.Position
		return member.Change(ctx, attempt, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
}

// Report fetches the cluster's status and diagnoses any problems.
func (c Client) Report(ctx context.Context) (Report, error) {
	seen, err := c.Status(ctx)
	if err != nil {
		return Report{}, err
	}
	return NewReport(seen), nil
}

// Status returns the leader's status of the cluster. If no leader answers, Status returns any member's.
func (c Client) Status(ctx context.Context) (*tsov1.StatusResponse, error) {
	return preferLeader(ctx, c, func(ctx context.Context, member tsov1.AdminClient, leaderOnly bool) (*tsov1.StatusResponse, error) {
		return member.Status(ctx, &tsov1.StatusRequest{LeaderOnly: leaderOnly}, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
}

// preferLeader makes a call that only the leader may answer and, if none does soon, a call that any member may.
func preferLeader[T any](ctx context.Context, c Client, call func(_ context.Context, _ tsov1.AdminClient, leaderOnly bool) (T, error)) (T, error) {
	ask := func(ctx context.Context, leaderOnly bool) (T, error) {
		return hedgedCall(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (T, error) { return call(ctx, member, leaderOnly) })
	}
	timeout := leaderTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	leaderCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if seen, err := ask(leaderCtx, true); err == nil {
		return seen, nil
	}
	return ask(ctx, false)
}
