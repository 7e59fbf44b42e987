package bench

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	// The balancer gets settleTime to do its work, and is then watched for as long again.
	settleTime   = 45 * time.Second
	lookInterval = 500 * time.Millisecond
	evenEnough   = 1.25
)

// balance resumes the balancer on the layout that init made, and measures how quickly the load evens out.
func balance(ctx context.Context, t *trial) error {
	first, err := t.cluster.Status(ctx)
	if err != nil {
		return err
	}
	var (
		last              = first
		evenAt, changedAt time.Duration
		changes, lateOnes int
	)
	_, err = t.timed(ctx, func() error {
		if _, err := t.cluster.Run(ctx, "balancer", "resume"); err != nil {
			return err
		}
		for elapsed := time.Duration(0); elapsed < 2*settleTime; {
			status, err := t.cluster.Status(ctx)
			if err != nil {
				return err
			}
			elapsed = Now() - t.began
			if t.skew(last) > evenEnough {
				evenAt = elapsed
			}
			if changed := changedGroups(last, status); changed > 0 {
				t.log.printf("%d groups changed; skew %.2f", changed, t.skew(status))
				changes, changedAt = changes+changed, elapsed
				if elapsed > settleTime {
					lateOnes += changed
				}
			}
			last = status
			if err := sleep(ctx, lookInterval); err != nil {
				return err
			}
		}
		return nil
	})
	t.found.addDecimal("skew_before", t.skew(first))
	t.found.addDecimal("skew_after", t.skew(last))
	t.found.addDecimal("even_after_s", evenAt.Seconds())
	t.found.addDecimal("last_change_s", changedAt.Seconds())
	t.found.add("splits", len(last.Groups)-len(first.Groups))
	t.found.add("changes", changes)
	t.found.add("late_changes", lateOnes)
	return err
}

// skew returns the highest ratio of a server's load to the mean load. If a server's busiest tenant alone exceeds
// the mean, that tenant's load is the divisor instead, since no placement can split a tenant.
func (t *trial) skew(status cluster.Status) (worst float64) {
	loads, hottest := map[string]float64{}, map[string]float64{}
	for _, g := range status.Groups {
		for _, tenant := range g.Tenants {
			loads[g.Primary] += t.shares[tenant]
			hottest[g.Primary] = max(hottest[g.Primary], t.shares[tenant])
		}
	}
	for server, load := range loads {
		worst = max(worst, load/max(1/float64(len(status.Servers)), hottest[server]))
	}
	return worst
}

// changedGroups counts the groups that are new, or have another primary or other standbys.
func changedGroups(before, after cluster.Status) (changed int) {
	members := map[uint64][]string{}
	for _, g := range before.Groups {
		members[g.ID] = g.Members
	}
	for _, g := range after.Groups {
		if !slices.Equal(members[g.ID], g.Members) {
			changed++
		}
	}
	return changed
}
