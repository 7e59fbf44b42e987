package ticket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// A ping is repeated after firstPingWait, and then ever less often. If none is answered in dial.HedgeDelay, the client
	// shakes hands all the same: UDP may be blocked, or the members' build may know no pings.
	firstPingWait = dial.HedgeDelay / 3
	// exchangePatience is how long a client goes on offering a pass before it turns to a handshake.
	exchangePatience = time.Second
	// busyPatience is the most by which members can lengthen that, by saying that they are busy. One may be a thief.
	busyPatience = 5 * time.Second
	// leastRead is the shortest wait for a datagram.
	leastRead = time.Millisecond
)

// survey is the client's side of the datagrams in exchange.go, for one fetch. It has a socket of its own, and is for one goroutine.
type survey struct {
	cache   *Cache
	socket  *net.UDPConn // Nil once it has failed. No member then answers.
	close   func()
	doubted [fixedBytes]byte // The ticket that pings ask about, or zeros.

	busyAt  time.Time // When a member last said that it was too busy for an offer.
	members []*surveyed
	current []*surveyed // Those that have said that they are, the quickest first.
	packet  [wire.MaxDatagramBytes]byte
}

// surveyed is what a survey knows of one member.
type surveyed struct {
	address ids.Address
	label   [8]byte
	due     bool // A ping waits for the address to be resolved.

	heard  bool
	flags  byte
	server ids.Address // The one that it has named.

	awaited time.Time // Until when its answer to an offer is.
	answer  []byte    // To an offer, and yet to be judged.
	spent   bool      // It has given a ticket, or will give none.
}

func (m *surveyed) head(form byte) []byte { return append([]byte{Kind, form}, m.label[:]...) }

// newSurvey sends nothing yet. The caller must close the survey.
func (c *Cache) newSurvey(ctx context.Context, members []ids.Address) *survey {
	s := &survey{cache: c, close: func() {}}
	for _, address := range members {
		m := &surveyed{address: address}
		entropy.Read(m.label[:])
		s.members = append(s.members, m)
	}
	var local net.UDPAddr
	if source, given := c.Source.(*net.TCPAddr); given {
		local.IP = source.IP
	}
	socket, err := net.ListenUDP("udp", &local)
	if err == nil { // Otherwise the handshake will fail too, and say why.
		stop := context.AfterFunc(ctx, func() { socket.Close() })
		s.socket, s.close = socket, func() { stop(); socket.Close() }
	}
	return s
}

// send reports whether the member's address is known.
func (s *survey) send(to *surveyed, datagram []byte) (known bool) {
	peer, known := s.cache.Address(string(to.address))
	if known {
		_, _ = s.socket.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())) // A failure is a loss.
	}
	return known
}

// ping asks the members until enough have answered, and reports whether they did within a limit.
func (s *survey) ping(limit time.Duration, enough func() bool) bool {
	for wait := firstPingWait; limit >= leastRead && !enough(); limit, wait = limit-wait, 2*wait {
		for _, m := range s.members {
			m.due = m.flags&flagCurrent == 0
		}
		s.read(min(wait, limit), enough)
	}
	return enough()
}

// pingOnce asks some members, and waits until enough have answered or a limit has passed.
func (s *survey) pingOnce(members []*surveyed, limit time.Duration, enough func() bool) {
	for _, m := range members {
		m.due = true
	}
	s.read(limit, enough)
}

// sendPings sends the pings that are due, and reports whether any is left.
func (s *survey) sendPings() (left bool) {
	for _, m := range s.members {
		if m.due && s.send(m, slices.Concat(m.head(formPing), s.doubted[:], make([]byte, pingBytes-headBytes-fixedBytes))) {
			m.due = false
		}
		left = left || m.due
	}
	return left
}

// read takes in answers until there are enough, or a limit has passed. In a busy process a read can time out while answers
// wait in the socket, so the last read begins after the limit.
func (s *survey) read(limit time.Duration, enough func() bool) {
	for began, lateReads := time.Now(), 0; s.socket != nil && lateReads <= 2*len(s.members) && !enough(); {
		left, elapsed := s.sendPings(), time.Since(began)
		wait := limit - elapsed
		if left {
			wait = min(wait, elapsed/4)
		}
		_ = s.socket.SetReadDeadline(time.Now().Add(max(wait, leastRead))) // If this fails, so does the read.
		n, err := s.socket.Read(s.packet[:])
		switch {
		case err == nil:
			s.receive(s.packet[:n])
		case !errors.Is(err, os.ErrDeadlineExceeded):
			s.socket = nil
		case elapsed >= limit:
			return
		}
		if elapsed >= limit {
			lateReads++
		}
	}
}

func (s *survey) receive(packet []byte) {
	if len(packet) < headBytes {
		return
	}
	switch m := s.labelled(packet[prefixBytes:headBytes]); {
	case m == nil || packet[0] != Kind:
	case packet[1] == formOffer|answerFlag && len(packet) == headBytes+1:
		s.busyAt, m.awaited = time.Now(), time.Now().Add(maxOfferWait)
	case packet[1] == formOffer|answerFlag && !m.spent:
		m.answer = slices.Clone(packet)
	case packet[1] == formPing|answerFlag && len(packet) > headBytes && m.flags&flagCurrent == 0:
		m.heard, m.flags, m.server = true, packet[headBytes], ids.Address(packet[headBytes+1:])
		if m.flags&flagCurrent != 0 {
			s.current = append(s.current, m)
		}
	}
}

func (s *survey) labelled(label []byte) *surveyed {
	if i := slices.IndexFunc(s.members, func(m *surveyed) bool { return m.label == [8]byte(label) }); i >= 0 {
		return s.members[i]
	}
	return nil
}

func (s *survey) count(counts func(*surveyed) bool) int { return len(filter(s.members, counts)) }

func (s *survey) heardAny() bool { return s.count(func(m *surveyed) bool { return m.heard }) > 0 }

// quickest returns the first member but one that says that it is current, or nil if none has within a limit.
func (s *survey) quickest(limit time.Duration, but ids.Address) *surveyed {
	index := func() int { return slices.IndexFunc(s.current, func(m *surveyed) bool { return m.address != but }) }
	if !s.ping(limit, func() bool { return index() >= 0 || len(s.current) == len(s.members) }) || len(s.current) == 0 {
		return nil
	}
	return s.current[max(index(), 0)]
}

// addressesFrom returns the members' addresses, beginning with one's unless it is nil.
func (s *survey) addressesFrom(first *surveyed) (addresses []ids.Address) {
	for _, m := range s.members {
		if m == first {
			addresses = slices.Insert(addresses, 0, m.address)
		} else {
			addresses = append(addresses, m.address)
		}
	}
	return addresses
}

// exchangers returns the members that may yet take a pass.
func (s *survey) exchangers() []*surveyed {
	return filter(s.current, func(m *surveyed) bool { return m.flags&flagExchanges != 0 && !m.spent })
}

// exchange returns tickets for a pass from so many of the members that have answered a ping, or from fewer.
func (s *survey) exchange(pass *Held, wanted int, patience time.Duration) (tickets []*Held) {
	if !s.cache.canOffer(pass) || !s.heardAny() {
		return nil
	}
	s.read(0, func() bool { return len(s.exchangers()) >= wanted })
	o := newOffer(pass)
	for len(tickets) < wanted && s.isPatient(o, patience) && s.socket != nil {
		if awaited := s.sendOffers(o, wanted-len(tickets)); awaited == 0 {
			break
		}
		s.read(dial.HedgeDelay, func() bool { return s.count(func(m *surveyed) bool { return m.answer != nil }) > 0 })
		for _, m := range filter(s.members, func(m *surveyed) bool { return m.answer != nil }) {
			t, err := o.accept(s.cache.credentials, m.address, m.answer[headBytes:])
			if err == nil {
				tickets = append(tickets, t)
			}
			m.answer, m.spent = nil, true
		}
	}
	return tickets
}

// isPatient reports whether an offer is still worth making.
func (s *survey) isPatient(o offer, patience time.Duration) bool {
	return time.Since(o.made) < patience || time.Since(s.busyAt) < 2*maxOfferWait && time.Since(o.made) < busyPatience
}

// sendOffers offers a pass to members in turn until so many answers are awaited, and returns how many are.
func (s *survey) sendOffers(o offer, wanted int) (awaited int) {
	members := s.exchangers()
	idle := filter(members, func(m *surveyed) bool { return time.Until(m.awaited) <= 0 })
	slices.SortStableFunc(idle, func(a, b *surveyed) int { return a.awaited.Compare(b.awaited) })
	for awaited = len(members) - len(idle); awaited < wanted && len(idle) > 0; awaited, idle = awaited+1, idle[1:] {
		idle[0].awaited = time.Now().Add(dial.HedgeDelay + min(time.Since(o.made), maxOfferWait/2))
		s.send(idle[0], o.datagram(idle[0].head(formOffer)))
	}
	return awaited
}
