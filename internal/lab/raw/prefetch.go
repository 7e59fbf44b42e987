package raw

import (
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/prefetch"
)

// Thousands of clients do not fit in a processor's cache, so each pointer that a call follows is a miss. Each loop here
// follows one pointer for a whole batch, so that its misses overlap.

// maxPrefetch is the most calls or replies whose memory is fetched at once. More would push each other out of the cache.
const maxPrefetch = 32

func prefetchCalls(calls []*Call) {
	for _, call := range calls {
		prefetch.Of(call.Tenant)
	}
	for _, call := range calls {
		prefetch.Of(call.Tenant.client)
		prefetch.Of(call.Tenant.line)
	}
	for _, call := range calls {
		if l := call.Tenant.line; l != nil {
			prefetch.Of(l.owner)
		}
	}
	for _, call := range calls {
		if l := call.Tenant.line; l != nil {
			l.owner.sealer.PrefetchKey()
		}
	}
}

func (t *Thread) prefetchReplies(packets [][]byte) {
	holders := make([]*oracle, 0, maxPrefetch)
	for _, packet := range packets {
		if holder := t.bySerial[ticket.Serial(packet)]; holder != nil {
			prefetch.Of(holder)
			holders = append(holders, holder)
		}
	}
	for _, holder := range holders {
		holder.sealer.PrefetchKey()
	}
}
