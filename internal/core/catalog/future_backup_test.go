package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// restoreTwiceFromTheFuture restores a backup that was taken under clocks a day ahead, loses that cluster too, and
// restores the file again. The second --advanced-to comes from the first, and from the time between the two commands.
func restoreTwiceFromTheFuture(t *testing.T, lifetime stamp.Timestamp, advancedTo func(first, since stamp.Timestamp) stamp.Timestamp) {
	old := small(t)
	first := old.successor()
	old.wait(24 * hour)
	b, began := old.backup(), first.now
	first.restoreAsAMember(Operation{Backup: b, To: old.now, Force: true})
	first.wait(lifetime)
	first.runFlatOut()
	second := first.successor()
	second.restoreAsAMember(Operation{Backup: b, To: advancedTo(old.now, second.now-began), Force: true})
	second.startsAbove(first)
}

// docs/recovery.md: give what the old clocks would show now.
func TestBackupFromTheFutureCanBeRestoredTwiceByTheBook(t *testing.T) {
	for _, lifetime := range []stamp.Timestamp{0, stamp.Second, hour, 24 * hour, 100 * hour} {
		restoreTwiceFromTheFuture(t, lifetime, func(first, since stamp.Timestamp) stamp.Timestamp { return first + since })
	}
}

// Until the clock reaches the backup's date, nothing but the operator's word tells how long ago the backup was taken.
func TestSecondRestoreOfABackupFromTheFutureNeedsNoWordOfTheFirst(t *testing.T) {
	if knownbug.Expect(t, `goes back by`) {
		return
	}
	restoreTwiceFromTheFuture(t, hour, func(first, _ stamp.Timestamp) stamp.Timestamp { return first })
}

// The first successor's horizon moves on while the clock has yet to reach either backup's date.
func TestAnotherBackupFromTheFutureIsRestoredAboveTheFirstWithTheValueThatWasPrinted(t *testing.T) {
	for _, lifetime := range []stamp.Timestamp{0, stamp.Second, hour, 24 * hour, 100 * hour} {
		old := small(t)
		first := old.successor()
		old.wait(24 * hour)
		early := old.backup()
		old.wait(stamp.Second)
		late := old.backup()
		printed := late.AdvancedToAfter(old.now+stamp.Second, first.now)
		first.restoreAsAMember(Operation{Backup: late, To: old.now + stamp.Second, Force: true})
		first.wait(lifetime)
		first.runFlatOut()
		second := first.successor()
		second.restoreAsAMember(Operation{Backup: early, To: printed, Force: true})
		second.startsAbove(first)
	}
}

// A capped offset gains nothing from what the operator adds for the old clocks.
func TestRestoreAfterFastClocksCapsNoOffset(t *testing.T) {
	const pastHalfway = stamp.Max / 4 * 3
	old := small(t)
	next := old.successor()
	old.do(Operation{Kind: Advance, Tenants: []ids.TenantID{1}, To: pastHalfway, Force: true})
	old.wait(24 * hour)
	b := old.backup()
	if capped, covered := b.CheckCoversClocks(pastHalfway), b.CheckCoversClocks(old.now); capped == nil || covered != nil {
		t.Errorf("got %v and %v; want only the first to be a refusal", capped, covered)
	}
	next.restoreAsAMember(Operation{Backup: b, To: old.now, Force: true})
	next.startsAbove(old)
}
