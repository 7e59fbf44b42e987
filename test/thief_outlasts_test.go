package test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// These tests use the theft of stolen_server_test.go.

var falseValue = wire.Reply{Verdict: wire.Issued, First: 1, Forwarded: true}

// keepCalling calls for tenant 1 twenty times a second, as a database would. It returns a function that stops that.
func keepCalling(client *tso.Client) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			client.Next(ctx, 1)
		}
	}()
	return func() { cancel(); <-done }
}

type falseOracle struct {
	tsov1.UnimplementedOracleServer
	answer func(wire.Request) wire.Reply
}

func (o falseOracle) ReserveStream(stream tsov1.Oracle_ReserveStreamServer) error {
	for {
		p, err := stream.Recv()
		if err != nil {
			return err
		}
		request := convert.RequestFromProto(p)
		reply := o.answer(request)
		reply.ID, reply.Cluster = request.ID, cmp.Or(reply.Cluster, request.Cluster)
		stream.Send(convert.ReplyToProto(reply))
	}
}

// answerStreamsAt answers clients' streams at an address, with a stolen certificate. Closing the listener gives the
// address up, and keeps the streams that are open.
func answerStreamsAt(t *testing.T, key *trust.Credentials, address string, answer func(wire.Request) wire.Reply) (net.Listener, *grpc.Server) {
	listener := assert.Must(net.Listen("tcp", address))
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: key.Accepting().Certificates})))
	tsov1.RegisterOracleServer(server, falseOracle{answer: answer})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener, server
}

func (s *theft) expectTrueValue(client *tso.Client) {
	s.t.Helper()
	if got, err := client.Next(deadline(s.t, promise), 1); got <= s.last {
		s.t.Errorf("after the revocation, the honest client got %d, %v, after %d had been issued", got, err, s.last)
	}
}

// The thief holds the server's address for a second, and afterwards only an address of its own.
func TestStolenServerCannotKeepAClientFromVerifyingItsRoute(t *testing.T) {
	s := stealServer(t, cluster.Config{})
	var changes atomic.Uint64
	elsewhere := s.answerAt("127.0.0.1:0", func(r wire.Request) wire.Reply {
		n, reply := changes.Add(1), falseValue
		if r.Mode == wire.Locate {
			reply = wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Seen: ids.Position{Term: n}}}
			for i := range uint64(3) {
				reply.Route.Members = append(reply.Route.Members, ids.Address(fmt.Sprintf("127.9.%d.%d:1", n%250, i+1)))
			}
		}
		reply.Membership = uint8(n%255 + 1)
		return reply
	})
	s.server.Kill()
	socket := s.answerAt(s.server.Address, func(r wire.Request) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: r.Group, Seen: endOfTime, Members: []ids.Address{ids.Address(elsewhere.LocalAddr().String())}}}
	})
	defer keepCalling(s.client)()
	time.Sleep(time.Second)
	socket.Close()
	s.revoke()
	s.expectTrueValue(s.client)
}

// The thief gives the server's address up before the revocation.
// The client has a second tenant at an honest server, which tells it to get a new ticket.
func TestStolenServerCannotAnswerAsTheStoreOnAStream(t *testing.T) {
	s := stealServer(t, cluster.Config{})
	assert.Must(s.client.Next(deadline(t, promise), 2))
	s.server.Kill()
	elsewhere := s.answerAt("127.0.0.1:0", func(wire.Request) wire.Reply { return falseValue })
	redirect := func(term uint64, to string) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Seen: ids.Position{Term: 1<<63 + term}, Members: []ids.Address{ids.Address(to)}}}
	}

	// A route that names only the thief, and then silence, make a client that uses datagrams open a stream.
	var routed atomic.Bool
	socket := s.answerAt(s.server.Address, func(wire.Request) wire.Reply {
		routed.Store(true)
		return redirect(1, s.server.Address)
	})
	var streamed, located atomic.Int64
	_, thief := answerStreamsAt(t, s.key, s.server.Address, func(r wire.Request) (reply wire.Reply) {
		switch {
		case r.Mode == wire.Locate && located.Add(1) == 1:
			reply = redirect(1, s.server.Address) // This adds the thief to the store's addresses.
		case r.Mode == wire.Locate:
			reply = redirect(2, "127.0.0.1:1") // This is taken for a member's answer, and replaces them.
		default:
			streamed.Add(1)
			reply = redirect(2, elsewhere.LocalAddr().String())
		}
		reply.Membership = 1
		return reply
	})
	defer keepCalling(s.client)()
	eventually(t, "the client asks the thief", routed.Load)
	socket.Close()
	time.Sleep(4 * time.Second)
	thief.Stop()
	t.Logf("on a stream, the thief was asked %d times for values and %d times where the store is", streamed.Load(), located.Load())

	s.revoke()
	if _, err := s.client.Next(deadline(t, promise), 2); err != nil {
		t.Errorf("after the revocation, the honest client gets for another tenant: %v", err)
	}
	s.expectTrueValue(s.client)
}
