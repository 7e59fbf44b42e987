package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// send sends datagrams for a minute, and returns the ports that it has used in turn. Each port loses a share of them.
func send(gap time.Duration, loss func(Port, time.Duration) float64) (used []Port) {
	var f Flow
	random := rand.New(rand.NewPCG(1, 2))
	for at := gap; at < time.Minute; at += gap {
		now := clock.Instant(at)
		used = slices.Compact(append(used, f.Port()))
		f.Note(now, now, random.Float64() < loss(f.Port(), at))
	}
	return used
}

func TestFlowLeavesBadPathsAndStaysOnAGoodOne(t *testing.T) {
	for _, gap := range []time.Duration{time.Millisecond, 500 * time.Millisecond} {
		for _, share := range []float64{0.25, 1} {
			used := send(gap, func(port Port, _ time.Duration) float64 {
				if port < 2 {
					return share
				}
				return 0
			})
			if !slices.Equal(used, []Port{0, 1, 0, 2}) {
				t.Errorf("a datagram each %v, of which ports 0 and 1 lose %v, went from %v", gap, share, used)
			}
		}
	}
}

func TestRareLossesAndBriefOutagesMoveNoFlow(t *testing.T) {
	used := send(time.Millisecond, func(_ Port, at time.Duration) float64 {
		if at%(10*time.Second) < 20*time.Millisecond {
			return 1
		}
		return 0.005
	})
	if len(used) > 1 {
		t.Errorf("the flow went from %v", used)
	}
}

func TestLossesFromAnEarlierPortDoNotCountAgainstTheNext(t *testing.T) {
	const delay = 3 * time.Second
	var f Flow
	for sent := clock.Instant(1); sent < clock.Instant(lasting+delay); sent = sent.Add(10 * time.Millisecond) {
		f.Note(sent.Add(delay), sent, true)
	}
	if f.Port() != 1 {
		t.Errorf("the flow is on port %d", f.Port())
	}
}
