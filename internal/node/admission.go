package node

import (
	"hash/maphash"
	"runtime"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/core/shed"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// slotsPerCPU is how many connections, for each CPU, may be in admit at once. Fewer would leave CPUs idle, and
	// more would lengthen a lease renewal's wait.
	slotsPerCPU = 2
	// overloadWait is the wait for a slot that counts as overload. Clients expect an answer within about this time.
	overloadWait = time.Second
	// lanes is large enough that a party seldom shares its lane with a given other.
	lanes = 1024
)

// admission is the admission control for clients' connections, of every protocol. It keeps a crowd of clients from
// delaying lease renewals.
//
// A renewal waits in two queues: the Go scheduler's run queue, and the queue for the core's lock. Neither has
// priorities, so both must be kept short. After each read, a client's connection therefore takes one of a few slots,
// waits its own way through both queues, and only then gives up the slot and uses what it read. The longer the
// queues are, the more slowly the slots turn over, and the less new work is admitted. Excess connections wait for a
// slot, where they delay no renewal, and TCP's flow control holds back their clients.
//
// To keep a party with thousands of connections from taking thousands of turns, each party is hashed to a lane (stochastic
// fair queueing). A lane lets only as many connections ask for a slot as there are slots. share.Slots would be exact,
// but it searches all its waiters, which is too slow for every read.
type admission struct {
	slots    chan struct{}        // A semaphore. A channel serves its waiters in order of arrival.
	lanes    [lanes]chan struct{} // Semaphores too.
	seed     maphash.Seed
	clientMu sync.Mutex   // Taken before the core's lock, so that a renewal finds one client ahead of it at most.
	shedder  shed.Shedder // Guarded by the core's lock.
}

func (a *admission) init(slots int) {
	a.slots, a.seed = make(chan struct{}, slots), maphash.MakeSeed()
	for i := range a.lanes {
		a.lanes[i] = make(chan struct{}, slots)
	}
}

func (a *admission) laneOf(party share.Party) chan struct{} {
	return a.lanes[maphash.String(a.seed, string(party))%lanes]
}

// admit blocks a client's connection until it may use the bytes that it has just read.
func (s *Shell) admit(party share.Party) {
	arrived, lane := clock.Now(), s.admission.laneOf(party)
	lane <- struct{}{}
	s.admission.slots <- struct{}{}
	s.doForClient(func(now clock.Instant) { s.admission.shedder.NoteRead(now, !arrived.Within(overloadWait, now)) })
	runtime.Gosched()
	<-s.admission.slots
	<-lane
}

func (s *Shell) doForClient(event func(now clock.Instant)) {
	s.admission.clientMu.Lock()
	defer s.admission.clientMu.Unlock()
	s.Do(event)
}

// Ask implements api.Oracle. Under overload, a request that would be dropped if it were a datagram is refused
// instead, because every request on a connection must have a reply.
func (s *Shell) Ask(request wire.Request, reply func(wire.Reply)) {
	if request.Mode == wire.Resolve {
		reply(s.Endpoint.Resolve(&request))
		return
	}
	s.doForClient(func(now clock.Instant) {
		if s.admission.shedder.Admit(request.Tenant) {
			s.Core.Ask(now, request, reply)
			return
		}
		s.counts.shed++
		s.Outbox.Answer(reply, wire.Reply{ID: request.ID, Verdict: wire.Refused, Reason: wire.Overloaded})
	})
}
