package ticket

import (
	"context"
	"crypto/cipher"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

const (
	// dialStagger spaces the connections to one member after another. They cost little.
	dialStagger = 200 * time.Millisecond
	// The handshakes on them are one or two busyAfter apart. A member that is slow may be
	// paused, but it may be busy with a crowd of new clients, which hedging would treble.
	busyAfter = time.Second
	// Attempts that fail are spaced from minPause to maxPause.
	minPause = 50 * time.Millisecond
	maxPause = time.Second
	// minDoubtGap doubles with each ticket that was replaced on a doubt, in case the trouble lies elsewhere.
	minDoubtGap = time.Second
)

var errBadGrant = errors.New("the store's answer is no ticket")

// pass is a grant made ready for use.
type pass struct {
	ticket         []byte
	serial         uint64
	servers, store cipher.AEAD
	got            time.Time
	renewAt, ends  time.Time
	previous       atomic.Pointer[pass] // Replies may still be on their way under it.
}

func newPass(g Issued, asked time.Time) (*pass, error) {
	if len(g.Ticket) == 0 || len(cutTicket(g.Ticket)) != len(g.Ticket) || len(g.ServersKey) != keyBytes || len(g.StoreKey) != keyBytes {
		return nil, errBadGrant
	}
	life := time.Duration(g.LifeMillis) * time.Millisecond
	return &pass{
		ticket: g.Ticket, serial: claimsOf(g.Ticket).serial, servers: newCipher(g.ServersKey), store: newCipher(g.StoreKey),
		got: asked, ends: asked.Add(life),
		renewAt: asked.Add(life/4 + rand.N(max(life/4, 1))), // Spread, so that a fleet that started together does not renew together.
	}, nil
}

// Cache holds a client's ticket, and fetches the next while that one is still in use. It is safe for concurrent use.
type Cache struct {
	credentials *trust.Credentials
	members     []ids.Address
	current     atomic.Pointer[pass]
	wanted      chan struct{}

	mu       sync.Mutex
	doubtGap time.Duration
	trouble  error
}

// NewCache returns an empty wallet. It asks for nothing until it is used.
func NewCache(credentials *trust.Credentials, members []ids.Address) *Cache {
	return &Cache{credentials: credentials, members: members, wanted: make(chan struct{}, 1), doubtGap: minDoubtGap}
}

// Ready reports whether there is a ticket to use.
func (w *Cache) Ready() bool { return w.usable() != nil }

// usable returns the ticket unless it has run out, and sends for the next if that is due.
func (w *Cache) usable() *pass {
	p := w.current.Load()
	if p == nil || time.Until(p.renewAt) <= 0 {
		if signal(w.wanted); p == nil || time.Until(p.ends) <= 0 {
			return nil
		}
	}
	return p
}

// Seal writes a request's envelope in buffer. It returns nil while there is no ticket.
func (w *Cache) Seal(buffer, datagram []byte, toStore bool) []byte {
	p := w.usable()
	if p == nil {
		return nil
	}
	return seal(p.key(toStore), append(append(buffer[:0], kindRequest, version), p.ticket...), datagram)
}

func (p *pass) key(ofStore bool) cipher.AEAD {
	if ofStore {
		return p.store
	}
	return p.servers
}

// Open returns the datagram in a reply's envelope, which it overwrites, and whether a store member sealed it.
func (w *Cache) Open(envelope []byte) (datagram []byte, byStore bool, err error) {
	if len(envelope) < replyHeadBytes || envelope[0] != kindServerReply && envelope[0] != kindStoreReply || envelope[1] != version {
		return nil, false, errNoEnvelope
	}
	for p := w.current.Load(); p != nil; p = p.previous.Load() {
		if byStore = envelope[0] == kindStoreReply; p.serial == be.Uint64(envelope[prefixBytes:]) {
			datagram, err = open(p.key(byStore), envelope, replyHeadBytes)
			return datagram, byStore, err
		}
	}
	return nil, false, errForged
}

// Doubt says that the store answers no datagram. It may lack the ticket's secret,
// as it does once all its members have restarted together.
func (w *Cache) Doubt() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.current.Load(); p != nil && time.Since(p.got) >= w.doubtGap {
		signal(w.wanted)
	}
}

// Trouble returns why the last attempt to get a ticket failed, if it did.
func (w *Cache) Trouble() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trouble
}

// Keep fetches tickets as they are wanted, until ctx ends. It calls filled after each.
func (w *Cache) Keep(ctx context.Context, filled func()) {
	for pause := minPause; await(ctx, w.wanted); {
		p, err := w.canvass(ctx)
		w.put(p, err)
		if pause = min(2*pause, maxPause); err == nil {
			pause = minPause
			filled()
		}
		await(ctx, time.After(pause/2+rand.N(pause/2)))
		select {
		case <-w.wanted: // Whoever still wants one will say so again.
		default:
		}
	}
}

func (w *Cache) put(p *pass, trouble error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.trouble = trouble; trouble != nil {
		return
	}
	if old := w.current.Load(); old != nil {
		// Doubts that come one after another are probably not the ticket's fault.
		if age := p.got.Sub(old.got); age < 2*w.doubtGap {
			w.doubtGap *= 2
		} else {
			w.doubtGap = minDoubtGap
		}
		old.previous.Store(nil)
		p.previous.Store(old)
	}
	w.current.Store(p)
}

// canvass asks one member after another, and returns the first ticket.
func (w *Cache) canvass(ctx context.Context) (*pass, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	via := w.credentials.Transport(trust.Store)
	via.DisableKeepAlives = true
	defer via.CloseIdleConnections()

	type outcome struct {
		*pass
		err error
	}
	outcomes, turn := make(chan outcome, len(w.members)), make(chan struct{}, 1)
	var errs []error
	failed := false
	for order := rand.Perm(len(w.members)); len(errs) < len(w.members); {
		if len(order) > 0 && (len(turn) == 0 || failed) {
			go func(member ids.Address) {
				p, err := ask(ctx, via, member, turn)
				outcomes <- outcome{p, err}
			}(w.members[order[0]])
			order = order[1:]
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.pass, nil
			}
			errs, failed = append(errs, o.err), true
		case <-time.After(dialStagger):
			failed = false
		}
	}
	return nil, errors.Join(errs...)
}

// ask gets a ticket from one member. Once it has connected, it waits for its turn to shake hands.
func ask(ctx context.Context, via http.RoundTripper, member ids.Address, turn chan struct{}) (*pass, error) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	reached := &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err != nil {
			return
		}
		select {
		case turn <- struct{}{}:
			go func() {
				await(ctx, time.After(busyAfter+rand.N(busyAfter)))
				<-turn
			}()
		case <-ctx.Done():
		}
	}}
	asked := time.Now()
	var grant Issued
	if err := fetch(httptrace.WithClientTrace(ctx, reached), via, member, TicketsPath, &grant); err != nil {
		return nil, err
	}
	return newPass(grant, asked)
}
