package catalog

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

const century = 100 * 365 * 24 * hour

// maxLead is the furthest that a group gets ahead of the store's clocks, unless the clocks are set back or a
// backup is restored. A restart of the store takes groups this far.
const maxLead = Lead + burst + ClockSkew + restartReserve

func TestAdvanceMovesNoOtherTenantByMoreThanAFailover(t *testing.T) {
	for _, ahead := range []stamp.Timestamp{stamp.Second, Lead, Lead + 1, hour, century, stamp.Max - dawn} {
		s := small(t)
		s.do(forced(advance(2, dawn+ahead)))
		if s.least(2) < dawn+ahead || s.least(6) > dawn+Lead {
			t.Fatalf("advanced by %d: tenant 2 is at %d, and its neighbour at %d", ahead, s.least(2), s.least(6))
		}
		s.do(merge(3, 2))
		s.newEra()
		for tenant := range ids.TenantID(10) {
			if lead := s.least(tenant+3) - dawn; lead > maxLead {
				t.Fatalf("advanced by %d: after a merge and a restart, tenant %d is %d ms ahead", ahead, tenant+3, lead/stamp.Millisecond)
			}
		}
	}
}

func TestOffsetIsUsedOnlyOnceEnoughMembersHaveSavedItsAnnouncement(t *testing.T) {
	s := smallAt(t, version.CarriedCommands-1) // Later the second advance waits; see TestCarriedAdvanceWaitsForItsAnnouncement.
	s.ask(advance(2, dawn+hour))
	first := s.Applied.Revision
	s.commit(Command{Saved: &Saved{ByEnough: first - 1}})
	s.ask(advance(2, dawn+2*hour))
	s.commit(Command{Saved: &Saved{ByEnough: first}})
	if offset, _ := s.OffsetOf(2); offset != 0 {
		t.Fatal("an offset is in use that a member's disk could still forget")
	}
	s.allSave()
	if offset, _ := s.OffsetOf(2); offset != 2*hour {
		t.Fatalf("the offset is %d ms", offset/stamp.Millisecond)
	}
}

func TestNothingCallsAnAnnouncementOff(t *testing.T) {
	s := smallAt(t, version.NoSuspension-1)
	s.ask(advance(2, dawn+hour))
	s.ask(remove(2))
	s.confirm("s2")
	s.wait(10 * transferTimeout)
	s.newEra()
	if _, suspended := s.OffsetOf(2); !suspended {
		t.Fatal("a restart forgot an advance that lost entries may have used")
	}
	if _, suspended := s.OffsetOf(1); suspended {
		t.Fatal("a restart suspended a tenant whose offset is in use")
	}
	s.allSave()
	if offset, suspended := s.OffsetOf(2); offset != hour || suspended {
		t.Fatalf("the record is %s", show(s.Offsets[2]))
	}
}

func TestOnlyTheLeaderThatAnnouncedAnOffsetWithdrawsIt(t *testing.T) {
	s := smallAt(t, version.NoSuspension-1)
	s.ask(advance(1, dawn+2*hour))
	s.newEra()
	s.ask(advance(1, dawn+3*hour))
	s.ask(advance(2, dawn+hour))
	above := create(0, 50)
	above.To = dawn + hour
	s.ask(above)
	s.commit(Command{Saved: &Saved{Withdraw: true}})
	if s.Offsets[1].Announced == 0 {
		t.Errorf("an earlier term's announcement, since raised, is now %s", show(s.Offsets[1]))
	}
	s.allSave()
	if s.Offsets[2] != (view.Offset{Withdrawn: true}) || s.Owners.Of(50) != 0 {
		t.Errorf("after the withdrawal, tenant 2 has %s, and tenant 50 is in group %d", show(s.Offsets[2]), s.Owners.Of(50))
	}
}

func TestAdvanceThatTooFewMembersCanSaveIsRefusedUnlessAFloorWillDo(t *testing.T) {
	s := small(t)
	for _, op := range []Operation{advance(2, dawn+hour), forced(advance(2, dawn+hour))} {
		if _, err := s.Plan(op, "m3"); err == nil || !strings.Contains(err.Error(), "m3 is down") {
			t.Errorf("%s, which m3 would miss, gave %v", show(op), err)
		}
	}
	for _, op := range []Operation{advance(2, dawn+Lead), advance(1, dawn+hour)} {
		if _, err := s.Plan(op, "m3"); err != nil {
			t.Errorf("%s gave %v", show(op), err)
		}
	}
}

func TestTenantsAreCreatedAboveAnyValue(t *testing.T) {
	for _, above := range []stamp.Timestamp{1, dawn + stamp.Second, dawn + hour + 5, dawn + century} {
		s := small(t)
		op := create(0, 50, 51)
		op.To = above
		s.do(op)
		if least := min(s.least(50), s.least(51)); least < above || s.least(2) > dawn+Lead {
			t.Errorf("created above %d: they start at %d, and a neighbour at %d", above, least, s.least(2))
		}
		if _, recorded := s.Offsets[50]; recorded != (above > dawn+Lead) {
			t.Errorf("created above %d: has an offset: %t", above, recorded)
		}
		before := s.least(50)
		s.wait(stamp.Second)
		s.do(op)
		if s.least(50) != before {
			t.Errorf("created above %d: a repeat moved the tenant", above)
		}
	}
}

func TestCreateAboveAdvancesATenantThatExistsOnlyBehindAFence(t *testing.T) {
	s := small(t)
	op := create(0, 2, 50)
	op.To = dawn + stamp.Second
	request := s.ask(op)
	s.sealedIn(2, 2)
	s.settle()
	s.succeeded(request)
	op.To = dawn + century
	if err := s.outcome(s.ask(op)).Err; s.least(2) < dawn+stamp.Second || err == nil || err.Busy {
		t.Errorf("tenant 2 is at %d; and a century without --force gave %v", s.least(2), err)
	}
}

func TestDeletedTenantKeepsItsOffset(t *testing.T) {
	s := small(t)
	past := s.Groups[1].Ceiling + hour
	s.do(remove(1))
	s.do(create(2, 1))
	if s.least(1) < past || s.least(2) > dawn+maxLead {
		t.Errorf("tenant 1 starts at %d, below %d; or it dragged tenant 2 to %d", s.least(1), past, s.least(2))
	}
}

// A restart suspends a tenant whose offset is only announced, so an operator must not be told that all is done.
func TestAdvanceIsNotConfirmedWhileItsAnnouncementWaitsThoughTimeHasReachedItsTarget(t *testing.T) {
	s := small(t)
	op := advance(2, dawn+2*Lead)
	op.ID = 7
	s.ask(op)
	s.wait(2 * Lead)
	if !s.isBusy(s.ask(op)) {
		t.Fatal("the advance went ahead, and left an announcement that not every member has saved")
	}
	s.allSave()
	s.do(op)
}

func TestRestartPutsAnAnnouncedOffsetInUseAndSuspendsNobody(t *testing.T) {
	s := small(t)
	s.ask(advance(2, dawn+hour))
	s.ask(advance(3, dawn+hour))
	s.ask(remove(2))
	s.confirm("s2")
	s.newEra()
	for _, tenant := range []ids.TenantID{2, 3} {
		if offset, suspended := s.OffsetOf(tenant); offset != hour || suspended {
			t.Errorf("the record of tenant %d is %s", tenant, show(s.Offsets[tenant]))
		}
	}
}
