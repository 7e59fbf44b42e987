package raw

import (
	"context"
	"net/netip"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/client/path"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/eventloop"
)

// sealerLife is how long a client that has no trouble goes without looking for a newer ticket.
const sealerLife = 10 * time.Second

// Config describes a client of the oracle.
type Config struct {
	Store       []string
	Credentials *trust.Credentials // Nil without TLS.
	Zone        string
	Source      netip.Addr // Optional. Where the client sends from.
	// WholeCore sends every call through the library's core, at about twice the CPU. Shortcuts give a core no round trips, so a
	// client that seldom calls would otherwise keep the timeouts that it learned while all the others were connecting.
	WholeCore bool
}

// oracle is the oracle's protocol: a shell around the library's core. Unlike the library, it has no streams, and
// does not check that those who answer have not been revoked.
type oracle struct {
	Client
	sealer      ticket.Sealer
	sealerUntil time.Duration
	tickets     *tickets    // Nil without TLS.
	membership  uint8       // As in the last reply that the core was given.
	ousted      wire.Ousted // As in the last reply that had a list.

	network       path.Network // Of the lines.
	lines         []*line      // By the peers' numbers.
	datagramBytes int

	wholeCore bool
	core      *client.Core
	tickAt    time.Duration // The earliest time for which it is in Thread.ticks.
}

// Dial returns a client of the oracle. Under TLS it waits for the client's first ticket.
func Dial(ctx context.Context, config Config) (*Client, error) {
	source, err := sourceFor(config.Source, config.Store[0])
	if err != nil {
		return nil, err
	}
	core := client.Config{Zone: config.Zone, Rand: newRand(), Handshakes: config.Credentials != nil}
	for _, address := range config.Store {
		core.Store = append(core.Store, ids.Address(address))
	}
	o := &oracle{core: client.New(core), wholeCore: config.WholeCore, tickAt: eventloop.Never, datagramBytes: wire.MaxDatagramBytes}
	o.Client = newClient(o, source)
	if config.Credentials != nil {
		o.tickets, err = keepTickets(ctx, config, core.Store)
		if err != nil {
			return nil, err
		}
		o.datagramBytes -= o.tickets.Overhead()
		o.core.SetDatagramBytes(o.datagramBytes)
	}
	return &o.Client, nil
}

func (o *oracle) close() {
	if o.tickets != nil {
		o.tickets.stop()
	}
}

func (o *oracle) begin(now time.Duration, call *Call) {
	s := &call.Tenant.shortcut
	if !s.usable(now) {
		o.beginInCore(now, call)
		return
	}
	s.line.add(now, call)
}

func (o *oracle) retry(now time.Duration, call *Call) {
	call.line.noteLoss(now, call)
	if call.parked {
		o.leaveToCore(now, call)
		return
	}
	call.Tenant.shortcut = shortcut{}
	o.core.BeginTimedOut(clock.Instant(now), o.handOver(now, call), call.to.name, clock.Instant(call.asked))
	o.flush(now)
}

// leaveToCore ends a call's shortcut. The request that is on its way may still answer the call.
func (o *oracle) leaveToCore(now time.Duration, call *Call) {
	call.Tenant.shortcut = shortcut{}
	o.beginInCore(now, call)
}

func (o *oracle) beginInCore(now time.Duration, call *Call) {
	o.core.Begin(clock.Instant(now), o.handOver(now, call))
	o.flush(now)
}

// handOver returns a call as the core takes it. It first tells the core of the answers that shortcuts have brought.
func (o *oracle) handOver(now time.Duration, call *Call) *client.Call {
	for _, l := range o.lines {
		if l != nil && l.served > 0 {
			o.core.HearServed(clock.Instant(now), l.to.name, l.served, clock.Instant(l.lastServed))
			l.served = 0
		}
	}
	o.thread.inCores.take(call)
	call.inCore = client.Call{Tenant: call.Tenant.id, Count: 1, Owner: call}
	return &call.inCore
}

func (o *oracle) cancel(call *Call) {
	if call.list == &o.thread.inCores {
		o.core.Cancel(&call.inCore)
	} else if call.line != nil {
		call.line.settle(call.Received, call)
	}
}

// encode returns a datagram in the thread's memory, or nil while there is no ticket.
func (o *oracle) encode(now time.Duration, toStore bool, size int, requests ...wire.Request) (packet []byte) {
	t := o.thread
	plain := wire.EncodeRequests(t.plain[:], size, requests...)
	switch {
	case o.tickets == nil:
		return plain
	case toStore:
		packet = o.tickets.Seal(t.packet[:], plain, true)
	case now < o.sealerUntil:
		return o.sealer.Seal(t.packet[:], plain)
	default:
		o.sealer, o.sealerUntil = o.tickets.Sealer(), now+sealerLife
		packet = o.sealer.Seal(t.packet[:], plain)
	}
	t.bySerial[ticket.Serial(packet)] = o
	return packet
}

// decode returns the plain datagram in a packet, or nil if the packet is forged.
func (o *oracle) decode(packet []byte) (plain []byte) {
	if o.tickets == nil {
		return packet
	}
	switch holder := o.thread.bySerial[ticket.Serial(packet)]; {
	case holder == nil:
	case holder.sealer.CanOpen(packet):
		plain, _ = holder.sealer.Open(packet)
	default:
		plain, _, _ = holder.tickets.Open(packet)
		holder.sealerUntil = 0
	}
	return plain
}

func (o *oracle) receive(now time.Duration, packet []byte) {
	t := o.thread
	var err error
	t.replies, err = wire.ParseReplies(t.replies[:0], o.decode(packet))
	if err != nil {
		return
	}
	for i := range t.replies {
		reply := &t.replies[i]
		if call := t.asked[uint64(reply.ID)]; call != nil && call.line != nil {
			owner, from := call.line.owner, call.line.to
			owner.receiveByShortcut(now, call, reply)
			owner.followOusted(now, reply.Ousted, from)
		} else if owner := t.byRequest.find(reply.ID); owner != nil {
			owner.receiveInCore(now, reply)
			owner.followOusted(now, reply.Ousted, nil)
		}
	}
}

func (o *oracle) receiveInCore(now time.Duration, reply *wire.Reply) {
	from := o.core.Asked(reply.ID)
	if from == "" {
		return
	}
	o.core.Receive(clock.Instant(now), reply, false)
	o.membership = reply.Membership
	if reply.Verdict == wire.Issued {
		o.thread.findOrAddPeer(string(from)).silent = false
		o.confirmShortcut(now, from, reply)
	}
	o.flush(now)
}

func (o *oracle) tick(now, due time.Duration) {
	if due != o.tickAt { // An earlier tick has taken its place.
		return
	}
	o.tickAt = eventloop.Never
	o.core.Tick(clock.Instant(now))
	o.flush(now)
}

// flush carries out what the core has decided.
func (o *oracle) flush(now time.Duration) {
	t, core := o.thread, o.core
	for _, done := range core.Done {
		switch {
		case done.Err != nil:
			t.end(now, done.Owner.(*Call), 0, done.Err)
		case core.Accepts(done.Origin):
			core.NoteServed(done.Origin)
			t.end(now, done.Owner.(*Call), uint64(done.First), nil)
		default:
			core.Begin(clock.Instant(now), done)
		}
	}
	core.Done = core.Done[:0]
	core.Flush(clock.Instant(now))
	for i := range core.Sends {
		o.send(now, &core.Sends[i])
	}
	core.Sends = core.Sends[:0]
	if due := time.Duration(core.Deadline()); due < o.tickAt {
		o.tickAt = due
		t.ticks.Add(due, o)
	}
}

func (o *oracle) send(now time.Duration, send *client.Send) {
	if o.tickets != nil {
		o.sealerUntil = 0
		o.tickets.follow(o.core.Store())
		if send.Ignored && send.ToStore { // The members may have restarted, and lost the ticket's secret.
			o.tickets.Doubt()
		}
	}
	if send.Datagram {
		to := o.thread.findOrAddPeer(string(send.To))
		o.thread.byRequest.add(now, send.Requests, o)
		o.proposeShortcut(now, to, send)
		o.thread.post(datagram{from: o.host, to: to, data: o.encode(now, send.ToStore, send.Bytes, send.Requests...), requests: len(send.Requests)})
	}
}
