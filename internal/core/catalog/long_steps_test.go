package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// expectWithinALease fails if the quickest of three runs of a step outlasts the shortest lease. Each is prepared anew.
func expectWithinALease(t *testing.T, prepare func() (step func())) {
	const shortestLease = 30 * time.Millisecond
	quickest := time.Hour
	for range 3 {
		step := prepare()
		began := time.Now()
		step()
		quickest = min(quickest, time.Since(began))
	}
	if quickest > shortestLease {
		t.Errorf("the step holds its process up for %v", quickest)
	}
}

func TestLargestCreateHoldsNoProcessUpAmongMillionsOfTenants(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow, and depends on the machine's speed.
	s, random := formed(t, "a", "b", "c"), rand.New(rand.NewPCG(1, 1))
	s.apply, s.kept = s.Apply, nil
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 2000, Tenants: 2000}})
	prepare := func() func() {
		tenants := randomTenants(random, MaxCommandTenants)
		return func() { s.succeeded(s.ask(create(0, tenants...))) }
	}
	for range 20 {
		prepare()()
	}
	expectWithinALease(t, prepare)
}

func randomTenants(random *rand.Rand, count int) []ids.TenantID {
	tenants := make([]ids.TenantID, count)
	for i := range tenants {
		tenants[i] = ids.TenantID(random.Int64())
	}
	slices.Sort(tenants)
	return tenants
}
