package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// The last release that could form an odd store.
const releaseWithOddStores = "testdata/releases/v0.1.0"

// voters returns the addresses of the members that vote.
func (r *rig) voters() (addresses []string) {
	for _, m := range printed[cluster.Status](r, "status").Store.Members {
		if m.Voter {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

func TestOneCommandGoesFromFourMembersToSixAndAnotherBack(t *testing.T) {
	r := start(t, shape{ahead: true})
	first, a, b := r.Store(), r.newMember(), r.newMember()
	b.Args[slices.Index(b.Args, "--peers")+1] += "," + a.Address
	r.must(a.Start())
	r.must(b.Start())
	r.run("member add %s %s --dry-run", a.Address, b.Address)
	rejects(t, r.Cluster, "member add 127.0.0.1:1 "+a.Address+" "+b.Address, "the most")
	rejects(t, r.Cluster, "member remove "+first[0]+" "+first[1], "the fewest")
	r.hasVoters(4)

	for range 2 {
		r.run("member add %s %s", a.Address, b.Address)
	}
	eventually(t, "six members vote", func() bool { return len(r.voters()) == 6 })
	for range 2 {
		r.run("member remove %s %s", a.Address, b.Address)
	}
	r.hasVoters(4)
}

func TestLoneRemovalSaysWhatItCostsBeforeItActs(t *testing.T) {
	r := start(t, shape{idle: true})
	followers := without(r.Members(), r.leader())
	followers[0].Kill() // So the removal cannot go ahead.
	eventually(t, "the member is missed", func() bool { return len(r.voters()) == 3 })
	remove := exec.CommandContext(deadline(t, patience), binary, "member", "remove", followers[1].Address, "--timeout", "3s", "--store", r.StoreFlag())
	if said, err := remove.CombinedOutput(); err == nil || !strings.Contains(string(said), "all service stops while any of them is down") {
		t.Errorf("the command ended with %v, and said: %s", err, said)
	}
	r.restart(followers[0])
	r.hasVoters(4)
}

func TestReplacementIsSafeToRepeatAndRefusesAMistypedAddress(t *testing.T) {
	r := start(t, shape{ahead: true})
	old, kept := r.Members()[0], r.Members()[1]
	old.Kill()
	r.must(r.ReplaceMember(deadline(t, patience), old))
	r.run("member replace %s %s", old.Address, r.Members()[3].Address)

	spare := r.newMember()
	r.must(spare.Start())
	rejects(t, r.Cluster, "member replace 127.0.0.1:1 "+spare.Address, "not among the store's members")
	rejects(t, r.Cluster, "member replace "+kept.Address+" "+r.Members()[2].Address, "is a member already")
	rejects(t, r.Cluster, "member replace "+kept.Address+" "+kept.Address, "named twice")
	rejects(t, r.Cluster, "member replace "+kept.Address+" 127.0.0.1:1 --timeout 7s", "hears nothing from that address")
	r.hasVoters(4)
}

func TestDeadMemberAndLeaderAreReplacedUnderLoadAndTLS(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure, ahead: true})
	dead := r.leader()
	dead.Kill()
	r.must(r.ReplaceMember(deadline(t, patience), dead))
	r.must(r.ReplaceMember(deadline(t, patience), r.leader()))
	r.hasVoters(4)
	r.leader().Kill()
	r.primary(1).Kill()
}

func TestTrustClocksIsRefusedWithTheUpgradeStep(t *testing.T) {
	t.Parallel()
	for flag, variable := range map[string]string{"--trust-clocks": "TSO_TRUST_CLOCKS=", "--strict": "TSO_TRUST_CLOCKS=true"} {
		store := exec.CommandContext(deadline(t, patience), binary, words("store --listen 127.0.0.1:1 --peers 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 --data %s %s", t.TempDir(), flag)...)
		store.Env = []string{variable}
		if said, err := store.CombinedOutput(); err == nil || !strings.Contains(string(said), "make it 4 or 6 with the old build's `tso member add`") {
			t.Errorf("with %s and %s, the member ended with %v, and said: %s", flag, variable, err, said)
		}
	}
}

// useThisBuild changes the command line of a released process, as the changelog says.
func useThisBuild(p *cluster.Process) {
	p.Binary, p.Args = binary, slices.DeleteFunc(p.Args, func(arg string) bool { return arg == "--trust-clocks" })
}

// Each restart of a member stops service, since the others count the vacant seat. It must not do so for long.
func TestReleasedStoreOfThreeRollsToThisBuild(t *testing.T) {
	released, _ := buildRelease(t, releaseWithOddStores)
	t.Parallel()
	for _, flag := range []string{"--trust-clocks", "--strict"} {
		t.Run(flag, func(t *testing.T) {
			r := start(t, shape{Config: cluster.Config{Binary: released, Members: 3, MemberFlags: []string{flag}}, ahead: true})
			for _, p := range r.Processes() {
				useThisBuild(p)
				r.restartAs(binary, p)
				r.servesAll()
			}
		})
	}
}

// The released member begins a restart in an era that it wants seconded, and every majority needs its vote.
func TestStoreOfThreeRollsBackToTrustingItsClocks(t *testing.T) {
	released, _ := buildRelease(t, releaseWithOddStores)
	r := start(t, shape{Config: cluster.Config{Binary: released, Members: 3, MemberFlags: []string{"--trust-clocks"}}, ahead: true})
	for _, p := range r.Members() {
		useThisBuild(p)
		r.restartAs(binary, p)
		r.servesAll()
	}
	for _, p := range r.Members() {
		p.Args = append(p.Args, "--trust-clocks")
		r.restartAs(released, p)
		r.servesAll()
	}
}

func TestReleasedLeaderIsGivenNoReplacement(t *testing.T) {
	released, _ := buildRelease(t, releaseWithOddStores)
	r := start(t, shape{Config: cluster.Config{Binary: released}, idle: true})
	replace := exec.CommandContext(deadline(t, patience), binary, words("member replace %s 127.0.0.1:1 --store %s", r.Store()[0], r.StoreFlag())...)
	if said, err := replace.CombinedOutput(); err == nil || !strings.Contains(string(said), "lacks this command") {
		t.Errorf("the command ended with %v, and said: %s", err, said)
	}
	r.hasVoters(4)
}

// The operator has not made the store even before the upgrade, as the changelog asks.
func TestReleasedOddStoreOpensAndIsFinalizedOnlyOnceItIsEven(t *testing.T) {
	released, _ := buildRelease(t, releaseWithOddStores)
	t.Parallel()
	for flag, members := range map[string]int{"--trust-clocks": 3, "--strict": 5} {
		t.Run(flag, func(t *testing.T) {
			r := start(t, shape{Config: cluster.Config{Binary: released, Members: members, MemberFlags: []string{flag}}, ahead: true})
			r.outage(func() {
				killAll(r.Processes())
				for _, p := range r.Processes() {
					useThisBuild(p)
				}
				r.restart(r.Processes()...)
			})
			r.servesAll()
			rejects(t, r.Cluster, "upgrade finalize --dry-run", "only with 4 or 6")
			rejects(t, r.Cluster, "upgrade finalize", "only with 4 or 6")

			newcomer := r.newMember()
			useThisBuild(newcomer)
			r.must(r.AddMember(deadline(t, patience), newcomer))
			r.hasVoters(members + 1)
			r.finalize()
			r.leader().Kill()
			r.primary(1).Kill()
			r.servesAll()
		})
	}
}

func TestReleasedStoreOfSixRollsBothWaysAndIsNotFinalizedWhileAChangeIsUnsettled(t *testing.T) {
	released, _ := buildRelease(t, releaseWithOddStores)
	r := start(t, shape{Config: cluster.Config{Binary: released, Members: 6}, ahead: true})
	r.roll(binary, r.servesAll)
	r.roll(released, r.servesAll)
	for _, p := range r.Members()[:3] { // The builds are mixed, and count an odd store differently.
		p.Kill()
		p.Binary = binary
		r.restart(p)
	}
	r.must(r.RemoveMember(deadline(t, patience), r.Members()[0]))
	r.roll(binary, r.servesAll)

	dead := without(r.Members(), r.leader())[0]
	dead.Kill()
	rejects(t, r.Cluster, "member remove "+dead.Address+" --timeout 7s", "--destroyed")
	rejects(t, r.Cluster, "upgrade finalize", "have yet to save the last change")
	r.must(r.RemoveMember(deadline(t, patience), dead))
	r.finalize()
	r.servesAll()
}
