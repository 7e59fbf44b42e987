package catalog

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// leaderRefuses checks that a leader refuses a command, and mentions something.
func (s *fixture) leaderRefuses(op Operation, mention string) {
	s.t.Helper()
	if err := s.lead(op).Err; err == nil || !strings.Contains(err.Error(), mention) {
		s.t.Errorf("%s to %d gave %v; want a refusal that mentions %q", op.Kind, op.To, err, mention)
	}
}

func TestANumberThatIsNoTimestampIsRefusedUnlessForced(t *testing.T) {
	now := stamp.Timestamp(dawn).Time()
	for mention, to := range map[string]int64{
		"Unix seconds": now.Unix(), "Unix milliseconds": now.UnixMilli(), "Unix microseconds": now.UnixMicro(), "Unix nanoseconds": now.UnixNano(),
		"protect nothing": int64(dawn / 10), "over a day": int64(dawn + 25*3600*stamp.Second),
	} {
		s := small(t)
		offsets := len(s.Offsets)
		creation := Operation{Kind: Create, Tenants: []ids.TenantID{900}, To: stamp.Timestamp(to), ID: 1}
		s.leaderRefuses(creation, mention)
		s.leaderRefuses(Operation{Kind: Advance, Tenants: []ids.TenantID{2}, To: creation.To, ID: 2}, mention)
		if s.Owners.Of(900) != 0 || len(s.Offsets) != offsets {
			t.Errorf("a refused target of %d has left a tenant or an offset", to)
		}
		creation.Force, creation.ID = true, 3
		if err := s.leadToEnd(creation).Err; err != nil || s.least(900) < creation.To {
			t.Errorf("a forced create above %d gave %v", to, err)
		}
	}
}

func TestADatabaseMovesInUnforcedFromAnOracleThatIsBehindOrHoursAhead(t *testing.T) {
	s := small(t)
	for i, to := range []stamp.Timestamp{dawn - 5*365*24*3600*stamp.Second, dawn, dawn + 23*3600*stamp.Second} {
		if err := s.leadToEnd(Operation{Kind: Create, Tenants: []ids.TenantID{ids.TenantID(900 + i)}, To: to, ID: uint64(1 + i)}).Err; err != nil {
			t.Errorf("a create above %d gave %v", to, err)
		}
	}
}

func TestADeletedTenantIsNotNewUnlessItsDatabaseReturns(t *testing.T) {
	const when = "deleted at 2027-01-15T08:00"
	for name, again := range map[string]Operation{"above a value": {To: dawn}, "by force": {Force: true}} {
		s := small(t)
		s.do(remove(1))
		s.leaderRefuses(move(2, 1), when)
		s.leaderRefuses(Operation{Kind: Create, Tenants: []ids.TenantID{1, 900}, MustChange: true, ID: 1}, when)
		again.Kind, again.Tenants, again.MustChange, again.ID = Create, []ids.TenantID{1, 900}, true, 2
		if err := s.leadToEnd(again).Err; err != nil || s.DeletedAt(1) != 0 {
			t.Errorf("creating it %s gave %v", name, err)
		}
	}
}
