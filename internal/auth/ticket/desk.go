package ticket

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
)

const (
	// ownHandshakes is how many pings a second a member answers without naming a server. Each client pings every member, so
	// the whole store does about that many handshakes, which take a tenth of a core.
	ownHandshakes = 100
	// maxPings is how many a second it answers at all, since anyone can send them.
	maxPings = 50_000
	// pingBurst is how long both rates may be saved up for.
	pingBurst = time.Second / 2
	// maxOffers is how many offers may wait, and maxOfferWait for how long. Its client has then made the offer again elsewhere.
	maxOffers, maxOfferWait = 1024, time.Second
	// busyOffers is how many offers must be waiting for a member to say that it is busy. Clients that were not told would repeat
	// their offers, and then turn to handshakes, so a queue would multiply the work.
	busyOffers = 16
)

var errUnknownForm = errors.New("not a ping or an offer that this build knows")

// Desk is a store member's side of exchange.go. It is safe for concurrent use.
type Desk struct {
	self        ids.Address
	keyring     *Keyring
	credentials *trust.Credentials
	send        func(datagram []byte, to netip.AddrPort)
	offers      chan received

	mu            sync.Mutex
	servers       []ids.Address
	answered, own rate.Bucket
}

// received is an offer whose sender has shown that it holds the pass.
type received struct {
	from                  netip.AddrPort
	arrived               clock.Instant
	size                  int
	head, pass, publicKey []byte // The head is the answer's.
}

// NewDesk returns a Desk that answers with send. The caller must run Work.
func NewDesk(self ids.Address, keyring *Keyring, credentials *trust.Credentials, send func([]byte, netip.AddrPort)) *Desk {
	return &Desk{self: self, keyring: keyring, credentials: credentials, send: send, offers: make(chan received, maxOffers)}
}

// SetServers says which servers may be named to clients. The Desk keeps the slice.
func (d *Desk) SetServers(servers []ids.Address) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.servers = servers
}

// Receive handles a datagram of the Desk's Kind, and may overwrite it. It neither blocks nor uses a public key.
func (d *Desk) Receive(datagram []byte, from netip.AddrPort) error {
	if len(datagram) < headBytes {
		return errUnknownForm
	}
	head := slices.Clone(datagram[:headBytes])
	head[1] |= answerFlag
	switch {
	case datagram[1] == formOffer:
		return d.receiveOffer(head, datagram, from)
	case datagram[1] != formPing || len(datagram) < pingBytes:
		return errUnknownForm
	}
	server, admitted := d.admitPing(clock.Now())
	if admitted {
		d.send(append(append(head, d.flags(datagram[headBytes:][:fixedBytes])), server...), from)
	}
	return nil
}

// admitPing counts a ping, and returns the server that should shake hands with its sender, if any.
func (d *Desk) admitPing(now clock.Instant) (server ids.Address, admitted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.answered.Debt(now) > pingBurst {
		return "", false
	}
	d.answered.Spend(now, rate.Cost(1, maxPings))
	if d.own.Debt(now) <= pingBurst {
		d.own.Spend(now, rate.Cost(1, ownHandshakes))
	} else if len(d.servers) > 0 {
		server = d.servers[rand.N(len(d.servers))]
	}
	return server, true
}

func (d *Desk) flags(doubted []byte) (flags byte) {
	r := d.keyring
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, serves := r.serves(time.Now(), claimsOf(doubted)); serves {
		flags = flagServesTicket
	}
	switch {
	case r.exchanges():
		flags |= flagCurrent | flagExchanges
	case r.Current(CurrentFor):
		flags |= flagCurrent
	}
	return flags
}

func (d *Desk) receiveOffer(head, datagram []byte, from netip.AddrPort) error {
	pass := cutTicket(datagram[headBytes:])
	if pass == nil {
		return errUnknownForm
	}
	key := d.keyring.keyOfPass(time.Now(), pass)
	if key == nil {
		d.refuse(head, from)
		return nil
	}
	body, err := decrypt(newCipher(key), datagram, headBytes+len(pass))
	if err != nil || len(body) < publicKeyBytes {
		return errForged
	}
	if len(d.offers) >= busyOffers {
		d.send(append(slices.Clone(head), 0), from)
	}
	select {
	case d.offers <- received{from, clock.Now(), len(datagram), head, slices.Clone(pass), slices.Clone(body[:publicKeyBytes])}:
	default: // A refusal would bring a handshake, which costs more.
	}
	return nil
}

// refuse sends a refusal. Anyone can bring that about, so it counts as a ping.
func (d *Desk) refuse(head []byte, to netip.AddrPort) {
	_, admitted := d.admitPing(clock.Now())
	if admitted {
		d.send(head, to)
	}
}

// Work answers offers until ctx ends. Several goroutines may run it.
func (d *Desk) Work(ctx context.Context) {
	for {
		select {
		case o := <-d.offers:
			d.answer(o)
			runtime.Gosched() // A queue of offers must not hold up the member's timers.
		case <-ctx.Done():
			return
		}
	}
}

func (d *Desk) answer(o received) {
	if !o.arrived.Within(maxOfferWait, clock.Now()) {
		return
	}
	issued, taken := d.keyring.exchange(time.Now(), claimsOf(o.pass))
	if !taken {
		d.refuse(o.head, o.from)
		return
	}
	terms, err := sealTerms(d.credentials, d.self, o.pass, o.publicKey, issued)
	if err != nil || headBytes+len(terms) > o.size {
		d.refuse(o.head, o.from)
		return
	}
	d.send(append(o.head, terms...), o.from)
}
