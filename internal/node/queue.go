package node

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/server"
)

// queueMeter is a core that wants to know how long clients' datagrams wait in the socket.
type queueMeter interface{ NoteSojourn(wait time.Duration) }

var _ queueMeter = (*server.Server)(nil)

// queue is what a reader knows of the datagrams that wait in its socket. It asks the kernel only while they fill a batch.
type queue struct {
	sojourn      time.Duration // Of this turn's first full batch. Zero if it has had none.
	emptiedAfter clock.Instant // The socket has been empty since then.
	overflows    uint32        // The socket's count when last read.
}

// reportSojourn tells the core how long this turn's datagrams had waited. A step of the wall clock can falsify the kernel's
// figure, but no datagram has waited since before the socket was last empty.
func (r *reader) reportSojourn(now clock.Instant) {
	if r.queue.sojourn == 0 {
		return
	}
	if meter, ok := r.shell.Core.(queueMeter); ok {
		meter.NoteSojourn(min(r.queue.sojourn, now.Sub(r.queue.emptiedAfter)))
	}
}

// noteTurn tells the shedder how a turn has left the queue. The turn before it ran at previous.
func (r *reader) noteTurn(previous clock.Instant, backlog bool) {
	r.queue.sojourn = 0
	if !backlog {
		r.queue.emptiedAfter = previous
	} else if count := r.replier.socket.Overflows(); count != r.queue.overflows {
		r.queue.overflows = count
		r.shedder.NoteOverflow()
	}
	r.shedder.NoteRead(r.now, backlog)
}
