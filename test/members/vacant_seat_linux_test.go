package members

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The release restarts from two members of three in the middle of an advance. So its era names members, and it suspends the tenant.
func TestReleasedStoreThatSuspendedATenantOpensAndServesIt(t *testing.T) {
	released, _ := rig.BuildRelease(t, releaseWithOddStores)
	r := rig.StartBare(t, cluster.Config{Binary: released, Members: 3, MemberFlags: []string{"--trust-clocks"}})
	target, full := r.Get(1)+rig.Hour, rig.Without(r.Members(), r.Leader())[:1]
	r.FillDisks(full...)
	if _, err := r.Run(rig.Deadline(t, rig.Patience), rig.Words("tenant advance 1 --to %d --timeout 2s", target)...); err == nil {
		t.Fatal("two disks of three have confirmed the advance")
	}
	rig.KillAll(r.Processes())
	other := r.RestartWithout(full, 2)
	r.StatusSays("Suspended: tenant 1")

	rig.KillAll(r.Processes())
	for _, p := range r.Processes() {
		rig.UseBuild(rig.Binary, p)
	}
	if got := r.RestartWithout(nil, 1); got <= target {
		t.Errorf("tenant 1 got %d, and was advanced to %d", got, target)
	}
	newcomer := r.StartMember()
	rig.UseBuild(rig.Binary, newcomer)
	r.Must(r.AddMember(rig.Deadline(t, rig.Patience), newcomer))
	r.HasVoters(4)
	r.Finalize()
	if first, second := r.Get(1), r.Get(2); first <= target || second <= other {
		t.Errorf("the tenants got %d and %d, after %d and %d", first, second, target, other)
	}
}
