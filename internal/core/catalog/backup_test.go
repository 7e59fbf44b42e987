package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

func (s *fixture) backup() *Backup {
	s.t.Helper()
	b, err := s.Backup()
	if err != nil {
		s.t.Fatal(err)
	}
	return b
}

// successor returns an empty cluster whose clocks are as far behind s's as a restore allows.
func (s *fixture) successor() *fixture {
	next := formed(s.t, "", "")
	next.now = s.now - RestoreSlack
	next.wait(0)
	return next
}

func TestARestoreStartsAboveAllThatFollowedTheBackup(t *testing.T) {
	for name, c := range map[string]struct {
		step       func(s *fixture, i int)
		advancedTo stamp.Timestamp
	}{
		"a tenant is moved to and fro": {step: func(s *fixture, i int) { s.do(move(ids.GroupID(2-i%2), 1)) }},
		"a group counts flat out":      {step: countFlatOut},
		"the store keeps restarting":   {step: func(s *fixture, i int) { s.newEra() }},
		"a tenant is advanced, and counts flat out": {advancedTo: dawn + 9*hour, step: func(s *fixture, i int) {
			if i == 0 {
				s.do(Operation{Kind: Advance, Tenants: []ids.TenantID{1}, To: dawn + 9*hour})
			}
			countFlatOut(s, i)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			old := small(t)
			b := old.backup()
			for i := range 1000 {
				old.wait(30 * stamp.Millisecond)
				c.step(old, i)
			}

			s := old.successor()
			s.do(Operation{Kind: Restore, Backup: b, To: c.advancedTo})
			for tenant := range old.Owners.All() {
				offset, _ := old.OffsetOf(tenant)
				if past := old.highest() + offset; s.least(tenant) < past || s.Watermark < old.highest() {
					t.Fatalf("tenant %d starts at %d, and new tenants at %d; it can have reached %d", tenant, s.least(tenant), s.Watermark, past)
				}
			}
		})
	}
}

func countFlatOut(s *fixture, _ int) { s.countFlatOut(1) }

func TestABackupHoldsTheOffsetsOfDeletedTenantsAndOfAdvancesUnderWay(t *testing.T) {
	old := small(t)
	old.do(remove(1))
	old.ask(advance(2, dawn+9*hour))
	s := old.successor()
	s.do(Operation{Kind: Restore, Backup: old.backup()})
	s.do(create(0, 1))
	if s.least(1) < dawn+hour || s.least(2) < dawn+9*hour || s.least(3) > dawn+20*stamp.Second {
		t.Errorf("tenants 1 to 3 start at %d, %d and %d", s.least(1), s.least(2), s.least(3))
	}
}

func TestAdvancedToCoversTenantsMadeLaterAndOutlivesTheNextRestore(t *testing.T) {
	old := small(t)
	s := old.successor()
	s.do(Operation{Kind: Restore, Backup: old.backup(), To: dawn + 9*hour})
	next := s.successor()
	next.do(Operation{Kind: Restore, Backup: s.backup()})
	next.do(create(0, 99))
	if next.least(99) < dawn+9*hour {
		t.Errorf("a tenant that may have been created above %d starts at %d", dawn+9*hour, next.least(99))
	}
}

func TestTheLargestAdvanceLeavesBackupsRestorable(t *testing.T) {
	old := small(t)
	old.do(forced(advance(1, stamp.Max)))
	old.do(remove(1))
	old.newEra()
	s := old.successor()
	s.do(Operation{Kind: Restore, Backup: old.backup()})
	if s.least(2) > dawn+20*stamp.Second {
		t.Errorf("tenant 2 starts at %d", s.least(2))
	}
}

func TestARestoreKeepsTheLayoutAndIsSafeToRepeat(t *testing.T) {
	old := small(t)
	old.do(Operation{Kind: Merge, Groups: []ids.GroupID{2, 4}, Target: 1})
	old.do(Operation{Kind: Pin, Groups: []ids.GroupID{3}})
	restore := Operation{Kind: Restore, Backup: old.backup()}

	s := old.successor()
	s.do(restore)
	if len(s.Groups) != 2 || !slices.Equal(s.Tenants(1), old.Tenants(1)) || !s.Groups[3].Pinned || s.LastGroup != 4 {
		t.Errorf("restored %s", show(s.backup()))
	}
	floor := s.Groups[1].Floor
	s.wait(hour)
	s.do(restore)
	if s.Groups[1].Floor != floor {
		t.Error("a repeated restore lifted a floor")
	}
	restore.To = dawn + 9*hour
	if _, err := s.Plan(restore, ""); err == nil {
		t.Error("a repeat with a further advance passed for done")
	}
}

func TestARestoreRefusesToGuess(t *testing.T) {
	for mention, spoil := range map[string]func(s *fixture, b *Backup){
		"groups already": func(s *fixture, _ *Backup) { s.do(Operation{Kind: Init, Initial: Initial{Groups: 1}}) },
		"set the clocks": func(_ *fixture, b *Backup) { b.Time += stamp.Second },
		"makes no sense": func(_ *fixture, b *Backup) { b.Groups[1].Tenants = []ids.TenantID{1} },
		"use another":    func(_ *fixture, b *Backup) { b.Limit = stamp.Max },
		"no server":      func(s *fixture, _ *Backup) { s.kill("s1", "s2") },
	} {
		old := small(t)
		b, s := old.backup(), old.successor()
		spoil(s, b)
		if _, err := s.Plan(Operation{Kind: Restore, Backup: b}, ""); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("Plan = %v; want a mention of %q", err, mention)
		}
	}
}

func TestARestoreRefusesToTakeEveryTenantBeyondTheHighestTimestamp(t *testing.T) {
	old := small(t)
	if _, err := old.successor().Plan(Operation{Kind: Restore, Backup: old.backup(), To: stamp.Max}, ""); err == nil {
		t.Error("it was accepted")
	}
}

// Even a second restore that has not waited is safe, if --advanced-to is a timestamp that the first successor issued.
func TestSecondRestoreByTheBookClearsAnAdvancedTenant(t *testing.T) {
	old := small(t) // Tenant 1 is an hour ahead.
	b := old.backup()
	old.wait(20 * stamp.Second)
	first := old.successor()
	first.do(Operation{Kind: Restore, Backup: b})
	issuedToOne, issuedToTwo := first.least(1)+1, first.least(2)+1
	first.wait(8 * stamp.Second)
	second := first.successor()
	second.do(Operation{Kind: Restore, Backup: b, To: issuedToTwo})
	if second.least(1) < issuedToOne {
		t.Errorf("tenant 1 goes back by %d ms", (issuedToOne-second.least(1))/stamp.Millisecond)
	}
}

// `tso restore` says that if the old store's clocks were ahead, "give the highest timestamp that they can have shown as --advanced-to".
func TestRestoreAfterFastClocksByTheBookClearsAnAdvancedTenant(t *testing.T) {
	old := small(t) // Tenant 1 is an hour ahead.
	b, next := old.backup(), old.successor()
	next.wait(RestoreSlack)
	old.wait(600 * stamp.Second) // The old clocks jump ten minutes ahead.
	old.countFlatOut(1)
	offset, _ := old.OffsetOf(1)
	issued := old.now + offset
	next.do(Operation{Kind: Restore, Backup: b, To: old.now})
	if next.least(2) < old.now {
		t.Errorf("tenant 2 goes back")
	}
	if next.least(1) < issued {
		t.Errorf("tenant 1 goes back by %d s", (issued-next.least(1))/stamp.Second)
	}
}

func TestARestoreKeepsDrainsAndThePlacesOfPinnedGroups(t *testing.T) {
	old := formed(t, zoned(2, 2, 1)...)
	old.do(Operation{Kind: Init, Initial: Initial{Groups: 6, Tenants: 6}})
	old.do(Operation{Kind: Drain, Server: "s1"})
	old.do(Operation{Kind: Drain, Server: "s5"})
	old.do(forced(handover("s4", 1, 2)))
	old.do(Operation{Kind: Pin, Groups: []ids.GroupID{1, 2}})

	s := formed(t, zoned(2, 2)...) // s5 is still stopped.
	s.do(Operation{Kind: Restore, Backup: old.backup()})
	s.register("s5", "")
	for _, drained := range []ids.Address{"s1", "s5"} {
		if !s.Servers[drained].Draining || s.Leads(drained) > 0 {
			t.Errorf("%s is %+v, and leads %d groups", drained, s.Servers[drained], s.Leads(drained))
		}
	}
	for _, id := range []ids.GroupID{1, 2} {
		if primary := s.Groups[id].Primary; primary != "s4" {
			t.Errorf("group %d is pinned to %s, and not to s4", id, primary)
		}
	}
}

// The balancer merges no such group.
func TestARestoreRemembersThatAGroupWasSplitOff(t *testing.T) {
	old := formed(t, zoned(1, 1, 1)...)
	old.do(Operation{Kind: Init, Initial: Initial{Groups: 1, Tenants: 2}})
	old.do(split(1, 2))

	s := formed(t, zoned(1, 1, 1)...)
	s.do(Operation{Kind: Restore, Backup: old.backup()})
	if g := s.GroupOf(2); g.SplitFrom != 1 {
		t.Errorf("the group is %+v", g)
	}
}

func TestARestoreThatDrainsEveryServerStillGivesEachGroupAPrimary(t *testing.T) {
	old := formed(t, zoned(1, 1, 1)...)
	old.do(Operation{Kind: Init, Initial: Initial{Groups: 6, Tenants: 6}})
	old.do(Operation{Kind: Drain, Server: "s1"})

	s := formed(t, "")
	s.do(Operation{Kind: Restore, Backup: old.backup()})
	if led := s.Leads("s1"); led != 6 || s.Groups[1].Primary != "s1" || !s.Servers["s1"].Draining {
		t.Errorf("the only server is %+v, and leads %d groups", s.Servers["s1"], led)
	}
}
