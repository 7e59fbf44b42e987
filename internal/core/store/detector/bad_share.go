package detector

import (
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
)

// badShare is a moving average of the share of a server's renewals that were bad.
type badShare float64

// add takes in a renewal that arrived some time after the previous one. A renewal stands for that time, so that the
// extra rounds between routine ones add no weight; but only for the rounds that were sent in it, and for a few at
// most, since silence is judged separately.
func (b *badShare) add(bad bool, elapsed, length time.Duration, rounds lease.Round) {
	interval := lease.RetryInterval(length)
	weight := badShare(min(elapsed, time.Duration(min(rounds, averagedRenewals))*interval, lease.Overdue(length))) / badShare(averagedRenewals*interval)
	*b -= *b * weight
	if bad {
		*b += weight
	}
}

// worseThan reports whether a server does worse than another by more than chance explains. Averages are noisier the
// more is lost everywhere, so one renewal of the server is compared with six in a row of the other. If nearly all
// renewals of both are bad, that would magnify the least difference, so the shares must also differ by the margin.
func (b badShare) worseThan(other, margin badShare) bool {
	threeGood := (1 - other) * (1 - other) * (1 - other)
	return 1-b < (1-margin)*threeGood*threeGood && b-other > margin
}
