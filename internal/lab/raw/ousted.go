package raw

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// followOusted acts on a datagram's list of ousted servers, if that differs from the last that this client had. The core is told,
// and gets all the calls that wait for those servers. As in the library, each client must hear the news for itself.
func (o *oracle) followOusted(now time.Duration, list wire.Ousted, shortcutTo *peer) {
	if list == "" || list == o.ousted {
		return
	}
	o.ousted = list
	if shortcutTo != nil { // Otherwise the core has had the reply.
		o.core.HearOusted(clock.Instant(now), shortcutTo.name, list)
		o.flush(now)
	}
	for tag := range list.Tags() {
		for _, l := range o.lines {
			if l != nil && l.to.tag == tag {
				l.abandon(now)
			}
		}
	}
}

// abandon ends all the shortcuts by a line, and leaves their calls to the core.
func (l *line) abandon(now time.Duration) {
	l.abandoned, l.Settled = now, l.Launched
	var calls []*Call
	for _, from := range []*list{&l.to.awaited, &l.waiting} {
		for call := from.first; call != nil; call = call.next {
			if call.protocol == l.owner {
				calls = append(calls, call)
			}
		}
	}
	for _, call := range calls {
		l.owner.leaveToCore(now, call)
	}
}
