package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// plainPause is how long a plain client waits before it repeats a call that was refused or broke.
	plainPause = 10 * time.Millisecond
	// maxConnections is how many HTTP connections one client opens for calls that overlap. Further calls wait for one.
	maxConnections = 8
)

// errTryAgain marks a failure that a plain client may get past by asking again.
var errTryAgain = errors.New("try again")

// protocols are the ways to ask a server without the library, by the names that Config.Via takes.
var protocols = map[string]func(server string, credentials *trust.Credentials) (connection, error){
	"http": connectHTTP,
	"grpc": connectGRPC,
}

// connection makes single calls to one server.
type connection interface {
	ask(ctx context.Context, tenant uint64) (uint64, error)
	Close() error
}

// Plain returns a Dialer for clients that know no routes, and use HTTP or unary gRPC. Each asks one of the servers for
// all its tenants, as it would behind a load balancer that keeps connections.
func Plain(protocol string, servers []string, credentials *trust.Credentials) Dialer {
	var dialed atomic.Uint64
	return func(context.Context) (Client, error) {
		conn, err := protocols[protocol](servers[dialed.Add(1)%uint64(len(servers))], credentials)
		if err != nil {
			return nil, err
		}
		return &plainClient{connection: conn}, nil
	}
}

type plainClient struct {
	connection
	sent atomic.Uint64
}

func (c *plainClient) Messages() uint64 { return c.sent.Load() }

func (c *plainClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	for {
		c.sent.Add(1)
		timestamp, err := c.ask(ctx, tenant)
		switch {
		case err == nil:
			return timestamp, history.Issued, nil
		case ctx.Err() == nil && !errors.Is(err, errTryAgain):
			return 0, history.Failed, err
		}
		if err := sleep(ctx, plainPause); err != nil {
			return 0, history.GaveUp, err
		}
	}
}

type httpConnection struct {
	client http.Client
	origin string
}

func connectHTTP(server string, credentials *trust.Credentials) (connection, error) {
	transport := credentials.Transport(trust.Server)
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

func connectGRPC(server string, credentials *trust.Credentials) (connection, error) {
	conn, err := stream.Connect(server, credentials, trust.Server)
	return grpcConnection{conn}, err
}

func (c grpcConnection) ask(ctx context.Context, tenant uint64) (uint64, error) {
	reply, err := tsov1.NewOracleClient(c.ClientConn).Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: 1})
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
		return 0, errTryAgain
	}
	return reply.GetFirst(), err
}
