package cluster

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/share"
)

// maxDialsEach is how many connections a transport may be opening to one address.
const maxDialsEach = 4

// Transport is for HTTP loads and tests. It begins TLS handshakes no faster than the other side finishes them.
//
// A dialer does half of a handshake's computation before the other side has seen any of it. By default, net/http
// begins a handshake for every request, and continues it after the request has timed out. Many retrying requests can
// then keep the dialer's CPU busy for ever, with handshakes that all finish too late. With this Transport, a request
// waits for its turn to dial, the newest first (see share.Slots), and the dial is cancelled when the request ends.
type Transport struct {
	http.Transport
	Dialer net.Dialer

	credentials *trust.Credentials
	roles       trust.Role
	dialing     sync.Map // From an address to its *share.Slots. The addresses are those of the cluster's processes.
}

// requestKey is the context key under which a dial finds its request's context. net/http gives a dial the request's
// values, but not its cancellation.
type requestKey struct{}

// HTTPTransport returns an HTTP transport that reaches only processes with one of the given roles.
func HTTPTransport(c *trust.Credentials, roles trust.Role) *Transport {
	t := &Transport{credentials: c, roles: roles}
	t.DialContext = t.Dialer.DialContext
	if c != nil {
		t.DialTLSContext = t.dial
	}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	return t.Transport.RoundTrip(request.WithContext(context.WithValue(ctx, requestKey{}, ctx)))
}

func (t *Transport) dial(detached context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(detached.Value(requestKey{}).(context.Context), dial.HandshakeTimeout)
	defer cancel()
	entry, _ := t.dialing.LoadOrStore(address, share.NewSlots(maxDialsEach))
	slots := entry.(*share.Slots)
	release, err := slots.Begin(ctx, "")
	if err != nil {
		return nil, err
	}
	defer release()

	config := t.credentials.Dialing(address, t.roles)
	return (&tls.Dialer{NetDialer: &t.Dialer, Config: config}).DialContext(ctx, network, address)
}
