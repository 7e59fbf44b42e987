package history_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/history/historytest"
)

const histories = 20_000

// A checker reports whether a history keeps the promises.
type checker func([]history.Call) bool

func check(calls []history.Call) bool { return history.Check(calls) == nil }

// disagreement returns the seed of the first history on which a checker and Porcupine differ.
func disagreement(accepts checker) (seed uint64, found bool) {
	for seed := range uint64(histories) {
		calls := historytest.Random(seed, time.Second)
		if historytest.Linearizable(calls) != accepts(calls) {
			return seed, true
		}
	}
	return 0, false
}

func TestCheckAgreesWithPorcupine(t *testing.T) {
	verdicts := map[history.Kind]int{}
	seed, found := disagreement(func(calls []history.Call) bool {
		verdict := cmp.Or(history.Check(calls), &history.Violation{Kind: "clean"}).Kind
		verdicts[verdict]++
		return verdict == "clean"
	})
	if found {
		calls := historytest.Random(seed, time.Second)
		t.Fatalf("seed %d: Check = %v, and Porcupine disagrees, on %v", seed, history.Check(calls), calls)
	}
	t.Log(verdicts)
	if min(verdicts["clean"], verdicts[history.Duplicate], verdicts[history.Backward]) < histories/10 || verdicts[history.Malformed] > 0 {
		t.Errorf("the histories were too one-sided to show agreement: %v", verdicts)
	}
}

// misreading returns a checker that misreads every call in some way.
func misreading(misread func(*history.Call)) checker {
	return func(calls []history.Call) bool {
		for i := range calls {
			misread(&calls[i])
		}
		return check(calls)
	}
}

// overlooking returns a checker that reports no violation of one kind.
func overlooking(kind history.Kind) checker {
	return func(calls []history.Call) bool {
		violation := history.Check(calls)
		return violation == nil || violation.Kind == kind
	}
}

// neighboursOnly compares each answer only with the next larger one of its tenant.
func neighboursOnly(calls []history.Call) bool {
	calls = slices.DeleteFunc(calls, func(c history.Call) bool { return c.Outcome != history.Issued })
	slices.SortFunc(calls, func(a, b history.Call) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.First, b.First))
	})
	for i := 1; i < len(calls); i++ {
		if !check(calls[i-1 : i+1]) {
			return false
		}
	}
	return true
}

func TestPorcupineDisagreesWithEveryBrokenChecker(t *testing.T) {
	for flaw, broken := range map[string]checker{
		"overlooks duplicates":              overlooking(history.Duplicate),
		"overlooks backward values":         overlooking(history.Backward),
		"compares only neighbours":          neighboursOnly,
		"sees only a range's first value":   misreading(func(c *history.Call) { c.Count = 1 }),
		"takes a range for one too long":    misreading(func(c *history.Call) { c.Count++ }),
		"puts all tenants in one order":     misreading(func(c *history.Call) { c.Tenant = 0 }),
		"judges each client alone":          misreading(func(c *history.Call) { c.Tenant = c.Tenant*historytest.Clients + uint64(c.Client) }),
		"orders calls that only touch":      misreading(func(c *history.Call) { c.Sent, c.Received = c.Sent+1, max(c.Received, c.Sent+1) }),
		"times a call from when it was due": misreading(func(c *history.Call) { c.Sent = c.Due }),
		"believes calls that gave up":       misreading(func(c *history.Call) { c.Outcome = history.Issued }),
		"compares values as signed numbers": misreading(func(c *history.Call) { c.First ^= 1 << 63 }),
	} {
		seed, found := disagreement(broken)
		if !found {
			t.Errorf("no history exposes a checker that %s", flaw)
		}
		t.Logf("seed %d exposes a checker that %s", seed, flaw)
	}
}
