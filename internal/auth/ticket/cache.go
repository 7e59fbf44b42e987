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
	// dialStagger is the delay before a hedged fetch connects to the next member. It is short because connections
	// cost little.
	dialStagger = 200 * time.Millisecond
	// busyAfter spaces the TLS handshakes of a hedged fetch: each waits one to two times this long for the one
	// before. A slow member may be paused, but it may also be busy with a crowd of new clients, and eager hedging
	// would treble that load.
	busyAfter = time.Second
	// After a failed fetch, the pause before the next doubles from minPause up to maxPause.
	minPause = 50 * time.Millisecond
	maxPause = time.Second
	// minDoubtGap is the least age at which Doubt replaces a ticket. The required age doubles while tickets are
	// replaced in quick succession, since the ticket is then probably not the problem.
	minDoubtGap = time.Second
)

var errBadTicket = errors.New("the store's answer is not a ticket")

// clientTicket is an issued ticket with its ciphers and its deadlines on the client's clock.
type clientTicket struct {
	ticket         []byte
	serial         uint64
	servers, store cipher.AEAD
	got            time.Time
	renewAt, ends  time.Time
	previous       atomic.Pointer[clientTicket] // The ticket before this one. Replies encrypted for it may still be on their way.
}

func newClientTicket(issued Issued, asked time.Time) (*clientTicket, error) {
	if len(issued.Ticket) == 0 || len(cutTicket(issued.Ticket)) != len(issued.Ticket) || len(issued.ServersKey) != keyBytes || len(issued.StoreKey) != keyBytes {
		return nil, errBadTicket
	}
	life := time.Duration(issued.LifeMillis) * time.Millisecond
	return &clientTicket{
		ticket: issued.Ticket, serial: claimsOf(issued.Ticket).serial, servers: newCipher(issued.ServersKey), store: newCipher(issued.StoreKey),
		got: asked, ends: asked.Add(life),
		// Randomised, so that clients that started together do not renew together.
		renewAt: asked.Add(life/4 + rand.N(max(life/4, 1))),
	}, nil
}

// Cache holds a client's ticket, and fetches the next before the current one expires. It is safe for concurrent use.
type Cache struct {
	credentials *trust.Credentials
	members     []ids.Address
	current     atomic.Pointer[clientTicket]
	wanted      chan struct{} // Holds a token when Keep should fetch a ticket.

	mu       sync.Mutex
	doubtGap time.Duration // See minDoubtGap.
	lastErr  error
}

// NewCache returns an empty Cache. The caller must run Keep. No ticket is fetched until the Cache is first used.
func NewCache(credentials *trust.Credentials, members []ids.Address) *Cache {
	return &Cache{credentials: credentials, members: members, wanted: make(chan struct{}, 1), doubtGap: minDoubtGap}
}

// Ready reports whether there is a ticket to use. Like Seal, it asks Keep for a new ticket if one is due.
func (c *Cache) Ready() bool { return c.useTicket() != nil }

// useTicket returns the current ticket, or nil if there is none or it has expired. It asks Keep for a new ticket if
// one is due.
func (c *Cache) useTicket() *clientTicket {
	t := c.current.Load()
	if t == nil || time.Until(t.renewAt) <= 0 {
		signal(c.wanted)
		if t == nil || time.Until(t.ends) <= 0 {
			return nil
		}
	}
	return t
}

// Seal encrypts a request into an envelope in buffer, like cipher.AEAD's Seal. It returns nil while there is no
// ticket.
func (c *Cache) Seal(buffer, datagram []byte, toStore bool) []byte {
	t := c.useTicket()
	if t == nil {
		return nil
	}
	return encrypt(t.key(toStore), append(append(buffer[:0], kindRequest, version), t.ticket...), datagram)
}

func (t *clientTicket) key(ofStore bool) cipher.AEAD {
	if ofStore {
		return t.store
	}
	return t.servers
}

// Open authenticates a reply's envelope and decrypts it in place, like cipher.AEAD's Open. It returns the datagram,
// and whether the reply is from a store member.
func (c *Cache) Open(envelope []byte) (datagram []byte, byStore bool, err error) {
	if len(envelope) < replyHeadBytes || (envelope[0] != kindServerReply && envelope[0] != kindStoreReply) || envelope[1] != version {
		return nil, false, errNoEnvelope
	}
	byStore = envelope[0] == kindStoreReply
	for t := c.current.Load(); t != nil; t = t.previous.Load() {
		if t.serial == be.Uint64(envelope[prefixBytes:]) {
			datagram, err = decrypt(t.key(byStore), envelope, replyHeadBytes)
			return datagram, byStore, err
		}
	}
	return nil, false, errForged
}

// Doubt asks for a new ticket, unless the current one is recent. Call it when the store answers no datagram: the
// store may have lost the ticket's secret, as happens when all its members restart together.
func (c *Cache) Doubt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.current.Load(); t != nil && time.Since(t.got) >= c.doubtGap {
		signal(c.wanted)
	}
}

// Trouble returns why the last attempt to get a ticket failed, if it did.
func (c *Cache) Trouble() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastErr
}

// Keep fetches a ticket whenever one is wanted, until ctx ends. It calls filled after each successful fetch.
func (c *Cache) Keep(ctx context.Context, filled func()) {
	for pause := minPause; await(ctx, c.wanted); {
		t, err := c.hedgedFetch(ctx)
		c.put(t, err)
		pause = min(2*pause, maxPause)
		if err == nil {
			pause = minPause
			filled()
		}
		await(ctx, time.After(pause/2+rand.N(pause/2)))
		select {
		case <-c.wanted: // Discard requests made during the fetch. A caller that still needs a ticket asks again.
		default:
		}
	}
}

// put records the result of a fetch.
func (c *Cache) put(t *clientTicket, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastErr = err
	if err != nil {
		return
	}
	if old := c.current.Load(); old != nil {
		// If tickets are being replaced in quick succession, they are probably not the problem: back off.
		if age := t.got.Sub(old.got); age < 2*c.doubtGap {
			c.doubtGap *= 2
		} else {
			c.doubtGap = minDoubtGap
		}
		old.previous.Store(nil)
		t.previous.Store(old)
	}
	c.current.Store(t)
}

// hedgedFetch is a hedged call for a ticket. It tries the members in random order, starting the next when one fails
// or is slow to connect, and returns the first ticket that arrives.
func (c *Cache) hedgedFetch(ctx context.Context) (*clientTicket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	via := c.credentials.Transport(trust.Store)
	via.DisableKeepAlives = true
	defer via.CloseIdleConnections()

	type outcome struct {
		*clientTicket
		err error
	}
	outcomes := make(chan outcome, len(c.members))
	turn := make(chan struct{}, 1) // Holds a token while a handshake is under way. See busyAfter.
	var errs []error
	failed := false
	for order := rand.Perm(len(c.members)); len(errs) < len(c.members); {
		if len(order) > 0 && (len(turn) == 0 || failed) {
			go func(member ids.Address) {
				t, err := fetchTicket(ctx, via, member, turn)
				outcomes <- outcome{t, err}
			}(c.members[order[0]])
			order = order[1:]
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.clientTicket, nil
			}
			errs, failed = append(errs, o.err), true
		case <-time.After(dialStagger):
			failed = false
		}
	}
	return nil, errors.Join(errs...)
}

// fetchTicket gets a ticket from one member. After connecting, it waits for its turn before it begins the TLS
// handshake.
func fetchTicket(ctx context.Context, via http.RoundTripper, member ids.Address, turn chan struct{}) (*clientTicket, error) {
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
	var issued Issued
	if err := fetch(httptrace.WithClientTrace(ctx, reached), via, member, TicketsPath, &issued); err != nil {
		return nil, err
	}
	return newClientTicket(issued, asked)
}
