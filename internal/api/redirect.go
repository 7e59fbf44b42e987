package api

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Any server can answer for any tenant, but a store member cannot know which servers a client can reach. So when a
// member does not forward (forward.go), it varies the server that it names. journal/decisions/any-server.md has the options.

// restLength is how long each server of a group is left out of the redirects, in turn. A client whose timeout is no
// longer than this cannot skip over the rest of a server that is hidden from it. In a group of three, such a client
// waits at most two other servers' rests and one timeout, which is 9 s.
const restLength = 3 * time.Second

// rotation chooses the server for each redirect.
type rotation struct {
	redirects atomic.Uint64
}

// next returns the servers in a new order, with the one to redirect to first. The wall clock decides which server
// rests, so that all members agree. The other servers take turns.
func (r *rotation) next(now time.Time, servers []ids.Address) []ids.Address {
	n := uint64(len(servers))
	if n < 2 {
		return servers
	}
	resting := uint64(now.UnixNano()/int64(restLength)) % n
	first := (resting + 1 + r.redirects.Add(1)%(n-1)) % n
	return slices.Concat(servers[first:], servers[:first])
}

// liveServers returns those of a group's servers whose renewals the member hears, or all of them if it hears none.
// When a primary falls silent, clients are therefore already waiting at a standby when the primary's lease expires.
func liveServers(member Member, servers []ids.Address) []ids.Address {
	live := slices.DeleteFunc(slices.Clone(servers), func(server ids.Address) bool { return !member.Hears(server) })
	if len(live) == 0 {
		return servers
	}
	return live
}
