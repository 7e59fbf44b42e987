package stream

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
)

// ConnectOver is Connect over one TCP connection that the caller has made, so all its calls reach the same process.
func ConnectOver(conn net.Conn, address string, own *trust.Credentials, roles trust.Role) (*grpc.ClientConn, error) {
	var used atomic.Bool
	once := func(context.Context, net.Dialer, string) (net.Conn, error) {
		if used.Swap(true) {
			return nil, net.ErrClosed
		}
		return conn, nil
	}
	return connect(address, own, roles, dial.Dialer{Connect: once}, func() {})
}
