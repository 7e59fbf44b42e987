package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// plainPause is how long a plain client waits before it repeats a call that was refused or broke.
	plainPause = 10 * time.Millisecond
	// plainTimeout is how long a plain client that has a spare server waits for one answer. A server may rightly keep a call for so long.
	plainTimeout = time.Second
	// maxConnections is how many HTTP connections one client opens for calls that overlap. Further calls wait for one.
	maxConnections = 8
)

// errTryAgain marks a failure that a plain client may get past by asking again.
var errTryAgain = errors.New("try again")

var errNoTenant = errors.New("there is no such tenant")

// protocols are the ways to ask a server without the library, by the names that Config.Via takes.
var protocols = map[string]func(source net.Addr, server string, credentials *trust.Credentials) (connection, error){
	"http":   connectHTTP,
	"grpc":   connectGRPC,
	viaLocal: connectLocal,
}

// connection makes single calls to one server.
type connection interface {
	ask(ctx context.Context, tenant uint64) (uint64, error)
	Close() error
}

// Plain returns a Dialer for clients that know no routes, and use HTTP, unary gRPC or an agent's frames. Each has one of the
// addresses as its own, and asks there for all its tenants. With spare, it also has the next address to turn to.
func Plain(protocol string, addresses []string, spare bool, credentials *trust.Credentials) Dialer {
	return func(ctx context.Context) (Client, error) {
		i, source := placeOf(ctx).client, placeOf(ctx).streamSource()
		own, next := addresses[i%len(addresses)], addresses[(i+1)%len(addresses)]
		if !spare {
			return dialPlainFrom(source, protocol, credentials, own)
		}
		return dialPlainFrom(source, protocol, credentials, own, next)
	}
}

// DialPlain returns a client that begins each call at the first address, and turns to the next after a failure or a timeout.
func DialPlain(protocol string, credentials *trust.Credentials, addresses ...string) (Client, error) {
	return dialPlainFrom(nil, protocol, credentials, addresses...)
}

func dialPlainFrom(source net.Addr, protocol string, credentials *trust.Credentials, addresses ...string) (Client, error) {
	c := &plainClient{own: addresses[0]}
	for _, address := range addresses {
		conn, err := protocols[protocol](source, address, credentials)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.connections = append(c.connections, conn)
	}
	return c, nil
}

type plainClient struct {
	own         string
	connections []connection
	sent        atomic.Uint64
}

func (c *plainClient) Messages() uint64 { return c.sent.Load() }

func (c *plainClient) Close() (err error) {
	for _, conn := range c.connections {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (c *plainClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	for turn := 0; ; turn++ {
		timestamp, err := c.try(ctx, c.connections[turn%len(c.connections)], tenant)
		switch {
		case err == nil:
			return timestamp, history.Issued, nil
		case errors.Is(err, errNoTenant):
			return 0, history.Unknown, err
		case ctx.Err() == nil && !errors.Is(err, errTryAgain):
			return 0, history.Failed, err
		}
		if err := sleep(ctx, plainPause); err != nil {
			return 0, history.GaveUp, err
		}
	}
}

func (c *plainClient) try(ctx context.Context, conn connection, tenant uint64) (uint64, error) {
	c.sent.Add(1)
	if len(c.connections) == 1 {
		return conn.ask(ctx, tenant)
	}
	ctx, cancel := context.WithTimeout(ctx, plainTimeout)
	defer cancel()
	return conn.ask(ctx, tenant)
}

type httpConnection struct {
	client http.Client
	origin string
}

func connectHTTP(source net.Addr, server string, credentials *trust.Credentials) (connection, error) {
	transport := cluster.HTTPTransport(credentials, trust.Server)
	transport.Dialer.LocalAddr = source
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxConnections, maxConnections
	return &httpConnection{http.Client{Transport: transport}, credentials.Scheme() + "://" + server}, nil
}

func (c *httpConnection) Close() error {
	c.client.CloseIdleConnections()
	return nil
}

func (c *httpConnection) ask(ctx context.Context, tenant uint64) (uint64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s/v1/tenants/%d/timestamps", c.origin, tenant), nil)
	if err != nil {
		return 0, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, errTryAgain
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusServiceUnavailable:
		return 0, errTryAgain
	case response.StatusCode == http.StatusNotFound:
		return 0, errNoTenant
	case response.StatusCode != http.StatusOK:
		return 0, fmt.Errorf("HTTP %s: %s", response.Status, body)
	}
	var answer struct {
		First uint64 `json:"first,string"`
	}
	err = json.Unmarshal(body, &answer)
	return answer.First, err
}

type grpcConnection struct{ *grpc.ClientConn }

func connectGRPC(source net.Addr, server string, credentials *trust.Credentials) (connection, error) {
	conn, err := stream.ConnectFrom(source, server, credentials, trust.Server)
	return grpcConnection{conn}, err
}

func (c grpcConnection) ask(ctx context.Context, tenant uint64) (uint64, error) {
	reply, err := tsov1.NewOracleClient(c.ClientConn).Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: 1})
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded:
		return 0, errTryAgain
	case codes.NotFound:
		return 0, errNoTenant
	}
	return reply.GetFirst(), err
}
