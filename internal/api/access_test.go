package api

import (
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/share"
)

func TestEveryGRPCMethodHasItsRoles(t *testing.T) {
	everything := Config{Store: struct{ Store }{}, Member: struct{ Member }{}}
	for service, info := range newGRPCServer(everything, new(plainCalls), nil, maxRequestBytes).GetServiceInfo() {
		for _, method := range info.Methods {
			if call := "/" + service + "/" + method.Name; access[call] == 0 {
				t.Errorf("under TLS nobody could call %s; give it a line in access", call)
			}
		}
	}
}

func TestACallThatNobodyThoughtOfIsRefused(t *testing.T) {
	if authorize(trust.Identity{Role: trust.Operator}, "/ledgerline.tso.v1.Admin/Erase") == nil {
		t.Error("it was permitted")
	}
}

// clientConn is a client's connection as the listener hands it over.
type clientConn struct {
	net.Conn
	name   string
	closed bool
}

func (c *clientConn) Identity() trust.Identity {
	return trust.Identity{Role: trust.Client, Name: c.name}
}
func (c *clientConn) Party() share.Party { return share.Party(c.name) }

func (c *clientConn) Close() error {
	c.closed = true
	return nil
}

func TestACertificateThatHoardsCallsLosesOnlyItsOwnConnection(t *testing.T) {
	const places = 8
	calls, modest, hoarder := share.NewPool(places), &clientConn{name: "modest"}, &clientConn{name: "hoarder"}
	for _, conn := range slices.Concat([]*clientConn{modest}, slices.Repeat([]*clientConn{hoarder}, places), []*clientConn{modest}) {
		ctx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: peerOfConn(conn)})
		if _, err := guardGRPC(ctx, &tap.Info{FullMethodName: "/ledgerline.tso.v1.Oracle/Reserve"}, calls); err != nil {
			t.Fatal(err)
		}
	}
	if modest.closed || !hoarder.closed {
		t.Errorf("closed the modest client's connection: %t; the hoarder's: %t", modest.closed, hoarder.closed)
	}
}
