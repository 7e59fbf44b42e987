// Package safepd makes TiKV's PD client safe to call with a context that can end.
//
// That client keeps its requests in a pool. If a context ends while a request is being queued, the request goes back to the
// pool though it is still queued, and a later call, whoever makes it, returns timestamp 0 or an old one with no error
// (https://github.com/tikv/pd/issues/11274). No server can prevent that. The client that Wrap returns passes on no
// context that can end, and keeps each caller's deadline by itself.
//
// The oracle refuses a client that does not say that it is wrapped, so give its constructor [Announce].
package safepd

import (
	"context"
	"errors"
	"sync/atomic"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/tso"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// maxCalls bounds the calls that are inside TiKV's client, since those whose callers have given up stay until it ends them.
// It is the most that TiKV's client puts in one request. Further calls wait for a place.
const maxCalls = 10_000

// ErrClosed ends the calls of a client that has been closed, or whose own context has ended.
var ErrClosed = errors.New("safepd: the client is closed")

type client struct {
	pd.Client
	life   context.Context
	closed atomic.Bool
	places chan struct{}
}

// Announce returns the option with which a client tells the oracle that it will be used only through [Wrap].
func Announce() opt.ClientOption {
	announced := func(ctx context.Context) context.Context {
		return metadata.AppendToOutgoingContext(ctx, "tso-safepd", "1")
	}
	unary := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		return invoke(announced(ctx), method, request, reply, conn, options...)
	}
	stream := func(ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		return open(announced(ctx), kind, conn, method, options...)
	}
	return opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(unary), grpc.WithChainStreamInterceptor(stream))
}

// Wrap returns a client to use in place of bare, for every call and for Close. Give it the context that bare was made with.
func Wrap(ctx context.Context, bare pd.Client) pd.Client {
	return &client{Client: bare, life: ctx, places: make(chan struct{}, maxCalls)}
}

func (c *client) GetTS(ctx context.Context) (physical, logical int64, err error) {
	return c.GetTSAsync(ctx).Wait()
}

func (c *client) GetTSAsync(ctx context.Context) tso.TSFuture { return c.begin(ctx, c.Client.GetTS) }

// TiKV's client ignores the location too.
func (c *client) GetLocalTS(ctx context.Context, _ string) (physical, logical int64, err error) {
	return c.GetTS(ctx)
}

func (c *client) GetLocalTSAsync(ctx context.Context, _ string) tso.TSFuture {
	return c.GetTSAsync(ctx)
}

// TiKV's client may answer GetMinTS by calling its own GetTS.
func (c *client) GetMinTS(ctx context.Context) (physical, logical int64, err error) {
	return c.begin(ctx, c.Client.GetMinTS).Wait()
}

func (c *client) Close() {
	c.closed.Store(true)
	c.Client.Close()
}

func (c *client) ended() bool { return c.closed.Load() || c.life.Err() != nil }

func (c *client) begin(ctx context.Context, get func(context.Context) (int64, int64, error)) *call {
	begun := &call{ctx: ctx, ended: make(chan struct{})}
	go func() {
		defer close(begun.ended)
		begun.err = c.awaitPlace(ctx)
		if begun.err != nil {
			return
		}
		defer func() { <-c.places }()
		begun.physical, begun.logical, begun.err = get(context.WithoutCancel(ctx))
		// TiKV's client cancels its own stream when it is told of another server, as after a move.
		cancelled := status.Code(begun.err) == codes.Canceled || errors.Is(begun.err, context.Canceled)
		if cancelled && !c.ended() && ctx.Err() == nil {
			begun.physical, begun.logical, begun.err = get(context.WithoutCancel(ctx))
		}
		// The end of the client spoils its pool just as the end of a call does, so nothing that comes later is believed.
		if c.ended() {
			begun.physical, begun.logical, begun.err = 0, 0, errors.Join(ErrClosed, begun.err)
		}
	}()
	return begun
}

func (c *client) awaitPlace(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	select {
	case c.places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// call is a call that has begun. Its results may be read once ended is closed.
type call struct {
	ctx               context.Context
	ended             chan struct{}
	physical, logical int64
	err               error
}

func (c *call) Wait() (physical, logical int64, err error) {
	select {
	case <-c.ended:
		return c.physical, c.logical, c.err
	case <-c.ctx.Done():
		return 0, 0, c.ctx.Err()
	}
}
