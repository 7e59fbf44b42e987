package restart

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// majorities is written out, so that these tests do not rest on package quorum.
var majorities = map[int]int{3: 3, 4: 3, 5: 4, 6: 4}

// everyStore yields every combination of disks, for every size of store. No member has had its start confirmed.
func everyStore() iter.Seq[Members] {
	return func(yield func(Members) bool) {
		for size := range majorities {
			members := make(Members, size)
			var fill func(i int) bool
			fill = func(i int) bool {
				if i == size {
					return yield(members)
				}
				for disk := OutOfReach; disk <= MarkedCopy; disk++ {
					members[i] = Member{Address: ids.Address(rune('a' + i)), Disk: disk, SinceStart: time.Hour, Saves: true}
					if !fill(i + 1) {
						return false
					}
				}
				return true
			}
			if !fill(0) {
				return
			}
		}
	}
}

func with(members Members, disks ...Disk) int {
	return members.count(func(m Member) bool { return slices.Contains(disks, m.Disk) })
}

func witnesses(n int) func() int { return func() int { return n } }

func TestAMemberEntersJustIfAMajorityOfDisksIsInReachAndNothingElseHoldsItBack(t *testing.T) {
	for members := range everyStore() {
		enough, all := with(members, Original, Copy, MarkedCopy) >= majorities[len(members)], with(members, OutOfReach) == 0
		for flags := range 1 << 7 {
			flag := func(bit int) bool { return flags>>bit&1 == 1 }
			e := Entry{Blank: flag(0), Needed: flag(1), TestsDisk: flag(2), AfterOutage: flag(3), Stretch: ListenTime}
			if flag(4) {
				e.Stretch = AbsentWait
			}
			f := Facts{Members: members, Strict: flag(5), Barred: flag(6), Entry: &e}
			possible := enough && !e.Blank && !f.Barred && (all || !f.Strict)
			waited := e.Stretch == AbsentWait || all && !e.AfterOutage
			if got := Decide(f); got.Possible() != possible || (got == Go) != (possible && waited && e.Needed && !e.TestsDisk) {
				t.Fatalf("verdict %d for %+v, %+v", got, f, e)
			}
		}
	}
}

// Two majorities share two members. So a restart is safe while all but one of some majority's disks are beyond doubt.
func TestCopiesHoldARestartJustIfItNeedsTwoThatNoMarksSpeakFor(t *testing.T) {
	for members := range everyStore() {
		majority, copies := majorities[len(members)], with(members, Copy)
		safe := copies < 2 || with(members, Original, MarkedCopy)+1 >= majority
		mayOnlyLag := len(members)-copies >= majority && with(members, MarkedCopy) > 0
		want := copies
		if safe || mayOnlyLag {
			want = 0
		}
		if got := members.CopiesInDoubt(); len(got) != want {
			t.Fatalf("%v are in doubt among %+v", got, members)
		}
	}
}

func TestOnlyTheLatestLogWinsAndOnlyWithoutWitnesses(t *testing.T) {
	for flags := range 1 << 5 {
		flag := func(bit int) bool { return flags>>bit&1 == 1 }
		c, against := Candidate{Outdone: flag(0), SeesAll: flag(1)}, flags>>2&1
		f := Facts{Strict: flag(3), Barred: flag(4), Witnesses: witnesses(against), Candidate: &c}
		if got := Decide(f); (got == Go) != (!c.Outdone && against == 0 && !f.Barred && (c.SeesAll || !f.Strict)) {
			t.Errorf("verdict %d for %+v, %+v and %d witnesses", got, f, c, against)
		}
	}
}

func TestTheWaitBeforeARestart(t *testing.T) {
	old := Member{Disk: Original, SinceStart: time.Hour, Saves: true}
	young, full, running, absent, empty := old, old, old, Member{}, Member{Disk: Empty, SinceStart: time.Hour, Saves: true}
	young.SinceStart, full.Saves, running.Running = AbsentWait, false, true
	inTouch := running
	inTouch.InTouch = true
	for name, c := range map[string]struct {
		members   Members
		entry     Entry
		witnesses int
		want      Verdict
	}{
		"a new store listens":                  {Members{empty, empty, empty, empty}, Entry{Forming: true, Stretch: ListenTime - 1}, 0, TooSoon},
		"and then forms":                       {Members{empty, empty, empty, empty}, Entry{Forming: true, Stretch: ListenTime}, 0, Go},
		"unless a server remembers another":    {Members{empty, empty, empty, empty}, Entry{Forming: true, Stretch: time.Hour}, 1, Witnessed},
		"two that ran on have every entry":     {Members{inTouch, inTouch, old, absent}, Entry{Stretch: ListenTime}, 0, Go},
		"unless they were out of touch":        {Members{inTouch, running, old, absent}, Entry{Stretch: ListenTime}, 0, TooSoon},
		"a running majority may yet elect":     {Members{inTouch, inTouch, inTouch, old}, Entry{Stretch: ListenTime}, 0, TooSoon},
		"stretches add up":                     {Members{old, old, old, absent}, Entry{Stretch: ListenTime, Earlier: AbsentWait}, 0, Go},
		"but the last must be long enough":     {Members{old, old, old, absent}, Entry{Stretch: ListenTime - 1, Earlier: AbsentWait}, 0, TooSoon},
		"and a majority must have run so long": {Members{old, old, young, absent}, Entry{Stretch: ListenTime, Earlier: AbsentWait}, 0, TooSoon},
		"a slow clock is waited out":           {Members{old, old, young, absent}, Entry{Stretch: AbsentWait, ClockDoubt: time.Second}, 0, TooSoon},
		"by the members that have run":         {Members{old, old, old, young}, Entry{Stretch: AbsentWait, ClockDoubt: time.Second}, 0, Go},
		"one full disk is spare":               {Members{old, old, old, full}, Entry{Stretch: AbsentWait}, 0, Go},
		"two are not":                          {Members{old, old, full, full}, Entry{Stretch: AbsentWait}, 0, CannotSave},
	} {
		c.entry.Needed = true
		if got := Decide(Facts{Members: c.members, Witnesses: witnesses(c.witnesses), Entry: &c.entry}); got != c.want {
			t.Errorf("%s: verdict %d; want %d", name, got, c.want)
		}
	}
}
