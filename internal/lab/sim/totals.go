package sim

import (
	"fmt"
	"time"
)

// Totals sums the results of many runs.
type Totals struct {
	Runs, Failures, Owed, Excused, UndidAdvances, SecondStores int
	Events, Faults, Restores, Issued                           int
	MemberChanges                                              uint64
	Simulated                                                  time.Duration

	longest Result // The run with the longest wait.
}

// Add counts one run.
func (t *Totals) Add(r Result) {
	count := func(n *int, counts bool) {
		if counts {
			*n++
		}
	}
	t.Runs++
	count(&t.Failures, r.Err != nil)
	count(&t.Owed, r.Owed)
	count(&t.Excused, r.Excused)
	count(&t.UndidAdvances, r.UndidAdvance)
	count(&t.SecondStores, r.SecondStore)
	t.Events += r.Events
	t.Faults += r.Faults
	t.Restores += r.Restores
	t.Issued += r.Issued
	t.MemberChanges += r.MemberChanges
	t.Simulated += r.Simulated
	if r.Longest.Length > t.longest.Longest.Length {
		t.longest = r
	}
}

func (t Totals) String() string {
	text := fmt.Sprintf("%d runs, %d failed; %v simulated, %d events, %d faults, %d changes of members, %d restored members, %d calls served; "+
		"service was owed at the end of %d, %d restarted the store from old disks, %d undid an advance, and %d started a second store",
		t.Runs, t.Failures, t.Simulated.Round(time.Second), t.Events, t.Faults, t.MemberChanges, t.Restores, t.Issued, t.Owed, t.Excused, t.UndidAdvances, t.SecondStores)
	if r := t.longest; r.Longest.Length != 0 {
		text += fmt.Sprintf("; the longest wait was %v, in seed %d", r.Longest, r.Seed)
	}
	return text
}
