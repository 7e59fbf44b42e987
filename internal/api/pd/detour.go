package pd

import (
	"context"
	"hash/maphash"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A PD client calls its member's GetClusterInfo before each lookup, and also every 3 s, which is the poll. It turns to
// another member only when a poll has failed. So a member holds each poll before it answers: if the member falls silent,
// the poll that will fail is then usually under way, and the client turns within 5 s and not 7. See also losses.go.
//
// If the client's server is hidden too, no time is left to try other servers. So the member that the client turns to gives
// it a detour: the member names itself as the server, and forwards. The client is sure to reach that process.
const (
	pollInterval = 3 * time.Second
	pollJitter   = 250 * time.Millisecond // How early or late a poll may come.
	pollHold     = 2 * time.Second        // This leaves 1 s of the client's timeout.
	// detourLife is how long after it has turned a client is given the detour. It outlasts a lookup that the silent member
	// holds up. The member also ends a stream that is this old, since a whole zone's clients may have turned to it.
	// A client that has lost only its server has a longer detour (assignment.go), of which it is sure to get this much.
	detourLife = 4 * time.Second
)

// polls is when one client has called this member's GetClusterInfo.
type polls struct {
	mu                 sync.Mutex
	lastCall, lastPoll time.Time
	turned             time.Time          // The first call after a time in which the client did not poll this member.
	release            context.CancelFunc // Ends the hold of the last poll.
}

// note records a call. If the call seems to be a poll, note returns a channel that is closed when the hold is over.
func (p *polls) note(ctx context.Context, now time.Time, starting bool) (hold <-chan struct{}, detour bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due := func(since time.Time) bool { return (now.Sub(since) - pollInterval).Abs() < pollJitter }
	switch {
	case due(p.lastPoll) || due(p.lastCall):
		ctx, p.release = context.WithTimeout(ctx, pollHold)
		hold, p.lastPoll = ctx.Done(), now
	case now.Sub(p.lastPoll) < 2*pollJitter: // This may be the real poll, and the call that is held a lookup.
		p.release()
	case now.Sub(p.lastCall) > pollInterval+pollHold && !starting:
		p.turned = now
	}
	p.lastCall = now
	return hold, now.Sub(p.turned) < detourLife
}

// detourAddress is a member's address with a zero before the port. The client makes its lookups and streams on another
// connection than its polls, and only the address that it was told to dial links the two.
func detourAddress(member ids.Address) ids.Address {
	host, port, _ := net.SplitHostPort(string(member))
	return ids.Address(net.JoinHostPort(host, "0"+port))
}

// onDetour reports whether a call was sent to this member's detourAddress.
func (c Config) onDetour(ctx context.Context) bool {
	_, port, _ := net.SplitHostPort(strings.Join(metadata.ValueFromIncomingContext(ctx, ":authority"), ""))
	return c.Forward != nil && strings.HasPrefix(port, "0")
}

// departures is when clients' streams to the detourAddress last ended. Such a client makes its next lookup on another
// connection, so it is known only by its IP and its tenant. One that shares a slot with it may have to try servers in turn.
type departures [1 << 12]atomic.Int64

var departureSeed = maphash.MakeSeed()

func (d *departures) slot(ctx context.Context, tenant ids.TenantID) *atomic.Int64 {
	var ip string
	if from, ok := peer.FromContext(ctx); ok {
		ip, _, _ = net.SplitHostPort(from.Addr.String())
	}
	return &d[(maphash.String(departureSeed, ip)+uint64(tenant))%uint64(len(d))]
}

func (d *departures) note(ctx context.Context, tenant ids.TenantID) {
	d.slot(ctx, tenant).Store(int64(clock.Now()))
}

// recent allows for a lookup that is held like a poll.
func (d *departures) recent(ctx context.Context, tenant ids.TenantID) bool {
	return clock.Instant(d.slot(ctx, tenant).Load()).Within(pollInterval, clock.Now())
}
