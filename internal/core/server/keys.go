package server

import (
	"errors"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
)

// The list of revoked keys comes with the view, on links, and those can fail while renewals and grants still pass. So each
// grant says when the list last changed. A majority has applied a revocation when its command succeeds, so every later
// round brings the news. A server that cannot get the list does not know which client to refuse, and issues to none.
// spec/keys.pml models this.

// keysGrace is how long a server goes on issuing after the last round that showed its list to be whole. That is time for
// the largest view to arrive, and is within the 10 s in which a revocation must take effect.
const keysGrace = 8 * time.Second

var errMissedRevocation = errors.New("a key has been revoked, and the new list does not reach this server, so it issues nothing; check TCP between it and the store")

// keysNews is what the granted rounds have said of the revoked keys.
type keysNews struct {
	changedAt ids.Revision  // When the list last changed, by the latest round. Earlier rounds may have had a thief's grant.
	wholeAt   clock.Instant // When the latest round began that showed the view's list to lack nothing.
	logged    bool          // The present lack has been logged.
}

// compareKeys is called when a majority has granted a round.
func (s *Server) compareKeys(round lease.Round) {
	news := &s.current.keys
	news.changedAt = 0
	for _, m := range s.store.voters() {
		if m.window.Granted(round) {
			news.changedAt = max(news.changedAt, m.keysAt)
		}
	}
	switch {
	case s.view.RevokedKeys.Revision >= news.changedAt:
		news.wholeAt, news.logged = s.current.holder.Sent(), false
	case s.missedRevocation(s.now) && !news.logged:
		news.logged = true
		s.config.Log.Error(errMissedRevocation.Error())
	}
}

// missedRevocation reports whether the view lacks a revocation that may be older than keysGrace.
func (s *Server) missedRevocation(now clock.Instant) bool {
	news := &s.current.keys
	return s.view.RevokedKeys.Revision < news.changedAt && !news.wholeAt.Within(keysGrace, now)
}
