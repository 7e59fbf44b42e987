// Package admin is an operator's client of the store.
//
// It asks all members at once, and keeps asking until one gives a definite answer.
// Only the leader does, and every operation is safe to repeat. So a member that is
// paused, or dies halfway, costs nothing, and no timeout has to guess at it.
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
	// leaderPatience is how long Status holds out for the leader's answer.
	leaderPatience = time.Second

	MaxResponseBytes = 128 << 20 // The status of the largest catalog.
)

// Client holds the addresses of the store's members. Each call makes its own connections.
type Client struct {
	Members     []string
	Credentials *trust.Credentials
}

// Change returns once the operation is complete. If ctx ends first, it may still take effect.
func (c Client) Change(ctx context.Context, req *tsov1.ChangeRequest) (*tsov1.ChangeResponse, error) {
	req = proto.CloneOf(req)
	req.Id = entropy.Uint64() | 1
	return canvass(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.ChangeResponse, error) {
		return member.Change(ctx, req, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
}

// Report returns a Status with its diagnosis.
func (c Client) Report(ctx context.Context) (Report, error) {
	seen, err := c.Status(ctx)
	if err != nil {
		return Report{}, err
	}
	return NewReport(seen), nil
}

// Status returns the leader's view of the cluster or, failing that, any member's.
func (c Client) Status(ctx context.Context) (*tsov1.StatusResponse, error) {
	ask := func(ctx context.Context, req *tsov1.StatusRequest) (*tsov1.StatusResponse, error) {
		return canvass(ctx, c, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.StatusResponse, error) {
			return member.Status(ctx, req, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
		})
	}
	patience := leaderPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	briefly, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if seen, err := ask(briefly, &tsov1.StatusRequest{LeaderOnly: true}); err == nil {
		return seen, nil
	}
	return ask(ctx, &tsov1.StatusRequest{})
}
