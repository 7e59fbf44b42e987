package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

var (
	depth        = flag.Uint64("depth", 16, "requests that a stream keeps outstanding")
	workingSet   = flag.Uint64("working-set", 1, "tenants that a library asks for each second")
	pause        = flag.Duration("pause", 0, "how long an HTTP client waits between requests")
	certificates = flag.String("tls", "", "a client's directory of certificates, for the library and HTTP")
)

// credentials are nil without -tls.
var credentials = sync.OnceValue(func() *trust.Credentials {
	if *certificates == "" {
		return nil
	}
	loaded, err := trust.Load(*certificates, slog.Default())
	if err != nil {
		log.Fatal(err)
	}
	return loaded
})

// protocols holds, for each protocol, a function that sends requests on one connection until the connection
// breaks.
var protocols = map[string]func(context.Context, *client) error{
	"library":   overLibrary(tso.WithStreamsOnly()),
	"datagrams": overLibrary(),
	"stream":    overGRPC(overStream),
	"unary":     overGRPC(overUnary),
	"pd":        overGRPC(overPD),
	"http":      func(_ context.Context, c *client) error { return overHTTP(c, "keep-alive") },
	"http-new":  func(_ context.Context, c *client) error { return overHTTP(c, "close") },
}

// overLibrary asks for its working set once a second. The other protocols send as fast as they can.
func overLibrary(options ...tso.Option) func(context.Context, *client) error {
	return func(ctx context.Context, c *client) error {
		options := slices.Clone(options)
		if *certificates != "" {
			options = append(options, tso.WithCertificates(*certificates))
		}
		library, err := tso.Dial(ctx, c.to, options...)
		if err != nil {
			return err
		}
		defer library.Close()
		for ; ; time.Sleep(time.Second) {
			for i := range *workingSet {
				if _, err := library.Next(ctx, tso.TenantID(1+(c.tenant+i)%*tenants)); err != nil {
					return err
				}
			}
			c.got(true)
		}
	}
}

func overGRPC(converse func(context.Context, *client, *grpc.ClientConn) error) func(context.Context, *client) error {
	return func(ctx context.Context, c *client) error {
		conn, err := stream.Connect(c.address(), nil, 0)
		if err != nil {
			return err
		}
		defer conn.Close()
		return converse(ctx, c, conn)
	}
}

func overStream(ctx context.Context, c *client, conn *grpc.ClientConn) error {
	s, err := tsov1.NewOracleClient(conn).ReserveStream(ctx)
	for id := uint64(1); err == nil; id++ {
		err = s.Send(&tsov1.ReserveStreamRequest{Id: id, Tenant: c.tenant, Count: 1})
		if err != nil || id < *depth {
			continue
		}
		var reply *tsov1.ReserveStreamResponse
		reply, err = s.Recv()
		if err == nil {
			c.got(reply.Verdict != tsov1.Verdict_VERDICT_REFUSED)
		}
	}
	return err
}

func overUnary(ctx context.Context, c *client, conn *grpc.ClientConn) error {
	for oracle := tsov1.NewOracleClient(conn); ; {
		_, err := oracle.Reserve(ctx, &tsov1.ReserveRequest{Tenant: c.tenant, Count: 1})
		c.got(err == nil || status.Code(err) == codes.FailedPrecondition)
		if status.Code(err) == codes.Unavailable {
			time.Sleep(50 * time.Millisecond) // The call may have failed locally, and would otherwise spin.
		}
	}
}

func overPD(ctx context.Context, c *client, conn *grpc.ClientConn) error {
	s, err := tsopb.NewTSOClient(conn).Tso(metadata.AppendToOutgoingContext(ctx, pd.WrappedKey, "1"))
	for err == nil {
		err = s.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: uint32(c.tenant)}, Count: 1})
		if err == nil {
			_, err = s.Recv()
			c.got(err == nil)
		}
	}
	return err
}

func overHTTP(c *client, connection string) error {
	address := c.address()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	if credentials() != nil {
		conn = tls.Client(conn, credentials().Dialing(address, trust.Process))
	}
	defer conn.Close()
	request := fmt.Appendf(nil, "POST /v1/tenants/%d/timestamps HTTP/1.1\r\nHost: localhost\r\nConnection: %s\r\n\r\n", c.tenant, connection)
	for responses := bufio.NewReader(conn); ; time.Sleep(*pause) {
		if _, err := conn.Write(request); err != nil {
			return err
		}
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, response.Body)
		c.got(response.StatusCode != http.StatusServiceUnavailable)
		if response.Close {
			return io.EOF
		}
	}
}
