package detector

import (
	"cmp"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// serverPath estimates a server's distance from the store. No server can show that it has seen a change sooner than a round
// trip after it, so that time is not held against it. A round trip is the time from a round's renewal to the first one which
// says that the round is complete.
type serverPath struct {
	distance time.Duration // By the shorter of the last two round trips, so that a stall does not pass for a long path.

	round lease.Round   // The round that is being timed, or zero before the first.
	began clock.Instant // When its renewal arrived.
	last  time.Duration // The round trip before it, or zero.
}

func (p *serverPath) noteRenewal(arrived clock.Instant, renew *msg.Renew) {
	if renew.Completed < p.round {
		return
	}
	if p.round != 0 {
		took := max(arrived.Sub(p.began), 1)
		p.distance, p.last = peers.DistanceOf(min(took, cmp.Or(p.last, took))), took
	}
	p.round, p.began = renew.Round, arrived
}

// lateness returns how long a round trip now takes at least. The server may say less, since its renewals stand in its link's queue too.
// Heard is when the latest arrived, and interval how long the server may have waited to send one.
func (p *serverPath) lateness(heard clock.Instant, interval time.Duration) time.Duration {
	return max(heard.Sub(cmp.Or(p.began, heard)), p.last-interval)
}

// distanceOf returns the distance of the server at an address, or zero if it is unknown.
func (j Judge) distanceOf(address ids.Address) time.Duration {
	if s := j.catalog.Servers[address]; s != nil && j.byIncarnation[s.Incarnation] != nil {
		return j.byIncarnation[s.Incarnation].path.distance
	}
	return 0
}
