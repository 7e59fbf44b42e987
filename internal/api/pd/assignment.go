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
	left       []ids.Address // The servers that the client has been moved off.
	runBegan   time.Time
	lastLookup time.Time
}

// lookUp records a lookup, and returns the server that the client should use: the first of servers that it has not been
// moved off. A client that is being served stays away from those until another server comes first. A client in a run
// tries every server before it tries one twice, however the list changes, since a lossy server comes and goes.
func (a *Assignment) lookUp(now time.Time, servers []ids.Address) ids.Address {
	a.mu.Lock()
	defer a.mu.Unlock()
	inRun := now.Sub(a.lastLookup) <= runGap
	if inRun && now.Sub(a.runBegan) >= runLength {
		a.left = append(a.left, a.server)
	}
	next := slices.IndexFunc(servers, func(server ids.Address) bool { return !slices.Contains(a.left, server) })
	if next < 0 || !inRun && servers[0] != a.preferred {
		a.left, next = nil, 0
	}
	if !inRun || servers[next] != a.server {
		a.runBegan = now
	}
	a.preferred, a.server, a.lastLookup = servers[0], servers[next], now
	return a.server
}
