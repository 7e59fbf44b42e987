package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/proto/pd/pdpb"
)

// maxPDRequests is how many requests one client may have out.
const maxPDRequests = 64

// PD returns a Dialer for the leader of a TiKV PD cluster. All tenants share PD's one timeline, which is the least
// work that PD can be asked for. A client has one stream, and does not retry.
func PD(leader string) Dialer {
	return func(ctx context.Context) (Client, error) {
		conn, err := grpc.NewClient("passthrough:///"+leader, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, err
		}
		c := &pdClient{ClientConn: conn, waiting: make(chan chan uint64, maxPDRequests)}
		if err := c.open(ctx); err != nil {
			conn.Close()
			return nil, fmt.Errorf("PD at %s: %w", leader, err)
		}
		return c, nil
	}
}

type pdClient struct {
	*grpc.ClientConn
	request   *pdpb.TsoRequest
	streamCtx context.Context // Ends when the stream does, with the stream's error as its cause.
	sent      atomic.Uint64

	sending sync.Mutex
	stream  pdpb.PD_TsoClient
	waiting chan chan uint64 // The calls that await a reply, in the order of their requests. Replies come in the same order.
}

func (c *pdClient) open(ctx context.Context) error {
	pd := pdpb.NewPDClient(c.ClientConn)
	members, err := pd.GetMembers(ctx, &pdpb.GetMembersRequest{})
	if err != nil {
		return err
	}
	c.request = &pdpb.TsoRequest{Header: &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}, Count: 1}
	c.stream, err = pd.Tso(context.WithoutCancel(ctx))
	if err != nil {
		return err
	}
	streamCtx, end := context.WithCancelCause(context.Background())
	c.streamCtx = streamCtx
	go func() { end(c.read()) }()
	return nil
}

func (c *pdClient) read() error {
	for {
		reply, err := c.stream.Recv()
		if err != nil {
			return err
		}
		ts := reply.GetTimestamp()
		<-c.waiting <- uint64(stamp.At(time.UnixMilli(ts.GetPhysical()))) + uint64(ts.GetLogical())
	}
}

func (c *pdClient) Messages() uint64 { return c.sent.Load() }

func (c *pdClient) Next(ctx context.Context, _ uint64) (uint64, history.Outcome, error) {
	answer := make(chan uint64, 1)
	c.sending.Lock()
	select {
	case c.waiting <- answer:
		c.sent.Add(1)
		_ = c.stream.Send(c.request) // read learns why it failed.
	case <-ctx.Done():
	}
	c.sending.Unlock()
	select {
	case timestamp := <-answer:
		return timestamp, history.Issued, nil
	case <-c.streamCtx.Done():
		return 0, history.Failed, context.Cause(c.streamCtx)
	case <-ctx.Done():
		return 0, history.GaveUp, ctx.Err()
	}
}
