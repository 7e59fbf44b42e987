package catalog

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// restoreAsAMember sees a restore through as a member does: it waits if it must.
func (s *fixture) restoreAsAMember(op Operation) {
	s.t.Helper()
	op.Kind = Restore
	if s.MustWait(op) {
		s.wait(RestoreWait)
		op.Waited = RestoreWait
	}
	s.do(op)
}

// runFlatOut takes group 1 as high as a cluster can: to the horizon, and beyond it by a restart.
func (s *fixture) runFlatOut() {
	s.countFlatOut(1)
	s.newEra()
	s.register("s1", "")
	s.countFlatOut(1)
}

func (s *fixture) startsAbove(old *fixture) {
	s.t.Helper()
	for tenant := range old.Owners.All() {
		offset, _ := old.OffsetOf(tenant)
		if past := old.GroupOf(tenant).Ceiling + offset; s.least(tenant) < past {
			s.t.Fatalf("tenant %d goes back by %d ms", tenant, (past-s.least(tenant))/stamp.Millisecond)
		}
	}
}

// Nothing was advanced, and the clocks keep to what a restore assumes.
func TestSecondRestoreOfOneFileNeedsNoWordOfTheFirst(t *testing.T) {
	for _, between := range []stamp.Timestamp{0, stamp.Second, 8 * stamp.Second, 60 * stamp.Second} {
		old := small(t)
		b := old.backup()
		old.wait(hour)
		first := old.successor()
		first.restoreAsAMember(Operation{Backup: b})
		first.wait(between)
		first.runFlatOut()
		second := first.successor()
		second.restoreAsAMember(Operation{Backup: b})
		second.startsAbove(first)
	}
}

func TestFirstFileOfAChainOfRestoresCanBeRestoredAgain(t *testing.T) {
	s := small(t)
	first := s.backup()
	for range 20 {
		next := s.successor()
		next.wait(RestoreSlack) // The clocks along the chain are right.
		next.restoreAsAMember(Operation{Backup: s.backup()})
		next.startsAbove(s)
		s = next
		s.runFlatOut()
	}
	last := s.successor()
	last.restoreAsAMember(Operation{Backup: first})
	last.startsAbove(s)
}

func TestBackupThatWasTakenUnderFastClocksCanBeRestoredByTheBook(t *testing.T) {
	old := small(t)
	next := old.successor()
	old.wait(24 * hour) // The old clocks jump ahead, and the scheduled backup replaces the last.
	b := old.backup()
	old.wait(hour)
	old.runFlatOut()
	for mention, op := range map[string]Operation{
		"--old-clocks-ahead": {Kind: Restore, Backup: b, To: old.now}, // It could be the new clocks that are wrong.
		"--advanced-to":      {Kind: Restore, Backup: b, Force: true},
	} {
		if _, err := next.Plan(op, ""); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("Plan = %v; want a mention of %s", err, mention)
		}
	}
	next.restoreAsAMember(Operation{Backup: b, To: old.now, Force: true})
	next.startsAbove(old)
}

func TestInitStartsAboveAnyClusterWhoseTenantsWereNeverAdvanced(t *testing.T) {
	layout := Operation{Kind: Init, Initial: Initial{Groups: 4, Tenants: 12}}
	old := formed(t, "")
	old.do(layout)
	old.wait(hour)
	old.runFlatOut()
	next := formed(t, "")
	next.wait(hour + restartReserve)
	next.do(layout)
	next.startsAbove(old)
}

// The new cluster gets the same file, at the same time by its own clocks, whether or not these things happened.
func TestRestoreThatIsNotToldOfAJumpSendsNoTimestampBack(t *testing.T) {
	if knownbug.Expect(t, `(?s)goes back by.*goes back by`) {
		return
	}
	for name, jump := range map[string]func(old *fixture){
		"an advance": func(old *fixture) { old.do(advance(2, dawn+hour)) },
		"the clocks": func(old *fixture) { old.wait(hour); old.countFlatOut(1) },
	} {
		t.Run(name, func(t *testing.T) {
			old := small(t)
			b, next := old.backup(), old.successor()
			jump(old)
			next.restoreAsAMember(Operation{Backup: b})
			next.startsAbove(old)
		})
	}
}
