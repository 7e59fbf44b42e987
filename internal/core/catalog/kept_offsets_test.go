package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// departed is a tenant that was an hour ahead, and has been deleted.
const departed ids.TenantID = 100

// fork returns a cluster that goes on from s's log, and knows nothing of s's later entries.
func (s *fixture) fork() *fixture {
	other := *s
	other.Catalog, other.outcomes = s.Clone(), map[RequestID][]Outcome{}
	other.apply = other.Apply
	return &other
}

// restoredAfter returns the cluster that replaces s, from a backup.
func (s *fixture) restoredAfter(b *Backup) *fixture {
	next := s.successor()
	next.apply, next.kept = next.Apply, nil
	next.restoreAsAMember(Operation{Backup: b})
	return next
}

// askForRoom advances a new tenant in the place of the departed one, and frees that place again.
func (s *fixture) askForRoom() {
	s.do(Operation{Kind: Create, Tenants: []ids.TenantID{99}, To: s.now + hour})
	s.do(remove(99))
}

// serveAgain creates the departed tenant, demands that it starts above its past, and returns the most that it may then be given.
func (s *fixture) serveAgain(past stamp.Timestamp) stamp.Timestamp {
	s.t.Helper()
	s.do(create(0, departed))
	if s.least(departed) < past {
		s.t.Fatalf("the tenant goes back by %d ms", (past-s.least(departed))/stamp.Millisecond)
	}
	offset, _ := s.OffsetOf(departed)
	return s.GroupOf(departed).Ceiling + offset
}

// The table of offsets is full, and real time is far beyond a deleted tenant's last timestamp. So its offset looks needless.
// But any backup or disk that still has the offset can put it in use again, unknown to the cluster that would drop it.
func TestADeletedTenantContinuesInOrderThoughItsOffsetsRoomIsWanted(t *testing.T) {
	full := small(t)
	full.apply, full.kept = full.Apply, nil
	full.do(Operation{Kind: Create, Tenants: span(departed, MaxOffsets-len(full.Offsets)), To: dawn + hour})
	earlier := full.backup()
	full.do(remove(departed))
	last := full.BoundOfDeleted([]ids.TenantID{departed})
	full.wait(2 * hour)

	for name, story := range map[string]func(s *fixture){
		"an earlier backup is restored, and then a later one": func(s *fixture) {
			s.askForRoom()
			first := s.restoredAfter(earlier)
			served := first.serveAgain(last)
			first.restoredAfter(s.backup()).serveAgain(served)
		},
		"old disks restart from a deposed leader's log": func(s *fixture) {
			deposed := s.fork()
			deposed.askForRoom() // No other member saves this.
			s.term++
			served := s.serveAgain(last)
			deposed.newEra()
			deposed.register("s1", "")
			deposed.serveAgain(served)
		},
		"one restart loses the latest entries, and the next finds them": func(s *fixture) {
			old := s.fork()
			s.askForRoom()
			old.newEra()
			old.register("s1", "")
			served := old.serveAgain(last)
			s.wait(stamp.Second)
			s.newEra()
			s.register("s1", "")
			s.serveAgain(served)
		},
		"the clocks were ahead, and are put right": func(s *fixture) {
			s.askForRoom()
			s.now -= 2 * hour
			s.wait(0)
			if bound := s.BoundOfDeleted([]ids.TenantID{departed}); bound < last {
				s.t.Errorf("the tenant's bound fell from %d to %d", last, bound)
			}
			s.serveAgain(last)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := full.fork()
			s.t = t
			story(s)
		})
	}
}
