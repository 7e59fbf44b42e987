// Package api holds the front doors of a process: HTTP and gRPC. They translate,
// and bound what a client can cost. Every decision is made behind them.
package api

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/wire"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	openingTimeout  = 5 * time.Second  // For an HTTP request or a gRPC handshake to arrive.
	responseTimeout = 30 * time.Second // For an HTTP response to be read.
	idleTimeout     = 2 * time.Minute
	closeTimeout    = 1500 * time.Millisecond // A little longer than the oracle may hold a request.

	maxHeaderBytes    = 16 << 10
	maxRequestBytes   = 16 << 10
	MaxOperationBytes = maxRequestBytes + 10*catalog.MaxCommandTenants // An ID takes 10 bytes at most.
	maxCallsPerConn   = 1024
	// maxStrangerCalls takes its place on a connection with no certificate. A few bytes begin a call, and each call has a goroutine.
	maxStrangerCalls = 4

	// Thousands of clients each say little, so a connection's buffers are small.
	bufferBytes = 4 << 10
	// A fixed window spares the pings with which gRPC would measure the link after every quiet spell.
	windowBytes = 256 << 10
)

// Oracle answers requests for timestamps.
type Oracle interface {
	// Ask never blocks. It calls reply exactly once, within about a second, from any
	// goroutine and perhaps before it returns. Reply must not block either.
	Ask(req wire.Request, reply func(wire.Reply))
	// Ready returns nil if the process is fit for traffic, and otherwise why not.
	Ready() error
}

// Store is what a store member offers to operators. Its errors are a *catalog.Error
// for an impossible operation, a *store.NotLeaderError, or the context's.
type Store interface {
	// Submit waits until op is complete.
	Submit(ctx context.Context, op catalog.Operation) (catalog.Outcome, error)
	// Plan returns the transfers that op needs, and changes nothing.
	Plan(op catalog.Operation) ([]*catalog.Transfer, error)
	// Rebalance runs the balancer until it has nothing left to do, and returns what it did.
	// A dry run returns the first round, and changes nothing.
	Rebalance(ctx context.Context, dryRun bool) ([]catalog.Operation, error)
	// Backup returns a backup that holds every operation confirmed before the call.
	Backup() (*catalog.Backup, error)
	// ConfirmLead returns nil if this member leads the store, and its catalog holds all that was committed before the call.
	ConfirmLead() error
	Status() store.Status
}

// Config is what stands behind the doors.
type Config struct {
	Oracle  Oracle
	Store   Store        // Nil on a timestamp server.
	Page    http.Handler // The status page. Nil there too.
	Metrics *prometheus.Registry
	Log     *slog.Logger

	Member pd.Member // For PD's clients. Nil on a timestamp server.

	Credentials *trust.Credentials // Nil without TLS.
	Tickets     *ticket.Keyring    // Only on a store member, under TLS.
	// LocalName is set to the advertised address where loopback is all that protects the process.
	LocalName string
}

// Server are a running HTTP server and a running gRPC server.
type Server struct {
	http         *http.Server
	grpc         *grpc.Server
	beginClosing context.CancelFunc
	serving      sync.WaitGroup
}

// Serve opens the doors, and returns at once.
func Serve(httpListener, grpcListener net.Listener, c Config) *Server {
	open, beginClosing := context.WithCancel(context.Background())
	d := &Server{http: newHTTPServer(c), grpc: newGRPCServer(c, open.Done()), beginClosing: beginClosing}
	serve := func(protocol string, err error) {
		if open.Err() == nil && !errors.Is(err, net.ErrClosed) {
			c.Log.Error("stopped serving", "protocol", protocol, "reason", err)
		}
	}
	d.serving.Go(func() { serve("HTTP", d.http.Serve(httpListener)) })
	d.serving.Go(func() { serve("gRPC", d.grpc.Serve(grpcListener)) })
	return d
}

// Close ends streams, gives calls in progress a moment to finish, and closes the listeners.
func (d *Server) Close() {
	d.beginClosing()
	patience, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	context.AfterFunc(patience, d.grpc.Stop)
	d.serving.Go(d.grpc.GracefulStop)
	if d.http.Shutdown(patience) != nil {
		d.http.Close()
	}
	d.serving.Wait()
}

func newHTTPServer(c Config) *http.Server {
	return &http.Server{
		Handler:        guardHTTP(routes(c), c),
		ConnContext:    httpContext,
		ReadTimeout:    openingTimeout,
		WriteTimeout:   responseTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(c.Log.Handler(), slog.LevelWarn),
	}
}

func newGRPCServer(c Config, closing <-chan struct{}) *grpc.Server {
	maxMessageBytes := maxRequestBytes
	if c.Store != nil {
		maxMessageBytes = MaxOperationBytes
	}
	server := grpc.NewServer(
		grpc.Creds(newGRPCVisitors()),
		grpc.InTapHandle(guardGRPC),
		grpc.ConnectionTimeout(openingTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: idleTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConn),
		grpc.ReadBufferSize(bufferBytes),
		grpc.WriteBufferSize(bufferBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
	)
	tsov1.RegisterOracleServer(server, &oracleService{oracle: c.Oracle, closing: closing})
	if c.Store != nil {
		tsov1.RegisterAdminServer(server, &adminService{store: c.Store, log: c.Log})
	}
	pd.Register(server, pd.Config{
		Ask:     func(ctx context.Context, req wire.Request) (wire.Reply, error) { return ask(ctx, c.Oracle, req) },
		Member:  c.Member,
		Closing: closing,
	})
	grpc_health_v1.RegisterHealthServer(server, &healthService{oracle: c.Oracle, server: server, closing: closing})
	reflection.Register(server)
	return server
}
