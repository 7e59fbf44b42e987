package node

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/shed"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// passingPerCore may be in the turnstile at once. Fewer leave cores idle, and more lengthen a renewal's wait.
	passingPerCore = 2
	// longLine is the wait that counts as overload: clients expect an answer within about that.
	longLine = time.Second
)

// turnstile keeps clients' connections, of whatever protocol, from crowding out renewals.
//
// A renewal waits in two queues, the scheduler's and the one for the core's lock, and Go has no
// priorities in either. So they are kept short. Whatever a connection reads goes no further until it
// has been through both, and few go at a time. The longer they are, the less is let in to lengthen
// them: the crowd waits here, where it is in nobody's way, and TCP holds back the rest.
type turnstile struct {
	line    chan struct{} // Holds a token for each who is passing. A channel is first come, first served.
	asking  sync.Mutex    // Taken before the core's lock, so that a renewal finds one client ahead of it at most.
	shedder shed.Shedder  // Guarded by the core's lock.
}

// admit returns when it is the turn of a client's connection.
func (s *shell) admit() {
	arrived := clock.Now()
	s.turnstile.line <- struct{}{}
	s.doForClient(func(now clock.Instant) { s.turnstile.shedder.Read(now, !arrived.Within(longLine, now)) })
	runtime.Gosched()
	<-s.turnstile.line
}

func (s *shell) doForClient(event func(now clock.Instant)) {
	s.turnstile.asking.Lock()
	defer s.turnstile.asking.Unlock()
	s.do(event)
}

// Ask implements api.Oracle. What a socket would drop is refused: on a connection, every request has a reply.
func (s *shell) Ask(request wire.Request, reply func(wire.Reply)) {
	s.doForClient(func(now clock.Instant) {
		if s.turnstile.shedder.Judge(request.Tenant) == shed.Serve {
			s.core.Ask(now, request, reply)
			return
		}
		s.counts.shed++
		s.outbox.Answer(reply, wire.Reply{ID: request.ID, Verdict: wire.Refused, Reason: wire.Overloaded})
	})
}

// deliverBacklog gives way as it goes, since each answer may wake a goroutine.
func deliverBacklog(answers []msg.Answer) {
	for some := range slices.Chunk(answers, maxInlineAnswers) {
		deliverAll(some)
		runtime.Gosched()
	}
}
