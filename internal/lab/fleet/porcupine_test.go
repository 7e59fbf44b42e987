package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/history/historytest"
)

// tick is the step of time in these histories. It makes some calls slow, so that the sampler keeps excerpts.
const tick = 500 * ms

// acceptedByFleet gives each client's calls to a machine with a clock of its own, which it knows to within
// uncertainty, and reports whether the merged reports find nothing wrong.
func acceptedByFleet(t *testing.T, seed uint64, calls []history.Call, uncertainty time.Duration) bool {
	random := rand.New(rand.NewPCG(seed, 1))
	var reports []*Report
	for share := range historytest.Clients {
		behind := time.Duration(random.Int64N(int64(4*tick))) - 2*tick
		low := behind - time.Duration(random.Int64N(int64(uncertainty)))
		var own []history.Call
		for _, call := range calls {
			if int(call.Client) == share {
				call.Due, call.Sent, call.Received = call.Due-behind, call.Sent-behind, call.Received-behind
				own = append(own, call)
			}
		}
		reports = append(reports, reportOf(t, share, offsets{bounds: []clockBound{{0, low, low + uncertainty}}}, roomy, own...))
	}
	return merged(t, reports...).Verdict == nil
}

func TestMergedReportsAgreeWithPorcupine(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it writes and reads back about a thousand reports")
	}
	const histories = 200
	clean := 0
	for seed := range uint64(histories) {
		calls := historytest.Random(seed, tick)
		want := historytest.Linearizable(calls)
		if got := acceptedByFleet(t, seed, calls, ms); got != want {
			t.Fatalf("seed %d: with good clocks the fleet accepts: %t, and Porcupine: %t; %v", seed, got, want, calls)
		}
		if !want {
			continue
		}
		clean++
		if !acceptedByFleet(t, seed, calls, 3*tick) {
			t.Fatalf("seed %d: poor clocks invented a violation in %v", seed, calls)
		}
	}
	t.Logf("%d of %d histories were clean", clean, histories)
	if clean < histories/4 || clean > histories*3/4 {
		t.Error("the histories were too one-sided to show agreement")
	}
}

// A sample may miss a violation, but must not invent one, as it would by keeping a call twice.
func TestASampleOfAHistoryThatPorcupineAcceptsIsAccepted(t *testing.T) {
	partial := 0
	for seed := range uint64(2000) {
		calls := historytest.Random(seed, tick)
		if !historytest.Linearizable(calls) {
			continue
		}
		sampler := newSampler(slices.Clone(calls), seed, 3*tick)
		for room := range fairParts*len(calls) + 1 {
			kept, _ := sampler.choose(room)
			if violation := history.Check(kept); violation != nil {
				t.Fatalf("seed %d, with room for %d calls: %v", seed, room, violation)
			}
			if len(kept) > 1 && len(kept) < len(calls) {
				partial++
			}
		}
	}
	if partial < 1000 {
		t.Errorf("only %d samples left anything out", partial)
	}
}
