package catalog

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Release 0.2.0 lets a log hold 16,000 such commands.
func TestSmallCommandOnAHugeGroupCopiesLittleOfIt(t *testing.T) {
	const tenants, commands = 230_000, 1000
	s := formed(t, "a", "b", "c")
	s.apply = s.Apply
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 1, Tenants: tenants}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for tenant := range ids.TenantID(commands) {
		s.ask(create(1, 1<<40+tenant))
	}
	runtime.ReadMemStats(&after)
	if bytes := (after.TotalAlloc - before.TotalAlloc) / commands; bytes > tenants || s.TenantList(1).Len() != tenants+commands {
		t.Errorf("each creation took %d bytes, and the group has %d tenants", bytes, s.TenantList(1).Len())
	}
}

// Release 0.1.0 lets a log hold more such deletions than these. This build would have compacted them away.
func TestLongestLogOfAnEarlierReleaseIsReplayedInTime(t *testing.T) {
	knownbug.OnlyOnRequest(t) // O173. A quick machine passes.
	s := formed(t, "a", "b", "c")
	s.apply = s.Apply
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 2000, Tenants: 2000}})
	tenants, r := make([]ids.TenantID, 3_000_000), rand.New(rand.NewPCG(1, 2))
	for i := range tenants {
		tenants[i] = ids.TenantID(r.Uint64())
	}
	for some := range slices.Chunk(tenants, MaxCommandTenants) {
		s.do(create(0, some...))
	}
	s.Version = version.First
	began := time.Now()
	for some := range slices.Chunk(tenants[:1_000_000], 4000) {
		s.do(remove(some...))
	}
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("the commands took %v", took)
	}
}
