package pd

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// The PD client sends all its requests to the one server that it was told is the primary, and never reports that it
// cannot reach that server. But it looks the server up again before each attempt to reconnect, and otherwise only once
// a minute. So a run of lookups is the sign that the client needs another server. Naming another server at every
// lookup would not do: each change makes the client drop its stream, and look up again at once.
const (
	// runLength is how long a run of lookups must last before the client is given another server. The value is just
	// under the client's 3 s timeout, so that one failed attempt is enough.
	runLength = 2500 * time.Millisecond
	// runGap is the longest pause within a run. It leaves a caller time to retry, and is far below a minute.
	runGap = 10 * time.Second
)

// Assignment is the server that one client has been told to use. Each PD client has its own connection for lookups,
// so the Assignment belongs to the connection. The zero value is ready to use.
type Assignment struct {
	mu         sync.Mutex
	preferred  ids.Address // The first of the servers at the last lookup.
	server     ids.Address
	runBegan   time.Time
	lastLookup time.Time
}

// lookUp records a lookup, and returns the server that the client should use. The first of servers is preferred. A
// client that has been moved off that server stays away until another server comes first.
func (a *Assignment) lookUp(now time.Time, servers []ids.Address) ids.Address {
	a.mu.Lock()
	defer a.mu.Unlock()
	current := slices.Index(servers, a.server)
	switch {
	case current < 0 || servers[0] != a.preferred:
		a.preferred, a.server, a.runBegan = servers[0], servers[0], now
	case now.Sub(a.lastLookup) > runGap:
		a.runBegan = now
	case now.Sub(a.runBegan) >= runLength:
		a.server, a.runBegan = servers[(current+1)%len(servers)], now
	}
	a.lastLookup = now
	return a.server
}
