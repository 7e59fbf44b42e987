package pdclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The cluster stops between the constructor's GetClusterInfo and its lookup of a server, and stays down until the constructor
// returns. That takes 3 tries here, and 100 by default. The constructor may fail, but a client that it returns must work.
// The client is not closed, because Close panics in a broken one.
func TestClientOutlivesAnOutageInTheMiddleOfItsConstructor(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow.
	r := startIdle(t, cluster.Config{})
	var once sync.Once
	stop := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		if method == "/pdpb.PD/GetClusterInfo" {
			once.Do(func() {
				for _, p := range r.Processes() {
					p.Kill()
				}
			})
		}
		return err
	}
	client, err := pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{},
		opt.WithMaxErrorRetry(3), opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(stop)))
	if err == nil {
		r.restart(r.Processes()...)
		r.owes(client, "every process was up again")
	}
}

// The client looks for members every 3 s. Holding back its calls stands for a partition that outlasts the replacement.
func TestClientOutlivesEveryMemberThatItKnew(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow.
	r := startIdle(t, cluster.Config{})
	var held atomic.Bool
	hold := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		for held.Load() && ctx.Err() == nil {
			time.Sleep(callPause)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	client, err := pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{}, opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(hold)))
	r.must(err)
	defer client.Close()
	r.owes(client, "it started")
	held.Store(true)
	for _, p := range r.Members() {
		r.must(r.ReplaceMember(r.within(patience), p))
	}
	held.Store(false)
	r.primary(1).Kill()
	r.owes(client, "its members were replaced and its primary died")
}
