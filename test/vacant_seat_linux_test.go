package test

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// The release restarts from two members of three in the middle of an advance. So its era names members, and it suspends the tenant.
func TestReleasedStoreThatSuspendedATenantOpensAndServesIt(t *testing.T) {
	released, _ := buildRelease(t, releaseWithOddStores)
	r := startBare(t, cluster.Config{Binary: released, Members: 3, MemberFlags: []string{"--trust-clocks"}})
	target, full := r.get(1)+hour, without(r.Members(), r.leader())[:1]
	r.fillDisks(full...)
	if _, err := r.Run(deadline(t, patience), words("tenant advance 1 --to %d --timeout 2s", target)...); err == nil {
		t.Fatal("two disks of three have confirmed the advance")
	}
	killAll(r.Processes())
	other := r.restartWithout(full, 2)
	r.statusSays("Suspended: tenant 1")

	killAll(r.Processes())
	for _, p := range r.Processes() {
		useThisBuild(p)
	}
	if got := r.restartWithout(nil, 1); got <= target {
		t.Errorf("tenant 1 got %d, and was advanced to %d", got, target)
	}
	newcomer := r.newMember()
	useThisBuild(newcomer)
	r.must(r.AddMember(deadline(t, patience), newcomer))
	r.hasVoters(4)
	r.finalize()
	if first, second := r.get(1), r.get(2); first <= target || second <= other {
		t.Errorf("the tenants got %d and %d, after %d and %d", first, second, target, other)
	}
}
