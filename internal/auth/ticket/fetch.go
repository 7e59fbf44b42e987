package ticket

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
)

// serverPatience is how long a server has to give a pass, before the client turns to the members.
const serverPatience = time.Second

// Keep fetches a ticket whenever one is asked for, until ctx ends. It calls filled after each successful fetch, and failed
// for each member that a fetch has tried in vain.
func (c *Cache) Keep(ctx context.Context, store func() []ids.Address, filled func(), failed func(member ids.Address, why error)) {
	turn := rand.Int() // Each fetch begins at the next member, in case the last one completes handshakes but gives no tickets.
	dial.Loop(ctx, c.wanted, func() bool {
		c.fetching.Store(true)
		defer c.fetching.Store(false)
		c.queued.Lock()
		began := time.Now()
		c.inLine.Store(true)
		done := dial.AwaitFirstTurn(ctx)
		c.inLine.Store(false)
		defer done()
		c.turnWait.Store(int64(time.Since(began)))
		c.queued.Unlock()
		members := store()
		turn = (turn + 1) % len(members)
		s := c.newSurvey(ctx, slices.Concat(members[turn:], members[:turn]))
		defer s.close()
		t := c.Latest()
		if t == nil || t.renewalDue() || t.Retired() {
			t = c.fetch(ctx, s, dial.HedgeDelay, failed)
		} else {
			t = c.settleDoubt(ctx, s, t, failed)
		}
		if t != nil {
			for _, m := range s.current {
				t.Answering = append(t.Answering, m.address)
			}
			c.put(t)
			filled()
		}
		return !c.Failing()
	})
}

// fetch returns a ticket, or nil. It turns to the first member that answers a ping within some time, or to the server that
// this member names, and otherwise to each member in turn.
func (c *Cache) fetch(ctx context.Context, s *survey, pingFor time.Duration, failed func(ids.Address, error)) (t *Held) {
	defer func() { c.failing.Store(t == nil) }()
	first := s.quickest(pingFor, c.lastAsked)
	if first != nil {
		c.queued.Lock()
		defer c.queued.Unlock()
		c.lastAsked = first.address
		if tickets := c.fetchByPass(ctx, s, first); tickets != nil {
			tickets[0].Others = tickets[1:]
			return tickets[0]
		}
	}
	members := s.addressesFrom(first)
	t = c.Fetch(ctx, members, func(member string, why error) {
		if ctx.Err() == nil {
			failed(ids.Address(member), why)
		}
	})
	if t != nil {
		for _, m := range s.members {
			m.spent = m.address == members[len(t.Skipped)]
		}
		t.Others = s.exchange(t, 1, dial.HedgeDelay)
	}
	return t
}

// fetchByPass returns the tickets for which it has exchanged a pass, from the server that a member has named, if any.
func (c *Cache) fetchByPass(ctx context.Context, s *survey, by *surveyed) []*Held {
	if by.server == "" || by.flags&flagExchanges == 0 || c.credentials.NeedsHandshakes() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, serverPatience)
	defer cancel()
	pass := c.shakeHands(ctx, []ids.Address{by.server}, trust.Server, func(string, error) {})
	// With a pass for too few tenants, a thief could have members tell the client that the others are forbidden.
	if pass == nil || !c.credentials.IsFor(claimsOf(pass.ticket).tenants) {
		return nil
	}
	return s.exchange(pass, 2, exchangePatience)
}

func (c *Cache) canOffer(pass *Held) bool {
	return len(pass.chains) > 0 && !c.credentials.NeedsHandshakes()
}

// Exchange is like Fetch, but offers the latest ticket and does no handshake. It waits for its pings for some time. It
// reports no failures, but says whether only silence has left it without a ticket.
func (c *Cache) Exchange(ctx context.Context, members []ids.Address, pingFor time.Duration) (_ *Held, unanswered bool) {
	if !c.HasTicket() || !c.canOffer(c.Latest()) {
		return nil, false
	}
	s := c.newSurvey(ctx, members)
	defer s.close()
	s.pingOnce(s.members, pingFor, func() bool { return len(s.current) > 0 })
	if tickets := s.exchange(c.Latest(), 1, exchangePatience); tickets != nil {
		return tickets[0], false
	}
	return nil, len(s.exchangers()) == len(s.current)
}

// WithoutTunnels returns the context for a fetch from members that have left datagrams unanswered. A tunnel would not reach
// them either, and its trials would add many dials to a load that may be the cause.
func WithoutTunnels(ctx context.Context) context.Context {
	return dial.WithConnect(ctx, func(ctx context.Context, tcp net.Dialer, address string) (net.Conn, error) {
		return tcp.DialContext(ctx, "tcp", address)
	})
}

// Fetch returns a ticket from the first of some members that completes a handshake, or nil. The Cache does not keep it.
func (c *Cache) Fetch(ctx context.Context, members []ids.Address, failed func(member string, why error)) *Held {
	return c.shakeHands(ctx, members, trust.Store, failed)
}

// shakeHands is Fetch for processes of either role. A server gives a pass.
func (c *Cache) shakeHands(ctx context.Context, processes []ids.Address, role trust.Role, failed func(string, error)) *Held {
	var addresses []string
	for _, process := range processes {
		addresses = append(addresses, string(process))
	}
	dialer := dial.Dialer{Locate: c.Locate, Connect: c.Connect, Failed: failed, TLS: func(at string) *tls.Config {
		config := c.credentials.Dialing(at, role)
		if role == trust.Server && config.CurvePreferences == nil { // The exchange rests on this curve, so a dearer one would protect nothing.
			config.CurvePreferences = []tls.CurveID{tls.CurveP256}
		}
		return config
	}}
	dialer.LocalAddr = c.Source
	if connect := dial.ConnectOf(ctx); connect != nil {
		dialer.Connect = connect
	}
	conn, process, err := dialer.Dial(ctx, addresses...)
	if err != nil {
		return nil
	}
	defer conn.Close()
	t, err := c.askOn(ctx, conn.(*tls.Conn), process, role)
	if err != nil {
		failed(process, err)
		return nil
	}
	t.Skipped = processes[:slices.Index(addresses, process)]
	return t
}

func (c *Cache) askOn(ctx context.Context, conn *tls.Conn, process string, role trust.Role) (*Held, error) {
	asked := time.Now()
	if role == trust.Server {
		pass, err := requestTicket(ctx, conn, process, PassesPath)
		if err != nil {
			return nil, err
		}
		pass.StoreKey = pass.ServersKey // A pass is only ever offered, so nothing uses this key.
		return newHeld(pass, asked)
	}
	issued, err := requestTicket(ctx, conn, process, TicketsPath)
	if err != nil {
		return nil, err
	}
	t, err := newHeld(issued, asked)
	if err != nil {
		return nil, err
	}
	t.FetchedFrom = ids.Address(process)
	t.Issuer, err = c.credentials.Dialed(conn.ConnectionState())
	return t, err
}

// requestTicket asks a process for a ticket or a pass, by one HTTP request on a connection.
func requestTicket(ctx context.Context, conn net.Conn, process, path string) (issued Issued, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dial.HandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// A write fails if the process has refused the certificate. The read then fails too, and says why.
	_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: 0\r\n\r\n", path, process)
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxAnswerBytes)), nil)
	if err != nil {
		return issued, cmp.Or(ctx.Err(), err)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return issued, fmt.Errorf("%s: %s: %s", process, response.Status, bytes.TrimSpace(body))
	}
	if json.Unmarshal(body, &issued) != nil {
		return issued, errBadTicket
	}
	return issued, nil
}
