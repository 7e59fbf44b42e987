package stream

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/auth/trust"
)

const (
	// secondDialAfter is when a second TCP connection is tried beside a slow one. TCP itself waits a whole second
	// before it repeats a lost first packet.
	secondDialAfter = 250 * time.Millisecond
	// openingLimit is how long a process may take over its handshake once TCP has connected. The process may be busy
	// with a crowd of clients, and dialling again would only mean joining the end of its queue.
	openingLimit = 8 * time.Second
	// reconnectPause is for callers that keep a gRPC connection after it fails. A Pool does not: see package redial.
	reconnectPause = 50 * time.Millisecond

	bufferBytes = 4 << 10
	// A fixed window spares the pings with which gRPC would measure the link after every quiet spell.
	windowBytes = 256 << 10
)

// Connect returns a gRPC connection to one process, which under TLS must have one of some roles.
// It dials at its first call.
func Connect(address string, own *trust.Credentials, roles trust.Role) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if own != nil {
		security = credentials.NewTLS(own.Dialing(address, roles))
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(dial),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: reconnectPause, Multiplier: 1, MaxDelay: reconnectPause},
			MinConnectTimeout: openingLimit,
		}),
		grpc.WithDisableRetry(),
		grpc.WithReadBufferSize(bufferBytes),
		grpc.WithWriteBufferSize(bufferBytes),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
	)
}

// dial returns the result of whichever attempt ends first.
func dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	attempt := func() {
		dialer := net.Dialer{KeepAlive: -1} // An idle connection causes no traffic.
		conn, err := dialer.DialContext(ctx, "tcp", address)
		select {
		case results <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	go attempt()
	defer time.AfterFunc(secondDialAfter, attempt).Stop()
	select {
	case r := <-results:
		return r.conn, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
