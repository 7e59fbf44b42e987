package server

import "github.com/ledgerline/tso/internal/core/wire"

// backlogValues is how many values a datagram must ask for to be acknowledged while rounds are late. That reply opens the window of a
// client whose datagrams are full, but it is a packet too. Rounds are late behind a queue as well, where every client puts a few calls in each
// datagram in order to save packets. See journal/decisions/clients-budget.md.
const backlogValues = 8

// noteAsked takes in a request, and reports whether its client has a backlog. A datagram's requests arrive at one instant.
func (s *Server) noteAsked(request *wire.Request) (backlog bool) {
	if s.lastAsked != s.now || s.lastClient != request.Client {
		s.lastAsked, s.lastClient, s.lastValues = s.now, request.Client, 0
	}
	s.lastValues += uint64(request.Count)
	return s.lastValues >= backlogValues
}
