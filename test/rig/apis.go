package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

// A plain client asks one server once, and has no routes and no retries. These tests give each one an ID in the
// history from plainClient up.
const plainClient = 200

// PlainCall asks for one timestamp.
type PlainCall func(ctx context.Context, tenant uint64) (uint64, error)

// CallOnce makes a call that must succeed within the promise, puts it in the history, and returns how long it took.
func (r *Rig) CallOnce(client int, call PlainCall, tenant uint64) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), Promise)
	defer cancel()
	sent := bench.Now()
	first, err := call(ctx, tenant)
	if err != nil {
		r.T.Errorf("plain client %d, tenant %d: %v", client, tenant, err)
	} else {
		r.Record(history.Call{Client: uint32(plainClient + client), Tenant: tenant, Sent: sent, First: first, Count: 1})
	}
	return bench.Now() - sent
}

// KeepCalling has each client ask for random tenants, one after another, until stop is called. Every call must succeed.
func (r *Rig) KeepCalling(clients ...PlainCall) (stop func()) {
	var calling sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	waits := make([][]time.Duration, len(clients))
	for i, call := range clients {
		calling.Go(func() {
			for ; ctx.Err() == nil && !r.T.Failed(); time.Sleep(time.Millisecond) {
				waits[i] = append(waits[i], r.CallOnce(i, call, r.Tenants[rand.IntN(len(r.Tenants))]))
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		calling.Wait()
		if all := slices.Sorted(slices.Values(slices.Concat(waits...))); len(all) > 0 {
			r.T.Logf("%d plain calls: median %v, p99 %v, longest %v", len(all), all[len(all)/2], all[len(all)*99/100], all[len(all)-1])
		}
	})
	r.T.Cleanup(stop)
	return stop
}

// StartHAProxy runs the example's configuration in front of the servers, and returns its address.
func (r *Rig) StartHAProxy(haproxy string, env ...string) (address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	r.Must(err)
	defer listener.Close()
	socket, err := listener.File()
	r.Must(err)
	defer socket.Close()

	var log strings.Builder
	cmd := exec.CommandContext(r.T.Context(), haproxy, "-db", "-f", "../../examples/haproxy/haproxy.cfg")
	cmd.Stderr, cmd.ExtraFiles, cmd.Env = &log, []*os.File{socket}, []string{"LISTEN=fd@3"}
	for i, server := range r.Servers() {
		cmd.Env = append(cmd.Env, fmt.Sprintf("SERVER%d=%s", i+1, server.Address))
	}
	cmd.Env = append(cmd.Env, env...)
	r.Must(cmd.Start())
	r.T.Cleanup(func() {
		cmd.Wait()
		if r.T.Failed() {
			r.T.Logf("HAProxy said:\n%s", &log)
		}
	})
	return listener.Addr().String()
}

// Garbage is of any length up to a packet's, short more often than long.
func Garbage(random *rand.Rand) []byte {
	data := make([]byte, random.IntN(2<<random.IntN(10)))
	for i := range data {
		data[i] = byte(random.Uint32() >> random.IntN(32)) // Small bytes pass for versions, kinds and lengths.
	}
	return data
}

// RawClient is the ID, in the history, of all who write their own requests.
const RawClient = 110

// FetchTicket returns a cache that holds a ticket.
func (r *Rig) FetchTicket(as *trust.Credentials) *ticket.Cache {
	tickets := ticket.NewCache(as)
	ctx, stop := context.WithCancel(r.T.Context())
	defer stop()
	go tickets.Keep(ctx, func() []ids.Address { return convert.Strings[ids.Address](r.Store()) }, func() {}, func(ids.Address, error) {})
	Eventually(r.T, "a ticket has come", func() bool {
		tickets.FetchIfDue()
		return tickets.HasTicket()
	})
	return tickets
}

func (r *Rig) DialGRPC(p *cluster.Process) *grpc.ClientConn {
	r.T.Helper()
	conn, err := grpc.NewClient(p.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.Must(err)
	r.T.Cleanup(func() { conn.Close() })
	return conn
}

// OpenPD opens a stream of PD's protocol, as TiKV's client does when it is wrapped.
func OpenPD(ctx context.Context, conn grpc.ClientConnInterface) (tsopb.TSO_TsoClient, error) {
	return tsopb.NewTSOClient(conn).Tso(metadata.AppendToOutgoingContext(ctx, pd.WrappedKey, "1"))
}

func (r *Rig) OpenStream(p *cluster.Process) tsov1.Oracle_ReserveStreamClient {
	r.T.Helper()
	stream, err := tsov1.NewOracleClient(r.DialGRPC(p)).ReserveStream(Deadline(r.T, Patience))
	r.Must(err)
	return stream
}

func NeedPython(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
}
