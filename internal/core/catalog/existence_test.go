package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

func withID(id uint64, op Operation) Operation {
	op.ID = id
	return op
}

func mustChange(id uint64, op Operation) Operation {
	op.MustChange = true
	return withID(id, op)
}

// leavesUnchanged sees an operation through, and demands that it reports just some tenants as unchanged.
func (s *fixture) leavesUnchanged(op Operation, want ...ids.TenantID) {
	s.t.Helper()
	if got := s.do(op).Unchanged; !slices.Equal(got, want) {
		s.t.Errorf("%s left %v unchanged; want %v", show(op), got, want)
	}
}

func TestEveryAttemptAtACommandSaysWhichTenantsExistedBeforeIt(t *testing.T) {
	s := small(t)
	imported := create(0, 3, 30)
	imported.To = dawn + hour // The tenant is made between two attempts.
	for range 2 {
		s.leavesUnchanged(withID(1, create(0, 20, 2)), 2)
		s.leavesUnchanged(withID(2, imported), 3)
		s.leavesUnchanged(withID(3, remove(4, 40)), 40)
		s.Catalog = assert.Must(Load(s.Snapshot()))
	}
	s.leavesUnchanged(withID(4, create(0, 20)), 20)
	s.leavesUnchanged(withID(5, remove(4)), 4)
}

func TestACommandThatBeganBeforeTheUpgradeDoesNotSayWhichTenantsExisted(t *testing.T) {
	s := smallAt(t, version.CommandOutcomes-1)
	imported := withID(1, create(0, 30))
	imported.To, imported.Event = dawn+hour, &Event{What: "create tenant 30"}
	s.ask(imported)
	s.allSave() // The tenant is made, and the answer is still to come.
	begun := []Operation{imported, withID(2, create(0, 2)), withID(3, remove(4, 40))}
	s.ask(begun[1])
	s.do(begun[2])
	s.restartAs(version.Newest, "s1", "s2", "s3", "s4")
	s.do(withID(4, finalize(version.Newest, version.Newest, version.Newest)))
	s.Catalog = assert.Must(Load(s.Snapshot()))

	for _, op := range begun {
		if outcome := s.do(op); outcome.Compared || outcome.Unchanged != nil {
			t.Errorf("%s claims to have left just %v unchanged", show(op), outcome.Unchanged)
		}
	}
	if outcome := s.do(withID(5, create(0, 30, 31))); !outcome.Compared || !slices.Equal(outcome.Unchanged, []ids.TenantID{30}) {
		t.Errorf("a later command gives %s", show(outcome))
	}
}

func TestACommandThatMustChangeItsTenantsChangesAllOrNone(t *testing.T) {
	s := small(t)
	imported := create(0, 2, 20)
	imported.To = dawn + hour
	s.refuses(mustChange(1, imported), "tenant 2 exists already")
	s.refuses(mustChange(2, remove(2, 20)), "has no tenant 20")

	imported.Tenants = []ids.TenantID{20}
	for range 2 { // The second is a retry, after a lost answer.
		s.leavesUnchanged(mustChange(3, imported))
		s.leavesUnchanged(mustChange(4, remove(2)))
	}
	s.refuses(mustChange(5, remove(2)), "tenant 2 left cluster")
}

func TestOnlyOneOfTwoImportsOfATenantIsToldThatItIsNew(t *testing.T) {
	s := smallAt(t, version.CarriedCommands-1) // See TestOnlyOneOfTwoCarriedImportsMakesItsTenant.
	imported := create(0, 20)
	imported.To = dawn + hour
	s.ask(mustChange(1, imported))
	s.refuses(mustChange(2, imported), "exists already")

	s.do(withID(3, remove(20)))
	s.leavesUnchanged(mustChange(2, imported))
	s.refuses(mustChange(1, imported), "exists already")
}

func TestABoundIsGivenOnlyForTenantsThatTheClusterHasDeleted(t *testing.T) {
	s := small(t)
	issued := s.least(1) + 1
	s.ask(withID(1, remove(1))) // Its operator is interrupted.
	s.settle()
	s.wait(hour)
	s.newEra()
	s.Catalog = assert.Must(Load(s.Snapshot()))

	if a := s.AbsenceOf([]ids.TenantID{1, 1}); a.Bound < issued || a.Since != dawn || len(a.Unknown) > 0 {
		t.Errorf("of a deleted tenant that had %d, the catalog says %+v", issued, a)
	}
	for id := range uint64(2) { // To delete a stranger is not to have had it.
		s.do(withID(2+id, remove(1, 500)))
		if a := s.AbsenceOf([]ids.TenantID{500, 1}); a.Bound != 0 || !slices.Equal(a.Unknown, []ids.TenantID{500}) {
			t.Errorf("of a tenant that it never had, the catalog says %+v", a)
		}
	}
}

func TestTheOldestDeletionsAreForgotten(t *testing.T) {
	s := small(t)
	s.kept = nil
	s.keepPast(span[ids.TenantID](100, maxDeletions+1), dawn)
	if a := s.AbsenceOf([]ids.TenantID{100, 101}); len(s.Deletions) != maxDeletions || !slices.Equal(a.Unknown, []ids.TenantID{100}) {
		t.Errorf("the catalog has %d records, and says %+v", len(s.Deletions), a)
	}
}

func TestATenantThatWasDeletedTwiceIsKnownByItsLatestRecord(t *testing.T) {
	s := small(t)
	s.kept = nil
	for _, tenants := range [][]ids.TenantID{{100, 101}, {102}, {100}, span[ids.TenantID](1000, maxDeletions-2)} {
		s.wait(hour)
		s.keepPast(tenants, dawn)
	}
	clone, loaded := s.Clone(), assert.Must(Load(s.Snapshot()))
	for name, c := range map[string]*Catalog{"catalog": s.Catalog, "clone": clone, "snapshot": loaded} {
		if a := c.AbsenceOf([]ids.TenantID{100, 101, 102, 1000}); a.Since != dawn+2*hour || !slices.Equal(a.Unknown, []ids.TenantID{101}) {
			t.Errorf("the %s says %+v", name, a)
		}
		c.keepPast([]ids.TenantID{101}, dawn)
		if a := c.AbsenceOf([]ids.TenantID{100, 101, 102}); a.Since != dawn+3*hour || !slices.Equal(a.Unknown, []ids.TenantID{102}) {
			t.Errorf("after one more deletion, the %s says %+v", name, a)
		}
	}
}

// The first deletion is sealed alone, and the rest share the next seal.
func TestDeletionsThatWaitForOneGroupShareAConfirmation(t *testing.T) {
	s := small(t)
	tenants := span[ids.TenantID](100, 10)
	s.do(create(1, tenants...))
	for _, tenant := range tenants {
		s.ask(remove(tenant))
	}
	s.confirm("s1")
	s.confirm("s1")
	if len(s.Transfers) > 0 {
		t.Errorf("%d deletions still wait", len(s.Transfers))
	}
}

func TestADeletionJoinsNoSealThatItsPrimaryMayHaveSeen(t *testing.T) {
	s := small(t)
	s.do(create(1, 100, 101, 102, 103))
	for _, tenant := range []ids.TenantID{100, 102, 101} {
		s.ask(remove(tenant))
	}
	s.confirm("s1")
	s.sealedIn(101, 1)
	s.sealedIn(102, 1)
	if _, err := Load(s.Snapshot()); err != nil {
		t.Fatal(err)
	}
	seen := s.Groups[1].Seal.Revision
	s.ask(remove(103))
	s.from("s1", Proposal{Fenced: seen})
	s.sealedIn(103, 1)
	if s.Owners.Of(101) != 0 || s.Owners.Of(102) != 0 {
		t.Error("a deletion whose seal was confirmed has not ended")
	}
}

func TestAClusterThatKeepsNoDeletionsGivesEveryBoundAndTakesNoDemand(t *testing.T) {
	s := smallAt(t, version.CommandOutcomes-1)
	s.leavesUnchanged(withID(1, remove(1, 500)))
	if a := s.AbsenceOf([]ids.TenantID{1}); a.Bound == 0 || s.Deletions != nil {
		t.Errorf("the catalog says %+v, and has the records %v", a, s.Deletions)
	}
	s.refuses(mustChange(2, remove(2)), "finalize")
}

// The first answer is lost, and other commands take the room of this one's record before it is tried again.
func TestARetryIsKnownThoughManyCommandsCameBetween(t *testing.T) {
	s := small(t)
	s.leavesUnchanged(withID(1, create(0, 20)))
	for id := range uint64(queuedCommands) {
		s.do(withID(2+id, remove(span[ids.TenantID](1000, MaxCommandTenants)...)))
	}
	s.leavesUnchanged(withID(1, create(0, 20)))
}
