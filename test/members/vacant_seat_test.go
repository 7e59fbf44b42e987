package members

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The last release that could form an odd store.
const releaseWithOddStores = "../testdata/releases/v0.1.0"

// voters returns the addresses of the members that vote.
func voters(r *rig.Rig) (addresses []string) {
	for _, m := range rig.Printed[cluster.Status](r, "status").Store.Members {
		if m.Voter {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

func TestOneCommandGoesFromFourMembersToSixAndAnotherBack(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	first, a, b := r.Store(), r.StartMember(), r.StartMember()
	b.Args[slices.Index(b.Args, "--peers")+1] += "," + a.Address
	r.Must(a.Start())
	r.Must(b.Start())
	r.Operate("member add %s %s --dry-run", a.Address, b.Address)
	rig.Rejects(t, r.Cluster, "member add 127.0.0.1:1 "+a.Address+" "+b.Address, "the most")
	rig.Rejects(t, r.Cluster, "member remove "+first[0]+" "+first[1], "the fewest")
	r.HasVoters(4)

	for range 2 {
		r.Operate("member add %s %s", a.Address, b.Address)
	}
	rig.Eventually(t, "six members vote", func() bool { return len(voters(r)) == 6 })
	for range 2 {
		r.Operate("member remove %s %s", a.Address, b.Address)
	}
	r.HasVoters(4)
}

func TestLoneRemovalSaysWhatItCostsBeforeItActs(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	followers := rig.Without(r.Members(), r.Leader())
	followers[0].Kill() // So the removal cannot go ahead.
	rig.Eventually(t, "the member is missed", func() bool { return len(voters(r)) == 3 })
	remove := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, "member", "remove", followers[1].Address, "--timeout", "3s", "--store", r.StoreFlag())
	if said, err := remove.CombinedOutput(); err == nil || !strings.Contains(string(said), "all service stops while any of them is down") {
		t.Errorf("the command ended with %v, and said: %s", err, said)
	}
	r.Restart(followers[0])
	r.HasVoters(4)
}

func TestReplacementIsSafeToRepeatAndRefusesAMistypedAddress(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	old, kept := r.Members()[0], r.Members()[1]
	old.Kill()
	r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), old))
	r.Operate("member replace %s %s", old.Address, r.Members()[3].Address)

	spare := r.StartMember()
	r.Must(spare.Start())
	rig.Rejects(t, r.Cluster, "member replace 127.0.0.1:1 "+spare.Address, "not among the store's members")
	rig.Rejects(t, r.Cluster, "member replace "+kept.Address+" "+r.Members()[2].Address, "is a member already")
	rig.Rejects(t, r.Cluster, "member replace "+kept.Address+" "+kept.Address, "named twice")
	rig.Rejects(t, r.Cluster, "member replace "+kept.Address+" 127.0.0.1:1 --timeout 7s", "hears nothing from 127.0.0.1:1")
	r.HasVoters(4)
}

func TestDeadMemberAndLeaderAreReplacedUnderLoadAndTLS(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Ahead: true})
	dead := r.Leader()
	dead.Kill()
	r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), dead))
	r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), r.Leader()))
	r.HasVoters(4)
	r.Leader().Kill()
	r.Primary(1).Kill()
}

func TestTrustClocksIsRefusedWithTheUpgradeStep(t *testing.T) {
	t.Parallel()
	for flag, variable := range map[string]string{"--trust-clocks": "TSO_TRUST_CLOCKS=", "--strict": "TSO_TRUST_CLOCKS=true"} {
		store := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, rig.Words("store --listen 127.0.0.1:1 --peers 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 --data %s %s", t.TempDir(), flag)...)
		store.Env = []string{variable}
		if said, err := store.CombinedOutput(); err == nil || !strings.Contains(string(said), "make it 4 or 6 with the old build's `tso member add`") {
			t.Errorf("with %s and %s, the member ended with %v, and said: %s", flag, variable, err, said)
		}
	}
}

func TestReleasedOddStoreOpensAndIsMadeEven(t *testing.T) {
	released, _ := rig.BuildRelease(t, releaseWithOddStores)
	t.Parallel()
	for flag, members := range map[string]int{"--trust-clocks": 3, "--strict": 5} {
		t.Run(flag, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released, Members: members, MemberFlags: []string{flag}}, Ahead: true})
			r.RestartAllAs(rig.Binary)
			r.ServesAll()

			newcomer := r.StartMember()
			rig.UseBuild(rig.Binary, newcomer)
			r.Must(r.AddMember(rig.Deadline(t, rig.Patience), newcomer))
			r.HasVoters(members + 1)
			r.Finalize()
			r.Leader().Kill()
			r.Primary(1).Kill()
			r.ServesAll()
		})
	}
}

func TestReleasedStoreOfSixRollsBothWaysWhileItShrinks(t *testing.T) {
	released, _ := rig.BuildRelease(t, "../testdata/releases/v0.4.0")
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released, Members: 6}, Ahead: true})
	r.Roll(rig.Binary, r.ServesAll)
	r.Roll(released, r.ServesAll)
	for _, p := range r.Members()[:3] { // The builds are mixed while the store is odd.
		p.Kill()
		p.Binary = rig.Binary
		r.Restart(p)
	}
	r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), r.Members()[0]))
	r.Roll(rig.Binary, r.ServesAll)

	dead := rig.Without(r.Members(), r.Leader())[0]
	dead.Kill()
	rig.Rejects(t, r.Cluster, "member remove "+dead.Address+" --timeout 7s", "--destroyed")
	r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), dead))
	r.Finalize()
	r.ServesAll()
}
