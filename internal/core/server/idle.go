package server

import "github.com/ledgerline/tso/internal/core/lease"

// Idle reports whether nobody has asked this server lately, and its lease is long enough for any event to be a little late.
func (s *Server) Idle() bool {
	return !s.lastAsked.Within(idleAfter, s.now) && s.pacingLease() >= lease.AdaptiveCap
}
