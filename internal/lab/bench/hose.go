package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/echo"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/convert"
	"github.com/ledgerline/tso/internal/net/udp"
)

const (
	// A request's ID is when it was sent, and then its place among the hose's requests.
	placeBits = 20
	// nap keeps a reader from being woken for every reply: on loopback the server would pay for that.
	nap = 500 * time.Microsecond
	// stragglers is how long replies are awaited after the last request.
	stragglers = 100 * time.Millisecond
)

// hose sends a server bare datagrams, in batches, with no retries and no regard for
// refusals. Whole clients cost too much to saturate a server with, and are too polite.
type hose struct {
	server   netip.AddrPort
	requests []wire.Request // Drawn from evenly.
	echo     bool           // The server is one.
	wallet   *ticket.Cache  // Nil without TLS.
}

// newHose aims at a server's tenants, with the routes that a warm client would have.
func newHose(server string, groups map[uint64]uint64, wallet *ticket.Cache) (*hose, error) {
	h := &hose{server: netip.MustParseAddrPort(server), wallet: wallet}
	for tenant, group := range groups {
		h.requests = append(h.requests, wire.Request{Tenant: ids.TenantID(tenant), Group: ids.GroupID(group), Count: 1, Leased: true})
	}
	h.requests = h.requests[:min(len(h.requests), 1<<placeBits)]
	seen, err := h.viewOf(server, h.requests[0].Tenant)
	for i := range h.requests {
		h.requests[i].Seen = seen
	}
	return h, err
}

func (h *hose) viewOf(server string, tenant ids.TenantID) (seen ids.Position, err error) {
	conn, err := net.Dial("udp", server)
	if err != nil {
		return seen, err
	}
	defer conn.Close()
	packet := h.seal(nil, (&wire.Request{Tenant: tenant, Count: 1}).Datagram(nil, wire.FullPadding))
	_, _ = conn.Write(packet) // Read fails too.
	_ = conn.SetReadDeadline(time.Now().Add(setupTimeout))
	n, err := conn.Read(packet)
	if err != nil {
		return seen, fmt.Errorf("asking %s for a route: %w", server, err)
	}
	var reply wire.Reply
	_, err = reply.Parse(h.open(packet[:n]))
	return reply.Route.Seen, err
}

// spray is what came of running a hose.
type spray struct {
	began, ended time.Duration
	sent         int
	answers      []history.Call
}

func (s *spray) perSecond(count int) float64 { return float64(count) / (s.ended - s.began).Seconds() }

// served is the rate of answers. Those that came after the end, from a queue, do not count.
func (s *spray) served() float64 {
	count := 0
	for i := range s.answers {
		if s.answers[i].Received <= s.ended {
			count++
		}
	}
	return s.perSecond(count)
}

// run offers a rate for a time, or as much of it as this machine can send.
func (h *hose) run(ctx context.Context, rate float64, lasts time.Duration) (*spray, error) {
	nozzles := make([]*nozzle, max(runtime.GOMAXPROCS(0)*2/3, 1))
	rate /= float64(len(nozzles))
	for i := range nozzles {
		n, err := newNozzle(h, int(rate*lasts.Seconds()))
		if err != nil {
			return nil, err
		}
		defer n.close()
		nozzles[i] = n
	}
	s := &spray{began: Now()}
	s.ended = s.began + lasts
	var running sync.WaitGroup
	for _, n := range nozzles {
		running.Go(func() { n.send(ctx, s.began, s.ended, rate) })
		running.Go(func() { n.read(s.began) })
	}
	running.Wait()
	var answers [][]history.Call
	for _, n := range nozzles {
		s.sent, answers = s.sent+n.sent, append(answers, n.answers)
	}
	s.answers = slices.Concat(answers...)
	return s, context.Cause(ctx)
}

// nozzle is one of a hose's sockets.
type nozzle struct {
	*hose
	socket  *udp.Socket
	timer   *timer
	sent    int
	answers []history.Call
}

func newNozzle(h *hose, expected int) (n *nozzle, err error) {
	n = &nozzle{hose: h, answers: make([]history.Call, 0, expected)}
	if n.timer, err = newTimer(); err != nil {
		return nil, err
	}
	if n.socket, err = udp.Open(); err != nil {
		n.timer.close()
		return nil, err
	}
	return n, nil
}

func (n *nozzle) close() {
	n.timer.close()
	n.socket.Close()
}

func (n *nozzle) send(ctx context.Context, began, ends time.Duration, rate float64) {
	defer n.socket.Close()
	batch := new(udp.Batch)
	for now := Now(); now < ends && ctx.Err() == nil; now = Now() {
		for due := int((now - began).Seconds() * rate); n.sent < due && !batch.Full(); n.sent++ {
			place := rand.IntN(len(n.requests))
			batch.Add(n.encode(batch.Room(), uint64(now-began)<<placeBits|uint64(place), place), n.server)
		}
		behind := batch.Full()
		if n.socket.Write(batch); !behind {
			n.timer.sleep(minSleep)
		}
	}
	time.Sleep(stragglers)
}

func (n *nozzle) read(began time.Duration) {
	for batch := new(udp.Batch); n.socket.Read(batch) == nil; {
		now := Now()
		for _, p := range batch.Packets {
			if id, value, ok := n.decode(p.Data); ok {
				sent, tenant := began+time.Duration(id>>placeBits), n.requests[id%(1<<placeBits)].Tenant
				n.answers = append(n.answers, history.Call{Tenant: uint64(tenant), First: value, Count: 1, Due: sent, Sent: sent, Received: now})
			}
		}
		if !batch.Full() {
			time.Sleep(nap)
		}
	}
}

func (h *hose) encode(buffer []byte, id uint64, place int) []byte {
	if h.echo {
		return echo.Request(buffer, id)
	}
	request := h.requests[place]
	request.ID = wire.RequestID(id)
	plain := request.Datagram(buffer, wire.UsualPadding)
	return h.seal(plain[len(plain):], plain)
}

func (h *hose) decode(packet []byte) (id, value uint64, ok bool) {
	if h.echo {
		return echo.ParseReply(packet)
	}
	var reply wire.Reply
	_, err := reply.Parse(h.open(packet))
	return uint64(reply.ID), uint64(reply.First), err == nil && reply.Verdict == wire.Issued
}

// fillWallet returns a wallet with one ticket, which outlasts any run. Without credentials it returns nil.
func fillWallet(ctx context.Context, store []string, credentials *trust.Credentials) (*ticket.Cache, error) {
	if credentials == nil {
		return nil, nil
	}
	wallet := ticket.NewCache(credentials, convert.Strings[ids.Address](store))
	wallet.Ready() // Which makes it want one.
	ctx, filled := context.WithTimeout(ctx, setupTimeout)
	wallet.Keep(ctx, filled)
	return wallet, wallet.Trouble()
}

func (h *hose) seal(buffer, datagram []byte) []byte {
	if h.wallet == nil {
		return datagram
	}
	return h.wallet.Seal(buffer, datagram, false)
}

func (h *hose) open(packet []byte) []byte {
	if h.wallet != nil {
		packet, _, _ = h.wallet.Open(packet) // What it refuses does not parse.
	}
	return packet
}
