package raw

import (
	"cmp"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// ownerLife is the least time for which a request's owner is remembered. No core waits as long for a reply.
const ownerLife = 5 * time.Second

// requestOwners remembers whose core sent each request, because clients share their sockets.
type requestOwners struct {
	recent, older map[wire.RequestID]*oracle
	since         time.Duration // When recent was begun.
}

func (r *requestOwners) add(now time.Duration, requests []wire.Request, owner *oracle) {
	if r.recent == nil || now-r.since >= ownerLife {
		*r = requestOwners{recent: map[wire.RequestID]*oracle{}, older: r.recent, since: now}
	}
	for i := range requests {
		r.recent[requests[i].ID] = owner
	}
}

func (r *requestOwners) find(id wire.RequestID) *oracle { return cmp.Or(r.recent[id], r.older[id]) }
