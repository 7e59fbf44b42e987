package pdclient

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The cluster stops between the constructor's GetClusterInfo and its lookup of a server, and stays down until the constructor
// returns. That takes 3 tries here, and 100 by default. The constructor may fail, but a client that it returns must work.
// The client is not closed, because Close panics in a broken one.
func TestClientOutlivesAnOutageInTheMiddleOfItsConstructor(t *testing.T) {
	if knownbug.ExpectSlow(t, `the client has still not been served`) {
		return
	}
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
	client, err := pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{}, safepd.Announce(),
		opt.WithMaxErrorRetry(3), opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(stop)))
	if err == nil {
		r.restart(r.Processes()...)
		r.owes(r.wrap(client, nil), "every process was up again")
	}
}

// killOwnMember is an option under which the member that a constructor has chosen dies before it has named a server.
func (r *rig) killOwnMember() opt.ClientOption {
	var once sync.Once
	return opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, reply, conn, options...)
			if method == "/pdpb.PD/GetClusterInfo" {
				once.Do(func() {
					own := func(p *cluster.Process) bool { return strings.HasSuffix(conn.Target(), p.Address) }
					r.Members()[slices.IndexFunc(r.Members(), own)].Kill()
				})
			}
			return err
		}))
}

// The constructor asks only the member that it chose first.
func TestClientOutlivesItsMemberInTheMiddleOfItsConstructor(t *testing.T) {
	if knownbug.ExpectSlow(t, `the client has still not been served`) {
		return
	}
	r := startIdle(t, cluster.Config{})
	client, err := pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{}, safepd.Announce(), opt.WithMaxErrorRetry(3), r.killOwnMember())
	if err == nil {
		r.owes(r.wrap(client, nil), "its constructor returned")
	}
}

// docs/api.md: allow the constructor two tries, and make another client until one gives a timestamp.
func TestClientThatIsMadeByTheBookIsServedThoughItsMemberDiesMeanwhile(t *testing.T) {
	r := startIdle(t, cluster.Config{Lease: 3 * time.Second})
	r.makeClientByTheBook(r.killOwnMember())
}

// makeClientByTheBook makes clients as docs/api.md says, and demands that one is served as promised.
func (r *rig) makeClientByTheBook(options ...opt.ClientOption) {
	for began := time.Now(); ; {
		ctx, cancel := context.WithCancel(r.t.Context())
		client, err := pd.NewClientWithKeyspace(ctx, 1, r.Store(), pd.SecurityOption{}, append(options, safepd.Announce(), opt.WithMaxErrorRetry(2))...)
		if err == nil {
			_, _, err = safepd.Wrap(ctx, client).GetTS(ctx)
		}
		cancel()
		if time.Since(began) > promise {
			r.t.Fatalf("no client was served within %v: %v", promise, err)
		}
		if err == nil {
			return
		}
	}
}

// The removed member is the only one that the clients know, so each must take the leader that it names.
func TestRemovedMemberSendsNoNewClientToADeadMember(t *testing.T) {
	r := startIdle(t, cluster.Config{Members: 6, Lease: 3 * time.Second})
	removed, dead := r.Members()[0], r.Members()[1]
	r.run("member remove %s", removed.Address)
	dead.Kill()
	time.Sleep(2 * time.Second)
	for range 30 {
		client := r.wrap(pd.NewClientWithKeyspace(r.within(time.Hour), 1, []string{removed.Address}, pd.SecurityOption{}, safepd.Announce(), opt.WithMaxErrorRetry(3)))
		r.must(r.ask(r.within(promise), client, 0, 1))
		client.Close()
	}
}

// The client looks for members every 3 s. Holding back its calls stands for a partition that outlasts the replacement.
func TestClientOutlivesEveryMemberThatItKnew(t *testing.T) {
	if knownbug.ExpectSlow(t, `the client has still not been served`) {
		return
	}
	r := startIdle(t, cluster.Config{})
	var held atomic.Bool
	hold := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		for held.Load() && ctx.Err() == nil {
			time.Sleep(callPause)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	client := r.wrap(pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{}, safepd.Announce(), opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(hold))))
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

// The constructor keeps to the first member that answers, and TCP repeats its lost packets ever more slowly.
func TestClientThatIsMadeByTheBookIsServedThoughOneMemberLosesHalfOfItsPackets(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It fails only at times.
	r := startIdle(t, cluster.Config{Network: true, Lease: 3 * time.Second})
	member, clients := []string{slices.Min(r.Store())}, []string{cluster.Clients}
	r.Network().Impair(member, clients, cluster.Condition{Loss: 0.5})
	r.Network().Impair(clients, member, cluster.Condition{Loss: 0.5})
	for range 200 {
		r.makeClientByTheBook()
	}
}
