package pd

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A PD client whose member falls silent looks up no server for 6 or 9 s, which are its own timeouts. If its server is
// hidden too, no time is left to try other servers. So the member that the client turns to gives it a detour: the
// member names itself as the server, and forwards. The client is sure to reach that process.
//
// The client checks every member's health once a second, but only after its own member has answered or timed out. So a
// late check tells the other members that the client has lost its member.
const (
	// lateCheck lies between the usual gap of 1 s between checks, and the client's timeout of 3 s.
	lateCheck = 2 * time.Second
	// detourLife is how long after a late check a client is given the detour. It outlasts a lookup that the silent member
	// holds up. The member also ends a stream that is this old, since the store must not carry a fleet's requests for long.
	detourLife = 4 * time.Second
)

// healthChecks is when one client has checked this member's health.
type healthChecks struct {
	mu         sync.Mutex
	last, late time.Time
}

// NoteHealthCheck records a health check that came on the connection.
func (c *Connection) NoteHealthCheck(now time.Time) {
	h := &c.checks
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.last.IsZero() && now.Sub(h.last) > lateCheck {
		h.late = now
	}
	h.last = now
}

func (h *healthChecks) needDetour(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Sub(h.late) < detourLife
}

// detourAddress is a member's address with a zero before the port. The client makes its lookups and streams on another
// connection than its health checks, and only the address that it was told to dial links the two.
func detourAddress(member ids.Address) ids.Address {
	host, port, _ := net.SplitHostPort(string(member))
	return ids.Address(net.JoinHostPort(host, "0"+port))
}

// onDetour reports whether a call was sent to this member's detourAddress.
func (c Config) onDetour(ctx context.Context) bool {
	_, port, _ := net.SplitHostPort(strings.Join(metadata.ValueFromIncomingContext(ctx, ":authority"), ""))
	return c.Forward != nil && strings.HasPrefix(port, "0")
}
