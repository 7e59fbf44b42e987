package ticket

import (
	"context"
	"crypto/cipher"
	"errors"
	"math/rand/v2"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/redial"
)

const (
	// The store's members take turns at being asked for a ticket. A turn ends when the fetch fails, or after
	// connectTurn if TCP has not connected, which is short because connections cost little.
	connectTurn = 200 * time.Millisecond
	// Once TCP has connected, the turn lasts one to two times handshakeTurn. A slow member may be paused, but it may
	// also be busy with a crowd of new clients, and asking the others at once would treble that load.
	handshakeTurn = time.Second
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
	ends           time.Time
	renewAt        atomic.Pointer[time.Time]
	retired        atomic.Bool                  // A reply has said that the ticket's secret is retired.
	previous       atomic.Pointer[clientTicket] // The ticket before this one. Replies encrypted for it may still be on their way.
}

func newClientTicket(issued Issued, asked time.Time) (*clientTicket, error) {
	if len(issued.Ticket) == 0 || len(cutTicket(issued.Ticket)) != len(issued.Ticket) || len(issued.ServersKey) != keyBytes || len(issued.StoreKey) != keyBytes {
		return nil, errBadTicket
	}
	life := time.Duration(issued.LifeMillis) * time.Millisecond
	t := &clientTicket{
		ticket: issued.Ticket, serial: claimsOf(issued.Ticket).serial, servers: newCipher(issued.ServersKey), store: newCipher(issued.StoreKey),
		got: time.Now(), ends: asked.Add(life),
	}
	// Randomised, so that clients that started together do not renew together.
	t.renewAt.Store(new(asked.Add(life/4 + rand.N(max(life/4, 1)))))
	return t, nil
}

func (t *clientTicket) renewalDue() bool { return time.Until(*t.renewAt.Load()) <= 0 }

// noteRetired brings the ticket's renewal forward. Every client is told at once, so renewals are spread over the first
// half of the grace, leaving out its first moments, in which the new secret is still spreading.
func (t *clientTicket) noteRetired() {
	if t.retired.Swap(true) {
		return
	}
	if soon := time.Now().Add(RetirementGrace/20 + rand.N(RetirementGrace/2)); soon.Before(*t.renewAt.Load()) {
		t.renewAt.Store(new(soon))
	}
}

// Cache holds a client's ticket, and fetches the next before the current one expires. It is safe for concurrent use.
type Cache struct {
	credentials *trust.Credentials
	dials       []*redial.Loop // One for each place in members, however many it may come to have.
	current     atomic.Pointer[clientTicket]

	mu       sync.Mutex
	members  []ids.Address
	turn     int // The index of the member to ask. A fetch that outlasts its turn goes on beside the next one.
	turnEnds time.Time
	doubtGap time.Duration // See minDoubtGap.
}

// NewCache returns an empty Cache. The caller must run Keep. No ticket is fetched until the Cache is first used.
func NewCache(credentials *trust.Credentials, members []ids.Address) *Cache {
	places := max(len(members), ids.GroupSize) // A client learns as many members as a route has room for.
	c := &Cache{credentials: credentials, members: members, turn: rand.IntN(len(members)), doubtGap: minDoubtGap}
	for range places {
		c.dials = append(c.dials, redial.New())
	}
	return c
}

// SetMembers replaces the members that tickets are fetched from.
func (c *Cache) SetMembers(members []ids.Address) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members, c.turnEnds = members[:min(len(members), len(c.dials))], time.Time{}
}

func (c *Cache) address(member int) ids.Address {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members[member%len(c.members)]
}

// HasTicket reports whether there is a ticket that has not expired.
func (c *Cache) HasTicket() bool {
	t := c.current.Load()
	return t != nil && time.Until(t.ends) > 0
}

// Overhead returns how many bytes Seal adds with the current ticket, or MaxOverhead if there is none yet.
func (c *Cache) Overhead() int {
	t := c.current.Load()
	if t == nil {
		return MaxOverhead
	}
	return prefixBytes + len(t.ticket) + nonceBytes + tagBytes
}

// FetchIfDue asks Keep for a ticket if there is none, or if the current one is due for renewal. It asks only one
// member, so a caller that waits for a ticket must call it repeatedly.
func (c *Cache) FetchIfDue() {
	if t := c.current.Load(); t != nil && !t.renewalDue() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.current.Load(); t == nil || t.renewalDue() { // A ticket may have come meanwhile.
		c.requestFetch()
	}
}

// requestFetch asks the member whose turn it is. The caller holds c.mu.
func (c *Cache) requestFetch() {
	if now := time.Now(); now.After(c.turnEnds) {
		c.turn, c.turnEnds = (c.turn+1)%len(c.members), now.Add(connectTurn)
	}
	c.dials[c.turn].Request()
}

// Seal encrypts a request into an envelope in buffer, like cipher.AEAD's Seal. It returns nil while there is no
// ticket. It also calls FetchIfDue, so that a ticket is renewed only while it is in use.
func (c *Cache) Seal(buffer, datagram []byte, toStore bool) []byte {
	c.FetchIfDue()
	if !c.HasTicket() {
		return nil
	}
	t := c.current.Load()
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
	if len(envelope) < replyHeadBytes || (envelope[0] != kindServerReply && envelope[0] != kindStoreReply) || envelope[1]&^renewFlag != version {
		return nil, false, errNoEnvelope
	}
	byStore = envelope[0] == kindStoreReply
	for t := c.current.Load(); t != nil; t = t.previous.Load() {
		if t.serial == be.Uint64(envelope[prefixBytes:]) {
			datagram, err = decrypt(t.key(byStore), envelope, replyHeadBytes)
			if err == nil && envelope[1]&renewFlag != 0 {
				t.noteRetired()
				if len(datagram) == 0 && t == c.current.Load() { // The ticket is no longer served.
					c.Doubt()
				}
			}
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
		c.requestFetch()
	}
}

// Keep fetches a ticket whenever one is asked for, until ctx ends. After each fetch it calls filled or failed.
func (c *Cache) Keep(ctx context.Context, filled func(), failed func(member ids.Address, why error)) {
	var loops sync.WaitGroup
	for member, dials := range c.dials {
		loops.Go(func() {
			dials.Run(ctx, func() bool {
				address := c.address(member)
				t, err := c.fetchFrom(ctx, member, address)
				if err == nil {
					c.put(t)
					filled()
				} else if ctx.Err() == nil {
					c.endTurn(member)
					failed(address, err)
				}
				return err == nil
			})
		})
	}
	loops.Wait()
}

func (c *Cache) fetchFrom(ctx context.Context, member int, address ids.Address) (*clientTicket, error) {
	via := c.credentials.Transport(trust.Store)
	via.DisableKeepAlives = true
	defer via.CloseIdleConnections()
	trace := &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil {
			c.extendTurn(member)
		}
	}}
	asked := time.Now()
	var issued Issued
	if _, _, err := fetch(httptrace.WithClientTrace(ctx, trace), via, address, TicketsPath, &issued); err != nil {
		return nil, err
	}
	return newClientTicket(issued, asked)
}

// extendTurn gives a member that has accepted a connection the time for its handshake.
func (c *Cache) extendTurn(member int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turn, c.turnEnds = member, time.Now().Add(handshakeTurn+rand.N(handshakeTurn))
}

// endTurn ends the turn of a member whose fetch has failed.
func (c *Cache) endTurn(member int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dials[member].Withdraw()
	if c.turn == member {
		c.turnEnds = time.Time{}
	}
}

// put makes a new ticket the current one.
func (c *Cache) put(t *clientTicket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turnEnds = time.Time{}
	for _, dials := range c.dials {
		dials.Withdraw()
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
