package history

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCheckBoundsAgreesWithAComparisonOfEveryPair(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	interval := func() (sent, received time.Duration) {
		sent = time.Duration(r.IntN(10))
		return sent, sent + time.Duration(r.IntN(4))
	}
	verdicts := map[bool]int{}
	for range 20_000 {
		calls, bounds := make([]Call, r.IntN(4)), make([]Bounds, r.IntN(5))
		for i := range calls {
			calls[i] = Call{Tenant: uint64(i), First: 3 + r.Uint64N(8), Count: 1 + r.Uint32N(2), Outcome: Outcome(r.IntN(5) / 4)}
			calls[i].Sent, calls[i].Received = interval()
		}
		broken := false
		for i := range bounds {
			b := &bounds[i]
			b.Min, b.Max = r.Uint64N(7), 8+r.Uint64N(7)
			b.Sent, b.Received = interval()
			for _, c := range calls {
				broken = broken || c.Outcome == Issued && (c.Sent > b.Received && c.First <= b.Min || c.Received < b.Sent && c.last() > b.Max)
			}
		}
		if err := CheckBounds(calls, bounds); (err != nil) != broken {
			t.Fatalf("got %v for\n%v\n%v", err, calls, bounds)
		}
		verdicts[broken]++
	}
	if verdicts[true] < 1000 || verdicts[false] < 1000 {
		t.Errorf("the histories were too much alike: %v", verdicts)
	}
}
