package raw

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/eventloop"
)

// forwarderLife is how long a shortcut to a forwarder lasts. A core keeps its forwarder for five times that, or more.
const forwarderLife = time.Second

// shortcut is a core's latest request for a tenant. If it brought values, the tenant's later calls each send a copy
// with a new ID, and the core does not hear of them. A timeout, or a reply with anything but values, ends the shortcut.
// So the rules for finding a server are all the library's.
type shortcut struct {
	until   time.Duration // Zero until the request has been answered.
	began   time.Duration // When the request was sent.
	line    *line
	timeout time.Duration
	bytes   int
	request wire.Request
}

func (s *shortcut) usable(now time.Duration) bool {
	return now < s.until && !s.line.to.silent && s.began >= s.line.abandoned
}

// proposeShortcut remembers a request that the core sends to a tenant's first choice.
func (o *oracle) proposeShortcut(now time.Duration, to *peer, send *client.Send) {
	for _, request := range send.Requests {
		if o.wholeCore || send.ToStore || request.Mode != wire.Direct && request.Mode != wire.Forward {
			continue
		}
		// The core seldom asks a forwarder for an acknowledgement.
		request.Count, request.Unheard, request.Acknowledge = 1, false, request.Mode == wire.Direct
		size := wire.UsualDatagramBytes
		if len(send.Requests) == 1 {
			size = send.Bytes
		}
		o.Tenant(request.Tenant).shortcut = shortcut{began: now, line: o.findOrAddLine(to), bytes: size, request: request}
	}
}

// confirmShortcut opens the shortcut whose request has just given values to the core's calls.
func (o *oracle) confirmShortcut(now time.Duration, from ids.Address, reply *wire.Reply) {
	if len(o.core.Done) == 0 || hasNews(reply) {
		return
	}
	s := &o.core.Done[0].Owner.(*Call).Tenant.shortcut
	route := &reply.Route
	switch {
	case s.line == nil || s.line.to != o.thread.peers[string(from)]:
		return
	case len(route.Members) == 0:
	case route.Members[0] == from:
		s.request.Group, s.request.Seen = route.Group, route.Seen
	default:
		return
	}
	if s.line.abandoned > s.line.sent { // The server is back, so the same list would be news again.
		o.ousted = ""
	}
	s.until, s.timeout = eventloop.Never, o.core.Timeout(from)
	if s.request.Mode == wire.Forward { // The reply takes two hops.
		s.until, s.timeout = now+forwarderLife, 2*s.timeout
	}
}

// hasNews reports whether a reply, apart from its route, may change what the core would send next.
func hasNews(reply *wire.Reply) bool {
	return reply.Forwarder != "" || reply.Milestone != ids.Milestone{} || reply.RoomNeeded > 0 || reply.MilestoneLeftOut
}

// receiveByShortcut handles the reply to a shortcut's request.
func (o *oracle) receiveByShortcut(now time.Duration, call *Call, reply *wire.Reply) {
	call.line.noteReply(now, call, reply)
	routed := len(reply.Route.Members) > 0
	if routed {
		o.core.Learn(clock.Instant(now), &client.Call{Tenant: call.Tenant.id}, reply.Route)
		o.flush(now)
	}
	if routed || hasNews(reply) || reply.Membership != o.membership {
		call.Tenant.shortcut = shortcut{}
	}
	switch {
	case reply.Verdict == wire.Issued && !reply.MilestoneLeftOut:
		o.thread.answer(now, call, uint64(reply.First))
	case reply.Verdict != wire.Parked && call.list != &o.thread.inCores:
		o.leaveToCore(now, call)
	}
}
