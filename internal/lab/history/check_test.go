package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// got is an answered call of tenant 1.
func got(first uint64, count uint32, sent, received time.Duration) Call {
	return Call{Tenant: 1, First: first, Count: count, Due: sent, Sent: sent, Received: received}
}

// honest is a history of an oracle that takes each value at some instant inside its call.
func honest(random *rand.Rand, size int, tenants uint64) []Call {
	calls := make([]Call, size)
	next := uint64(1)
	for i := range calls {
		instant := time.Duration(i)
		call := got(next, 1+random.Uint32N(3), instant-time.Duration(random.IntN(5)), instant+time.Duration(random.IntN(5)))
		call.Tenant, call.Client = 1+random.Uint64N(tenants), random.Uint32N(8000)
		next += uint64(call.Count) + random.Uint64N(4)
		calls[i] = call
	}
	return calls
}

func kindOf(v *Violation) Kind {
	if v == nil {
		return ""
	}
	return v.Kind
}

func TestCheckJudgesEachScenario(t *testing.T) {
	otherTenant, unanswered := got(10, 1, 5, 6), got(0, 1, 5, 6)
	otherTenant.Tenant, unanswered.Outcome = 2, GaveUp
	for _, scenario := range []struct {
		name  string
		calls []Call
		want  Kind
	}{
		{"nobody asks", nil, ""},
		{"ranges touch", []Call{got(10, 5, 1, 2), got(15, 1, 3, 4)}, ""},
		{"concurrent calls cross", []Call{got(11, 1, 1, 3), got(10, 1, 2, 4)}, ""},
		{"the clock cannot tell which came first", []Call{got(11, 1, 1, 2), got(10, 1, 2, 3)}, ""},
		{"two tenants share a value", []Call{got(10, 1, 1, 2), otherTenant}, ""},
		{"a caller gives up", []Call{got(10, 1, 1, 2), unanswered}, ""},
		{"the very last value", []Call{got(math.MaxUint64, 1, 1, 2)}, ""},
		{"concurrent calls share a value", []Call{got(10, 1, 1, 4), got(10, 1, 2, 3)}, Duplicate},
		{"a value ends another's range", []Call{got(10, 5, 1, 2), got(14, 1, 3, 4)}, Duplicate},
		{"a stalled primary wakes and answers", []Call{got(10, 1, 1, 2), got(900, 1, 3, 4), got(11, 1, 5, 6)}, Backward},
		{"a slow call lies between the pair", []Call{got(12, 1, 1, 2), got(11, 1, 0, 9), got(10, 1, 3, 4)}, Backward},
		{"an empty range", []Call{got(10, 0, 1, 2)}, Malformed},
		{"a range wraps around", []Call{got(math.MaxUint64, 2, 1, 2)}, Malformed},
		{"an answer before its question", []Call{got(10, 1, 2, 1)}, Malformed},
	} {
		if v := Check(scenario.calls); kindOf(v) != scenario.want {
			t.Errorf("%s: Check = %v; want %q", scenario.name, v, scenario.want)
		}
	}
}

func TestOneBadAnswerAmongManyIsFoundAndShown(t *testing.T) {
	calls := honest(rand.New(rand.NewPCG(1, 1)), 100_000, 50)
	if v := Check(calls); v != nil {
		t.Fatalf("an honest history was refused: %v", v)
	}
	repeated, late := calls[50_000], calls[50_000]
	late.Sent, late.Received = time.Hour, 2*time.Hour
	for want, planted := range map[Kind][]Call{
		Duplicate: append(slices.Clone(calls), repeated),
		Backward:  slices.Concat(calls[:50_000], []Call{late}, calls[50_001:]),
	} {
		v := Check(planted)
		if kindOf(v) != want || v.B.First != repeated.First {
			t.Fatalf("Check = %v; want the %s at %d", v, want, repeated.First)
		}
		if text := v.Error(); !strings.Contains(text, v.A.String()) || !strings.Contains(text, v.B.String()) {
			t.Errorf("the message does not show the pair: %s", text)
		}
	}
}

// breaks is the two promises, word for word.
func breaks(a, b Call) bool {
	if a.Tenant != b.Tenant || a.Outcome != Issued || b.Outcome != Issued {
		return false
	}
	shareValue := a.First <= b.last() && b.First <= a.last()
	return shareValue || a.Received < b.Sent && b.First <= a.last()
}

func bruteForce(calls []Call) (violated bool) {
	for i, a := range calls {
		for j, b := range calls {
			violated = violated || i != j && breaks(a, b)
		}
	}
	return violated
}

func TestCheckAgreesWithComparingEveryPair(t *testing.T) {
	verdicts := map[Kind]int{}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		calls := honest(random, 2+random.IntN(20), 2)
		for range random.IntN(3) {
			call := &calls[random.IntN(len(calls))]
			call.First, call.Outcome = random.Uint64N(80), Outcome(random.IntN(5)/4)
		}
		random.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
		v := Check(calls)
		if want := bruteForce(calls); (v != nil) != want || v != nil && !breaks(v.A, v.B) {
			t.Fatalf("seed %d: Check = %v; comparing every pair says violated = %v", seed, v, want)
		}
		verdicts[kindOf(v)]++
	}
	if min(verdicts[""], verdicts[Duplicate], verdicts[Backward]) < 1000 {
		t.Errorf("the histories were too one-sided to show agreement: %v", verdicts)
	}
}

func TestLongestWaitCountsFromDueAndIncludesTheUnanswered(t *testing.T) {
	sentLate := Call{Tenant: 1, Due: 0, Sent: 8, Received: 9}
	unanswered := Call{Tenant: 2, Due: 5, Sent: 5, Received: 25, Outcome: GaveUp}
	waits := LongestWaits([]Call{got(1, 1, 0, 3), sentLate, unanswered, got(2, 1, 10, 12)})
	if longest := waits.Longest(); longest != unanswered {
		t.Errorf("Longest = %v; want %v", longest, unanswered)
	}
	if longest := waits.LongestAmong(func(tenant uint64) bool { return tenant == 1 }); longest != sentLate {
		t.Errorf("tenant 1's longest = %v; want %v", longest, sentLate)
	}
}

func BenchmarkCheckTenMillionCalls(b *testing.B) {
	calls := honest(rand.New(rand.NewPCG(1, 1)), 10_000_000, 40_000)
	for b.Loop() {
		if v := Check(calls); v != nil {
			b.Fatal(v)
		}
	}
}
