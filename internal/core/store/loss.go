package store

import (
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
)

// A server that loses a third of its messages holds a lease often enough to keep its groups, and serves
// their tenants only by luck. So it is suspected too, if one server in clearOneIn loses next to nothing.
const (
	lossyShare = 0.22
	clearShare = 0.03
	clearOneIn = 5
	crowdShare = 0.33 // While many are unwell, the cause may be load.

	lossWindow = 24 // In renewal intervals.
	// longestLoss keeps one cut, which is judged as silence, from passing for steady loss.
	longestLoss = 3
)

// loss is the share of a server's recent routine renewals that did not reach us.
type loss float64

// note takes in a renewal that skipped some rounds. Rounds in between the routine ones overtake each
// other, and a stalled server skips none, so a loss needs both a skip and a wait.
func (l *loss) note(skipped lease.Round, elapsed, interval time.Duration) {
	intervals := min(float64(elapsed)/float64(interval), longestLoss+1)
	lost := max(min(float64(skipped), intervals-1), 0)
	*l += loss((lost - float64(*l)*intervals) / lossWindow)
}

func (l loss) excessive(inCrowd bool) bool { return l > crowdShare || l > lossyShare && !inCrowd }
