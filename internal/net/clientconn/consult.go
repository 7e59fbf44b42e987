package clientconn

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/tunnel"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/wire"
)

// DNS can be stale, or down. So a client also asks the cluster for the IP of a silent process; see suggest.go in package resolve.

// contactLife is how long a Contact is worth asking. In an outage there is soon none, so a crowd of clients adds no load.
const contactLife = 2 * askAgainAfter

// Contact is the last process to have answered the client with more than a refusal.
type Contact struct {
	Address          ids.Address
	Member, Streamed bool
	Heard            clock.Instant
}

// doubt looks for another IP of a process that seems not to be at the one in use.
func (c *Conn) doubt(process ids.Address) {
	c.names.Doubt(string(process))
	c.AskForIP(process)
}

// AskForIP asks the Contact where it reaches a process. If that is a member, it asks about them all, since checks need two.
func (c *Conn) AskForIP(process ids.Address) {
	processes := *c.store.Load()
	if !slices.Contains(processes, process) {
		processes = []ids.Address{process}
	}
	for _, about := range processes {
		if !c.names.TryConsult(string(about)) {
			continue
		}
		request := wire.Request{ID: c.resolveID, Cluster: identity.Name(about), Count: 1, Mode: wire.Resolve}
		switch to := c.handler.Contact(); {
		case !to.Heard.Within(contactLife, clock.Now()):
		case to.Streamed:
			c.streams.Send(to.Address, RoleOf(to.Member), request)
		default:
			size := min(wire.DatagramBytes(1, wire.FullRoom), c.DatagramBytes())
			c.write(to.Address, client.Send{ToStore: to.Member, Requests: []wire.Request{request}, Bytes: size})
		}
	}
}

// Inquire sends a request of the shell's own on a stream, unless that would take one dial too many.
func (c *Conn) Inquire(to ids.Address, member bool, request wire.Request) {
	if c.streams.Has(to, RoleOf(member)) || c.mayDial() {
		c.inquired.Store(int64(clock.Now()))
		c.streams.Send(to, RoleOf(member), request)
	}
}

// tunnelIfInquired lets streams get past blocked TCP while the shell has questions, whose answers fit in no datagram. Otherwise a
// stream is only the way past blocked UDP, and a tunnel would be of no use.
func (c *Conn) tunnelIfInquired(fallback *tunnel.Fallback) dial.Connect {
	return func(ctx context.Context, tcp net.Dialer, address string) (net.Conn, error) {
		if clock.Instant(c.inquired.Load()).Within(contactLife, clock.Now()) {
			return fallback.Connect(ctx, tcp, address)
		}
		return tcp.DialContext(ctx, "tcp", address)
	}
}

// ReceiveIP takes in a reply, and reports whether it was to AskForIP.
func (c *Conn) ReceiveIP(reply *wire.Reply) bool {
	if reply.ID != c.resolveID {
		return false
	}
	if address, err := netip.ParseAddrPort(string(reply.Forwarder)); err == nil && len(reply.Route.Members) == 1 {
		c.names.Suggest(string(reply.Route.Members[0]), address)
	}
	return true
}
