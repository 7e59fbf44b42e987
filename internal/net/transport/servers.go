package transport

import (
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/port"
)

// A server's key may have been stolen, and must not be able to exhaust a process's memory. A message takes many times
// its size to decode and to handle, so one key gets few links, and one of its messages is handled at a time.

// maxServerLinks is how many incoming links one server may have. It uses only the newest, but others may be slow to end.
const maxServerLinks = 4

// serverLinks holds the incoming links of the servers that have shown certificates.
type serverLinks struct {
	mu     sync.Mutex
	byName map[string]*linksOfServer
}

type linksOfServer struct {
	conns []*port.Conn  // The oldest first.
	turn  chan struct{} // Full while one of the server's messages is being handled.
}

// add records a server's new link, and hangs up on its oldest if it has too many. It returns the server's turn.
func (s *serverLinks) add(c *port.Conn) (turn chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	links := s.byName[c.Who.Name]
	if links == nil {
		links = &linksOfServer{turn: make(chan struct{}, 1)}
		s.byName[c.Who.Name] = links
	}
	links.conns = append(links.conns, c)
	if len(links.conns) > maxServerLinks {
		links.conns[0].HangUp()
		links.conns = slices.Delete(links.conns, 0, 1)
	}
	return links.turn
}

// remove forgets a link that is no longer read.
func (s *serverLinks) remove(c *port.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if links := s.byName[c.Who.Name]; links != nil {
		links.conns = slices.DeleteFunc(links.conns, func(other *port.Conn) bool { return other == c })
		if len(links.conns) == 0 && len(links.turn) == 0 {
			delete(s.byName, c.Who.Name)
		}
	}
}

// settlePeer moves a peer's link to the cluster's pool, unless that has been done.
func (e *Endpoint) settlePeer(c *port.Conn) {
	if c.Turn != nil {
		return
	}
	e.pools.SettlePeer(c)
	if c.Who.Role == trust.Server {
		c.Turn = e.servers.add(c)
	} else {
		c.Turn = make(chan struct{}, 1)
	}
}

// deliverInTurn delivers a link's messages, unless the link is closed before its turn comes.
func (e *Endpoint) deliverInTurn(c *port.Conn, arrivals []Arrival) {
	if len(arrivals) == 0 {
		return
	}
	select {
	case c.Turn <- struct{}{}:
		e.deliver(arrivals)
		<-c.Turn
	case <-c.Open.Done():
	}
}
