package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/port"
)

// A starting member takes no message until a majority has told it which keys are revoked, and so cannot use the members' detours.
// It cannot take one member's word for another's list either. So a member that it does reach relays a TLS connection, whose two
// ends check each other as on a direct link. The relay can neither read nor alter what they say, nor replay what one said earlier.

const (
	// relayProtocol is the ALPN name of a connection to a relay. The caller writes a member's address and a newline. All further
	// bytes go to that member, and come from it. An older release refuses the handshake.
	relayProtocol = "tso-relay"
	// relayLife ends a relayed connection, which is needed only until its caller is informed.
	relayLife = 2 * dial.HandshakeTimeout
	// relayPause is the time between two attempts on one path. Each costs the relay a handshake, and the far end may be down for long.
	relayPause = ticket.Patience / 4
)

// HearThrough has the keyring follow a member through a relay for a while, unless it is doing so. It does not block.
func (e *Endpoint) HearThrough(path ticket.Path) {
	if _, begun := e.relays.LoadOrStore(path, nil); begun {
		return
	}
	go func() {
		defer e.relays.Delete(path)
		e.followThrough(path)
		dial.Sleep(e.life, relayPause)
	}()
}

// followThrough logs no failure: the direct link to the same member does.
func (e *Endpoint) followThrough(path ticket.Path) {
	ctx, stop := context.WithTimeout(e.life, relayLife)
	defer stop()
	via, member := string(path.Via), string(path.At)
	dialer := e.peerDialer()
	dialer.TLS = func(candidate string) *tls.Config { return e.dialing(relayProtocol, via, candidate) }
	relay, err := e.dialWith(ctx, dialer, via)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { relay.(*tls.Conn).NetConn().Close() })
	if _, err := io.WriteString(relay, member+"\n"); err != nil {
		return
	}
	config := e.dialingByName(peerProtocol, member)
	requireOwnName(config, member, via)
	conn := tls.Client(relay, config)
	var answer [1]byte
	if _, err := io.ReadFull(conn, answer[:]); err == nil && answer[0] == linkAccepted {
		e.keyring.Follow(conn, path, e.credentials)
	}
}

func asksForRelay(c *port.Conn) bool {
	secured, isSecured := c.Conn.(*tls.Conn)
	return isSecured && secured.ConnectionState().NegotiatedProtocol == relayProtocol
}

// serveRelay connects one member to another, and to nothing else, until either hangs up.
func (e *Endpoint) serveRelay(c *port.Conn) {
	if c.Who.Role != trust.Store || !e.keyring.OfMember() {
		return
	}
	e.settlePeer(c)
	ctx, stop := context.WithTimeout(c.Open, relayLife)
	defer stop()
	context.AfterFunc(ctx, c.HangUp)
	caller := bufio.NewReaderSize(c, ids.MaxNameBytes+1)
	line, err := caller.ReadSlice('\n')
	if err != nil {
		return
	}
	member := string(line[:len(line)-1])
	if !e.follows(member) {
		return
	}
	conn, err := e.dialForRelay(ctx, member)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer stop()
		_, _ = io.Copy(c, conn)
	}()
	_, _ = io.Copy(conn, caller)
}

// dialForRelay connects to where a member's datagrams go. With no handshake of its own, it could not choose among several IPs.
func (e *Endpoint) dialForRelay(ctx context.Context, member string) (net.Conn, error) {
	address, known := e.names.Address(member)
	if !known {
		return nil, dial.ErrNoAddress
	}
	conn, _, err := e.peerDialer().Dial(ctx, hedged(address.String())...)
	return conn, err
}
