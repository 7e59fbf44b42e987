package allocator

import (
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// A group's tenants share one counter, and the clock moves it by 262 million values a second. A tenant that took values
// faster would drag the others ahead of real time, and then keep them waiting at the ceiling. One rule prevents both:
//
//	a tenant's share of recent values shrinks with what its group has left
//
// The group has left a fixed budget, less what all its tenants have taken lately, and a share is a quarter of that. So
// k greedy tenants that ask in turn settle at 1/(k+4) of the budget each, and four times as much stays free. Network
// switches share their buffers by this rule, as "dynamic thresholds" (Choudhury and Hahne, 1998). The same rule is
// applied to the room below the ceiling.
//
// Greedy tenants that ask one after another each take a part of the rest, so dozens would leave nothing. The last of the budget,
// and of the room, is therefore divided among them all, which keeps it for tenants that have taken little.

const (
	// What has been taken is halved once in each halfLife. So after a first burst a group gets half its budget in each,
	// which is 0.4 of the clock's speed. That must be below the half speed at which the horizon moves after a restore.
	budget   = 200 * stamp.Millisecond
	halfLife = 250 * time.Millisecond

	// A share is at most 1/budgetParts of the budget that is left. A larger part would favour the tenant that asks first.
	budgetParts = 4
	// A share is also at most roomMultiple times the room below the ceiling. That binds only while the ceiling cannot rise,
	// as in the second after a restart of the store. The room is small then, so one tenant may have most of it.
	roomMultiple = 4

	// The last 1/keptParts of either is kept. It is divided by the number of tenants that have asked lately, up to as many.
	keptParts = 64

	// Tenants are counted singly only once the whole group has taken 1/contended of one share. Until then none can be
	// near its share, so an ordinary request needs no lookup.
	contended = 8
)

// usage is how many values have been taken lately.
type usage struct {
	values stamp.Timestamp
	period uint64 // The half-life in which values was last brought up to date.
}

func periodOf(now clock.Instant) uint64 { return uint64(now) / uint64(halfLife) }

func (u usage) asOf(period uint64) stamp.Timestamp { return u.values >> (period - u.period) }

// shares is what a group and its tenants have taken lately.
type shares struct {
	group    usage
	byTenant map[ids.TenantID]usage
}

// take counts some values against a tenant's share, given the room below the ceiling, and how much of that is kept. If the
// values would exceed the share, take counts nothing and returns an error. That is ErrCeiling if a higher ceiling is all that the
// tenant needs.
func (s *shares) take(now clock.Instant, tenant ids.TenantID, count, room, keptRoom stamp.Timestamp) error {
	period := max(periodOf(now), s.group.period)
	taken := s.group.asOf(period)
	share, shareOfRoom := (budget-taken)/budgetParts, min(room, budget)*roomMultiple
	if rivals := stamp.Timestamp(len(s.byTenant)); rivals > budgetParts {
		share, shareOfRoom = thin(share, budget-taken, budget/keptParts+count, rivals), thin(shareOfRoom, room, keptRoom+count, rivals)
	}
	//plant:unlimited-share drop
	if (taken+count)*contended > min(share, shareOfRoom) {
		own := s.byTenant[tenant].asOf(period) + count
		switch {
		case own > share:
			return ErrOverShare
		case own > shareOfRoom:
			return ErrCeiling
		}
		if s.byTenant == nil {
			s.byTenant = map[ids.TenantID]usage{}
		}
		s.byTenant[tenant] = usage{own, period}
	}
	s.group = usage{taken + count, period}
	return nil
}

// thin returns a share of what is left, which is the usual one until less is left than is kept.
func thin(usual, left, kept, rivals stamp.Timestamp) stamp.Timestamp {
	if left >= kept {
		return usual
	}
	return left / min(rivals, keptParts)
}

// forgetIdle drops the tenants whose usage has decayed to nothing.
func (s *shares) forgetIdle() {
	maps.DeleteFunc(s.byTenant, func(_ ids.TenantID, u usage) bool { return u.asOf(s.group.period) == 0 })
}
