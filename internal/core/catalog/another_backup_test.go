package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
)

// The old cluster's clocks jump ahead, before both of its backups or between them, and may be put right. Each backup is
// restored in turn, the second with the value that the first restore printed.
func TestAnyBackupIsRestoredAboveAnyOtherWithTheValueThatWasPrinted(t *testing.T) {
	const jump = 24 * hour
	for _, story := range []string{"jump right save save", "save jump right save", "save jump save", "jump save right save", "jump save save"} {
		for _, age := range []stamp.Timestamp{stamp.Second, hour, 100 * hour} {
			for _, lifetime := range []stamp.Timestamp{0, stamp.Second, hour, 100 * hour} {
				for which := range 2 {
					t.Run(fmt.Sprint(story, " ", age/stamp.Second, " ", lifetime/stamp.Second, " ", which), func(t *testing.T) {
						old := small(t)
						first := old.successor()
						backups := old.backUpAroundAJump(story, jump, age, first)
						b, other := backups[which], backups[1-which]

						var told stamp.Timestamp
						if story != "jump right save save" { // Otherwise both backups know of the jump.
							told = first.now + RestoreSlack + jump
						}
						var printed stamp.Timestamp
						if b.Advances(told) {
							printed = b.AdvancedToAfter(told, first.now)
						}
						first.restoreAsAMember(Operation{Backup: b, To: told, Force: b.Time > first.now+RestoreSlack})
						first.wait(lifetime)
						first.runFlatOut()

						second := first.successor()
						second.restoreAsAMember(Operation{Backup: other, To: printed, Force: other.Time > second.now+RestoreSlack})
						second.startsAbove(first)
					})
				}
			}
		}
	}
}

// backUpAroundAJump follows a story, and lets so much time pass after each backup, for s and for its successor.
func (s *fixture) backUpAroundAJump(story string, jump, age stamp.Timestamp, successor *fixture) (backups []*Backup) {
	for step := range strings.FieldsSeq(story) {
		switch step {
		case "jump":
			s.now += jump
			s.wait(0)
		case "right":
			s.now -= jump
			s.wait(0)
		case "save":
			backups = append(backups, s.backup())
			s.wait(age)
			successor.wait(age)
		}
	}
	return backups
}

func TestPlainRestoreAmountsToNoAdvance(t *testing.T) {
	s := small(t)
	s.runFlatOut()
	if s.backup().Advances(0) {
		t.Error("a restart's lead counts as an advance")
	}
}
