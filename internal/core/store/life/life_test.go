package life

import (
	"slices"
	"strings"
	"testing"
)

var transitions = map[string]func(*Cycle){
	"Copy": (*Cycle).Copy, "Enter": (*Cycle).Enter, "Saved": (*Cycle).Saved, "Prove": (*Cycle).Prove,
	"Withdraw": func(c *Cycle) { c.Withdraw(Removed) },
}

func allowed(c *Cycle, transition func(*Cycle)) (ok bool) {
	defer func() { ok = recover() == nil }()
	transition(c)
	return
}

// Every path from a start is tried, so this holds for whatever a replica does.
func TestNoMemberIsProvenWithoutASaveAndAProofSinceItLastWithdrew(t *testing.T) {
	reached := map[State]bool{}
	var explore func(c Cycle, path []string)
	explore = func(c Cycle, path []string) {
		reached[c.State()] = true
		steps := strings.Split(strings.Join(path, " "), "Withdraw")
		sinceStart := steps[len(steps)-1]
		if c.IsProven() != strings.Contains(sinceStart, "Enter Saved Prove") {
			t.Errorf("after %v the member is %v", path, c.State())
		}
		if c.InRaft() && (c.Installing() || !strings.Contains(sinceStart, "Enter Saved")) {
			t.Errorf("after %v the member is in Raft", path)
		}
		for name, transition := range transitions {
			if next := c; len(path) < 9 && allowed(&next, transition) {
				explore(next, append(slices.Clone(path), name))
			}
		}
	}
	explore(Cycle{}, nil)
	if len(reached) != int(Reloading)+1 {
		t.Errorf("only the states %v can be reached", reached)
	}
}

func TestMemberThatHasForgottenSomethingNoLongerVouchesForItsDisk(t *testing.T) {
	for why, vouches := range map[Reason]bool{Removed: true, NeedlessRestart: true, LeftBehind: true, Cloned: false, Halted: false} {
		c := Cycle{state: Proven}
		c.Withdraw(why)
		c.Enter()
		c.Saved()
		c.Withdraw(NeedlessRestart) // A second withdrawal, before it is proven again, changes nothing.
		if c.WasProven() != vouches {
			t.Errorf("a member that withdrew because %s vouches for its disk: %t", why, c.WasProven())
		}
	}
}
