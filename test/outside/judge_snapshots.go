package main

import (
	"fmt"
	"slices"
	"time"
)

// judgeSnapshots holds the calls for snapshots to api.md. What NextAbove issues is also judged like any other timestamp.
func (j *judge) judgeSnapshots(answered map[uint64][]*call) {
	byTenant := map[uint64][]*call{}
	for i := range j.calls {
		if c := &j.calls[i]; c.Method != "" {
			byTenant[c.Tenant] = append(byTenant[c.Tenant], c)
		}
	}
	for tenant, calls := range byTenant {
		values := slices.Clone(answered[tenant])
		vouched := those(calls, func(c *call) bool { return c.Outcome == stale || c.Outcome == safe })
		afterHighest(vouched, func(v *call) uint64 { return v.Value }, values, func(v, c *call) {
			j.count(safeIsSafe, c.First > v.Value, func() string { return fmt.Sprint(c, " after ", v) })
		})
		afterHighest(values, (*call).last, calls, func(received, c *call) {
			describe := func() string { return fmt.Sprint(c, " after ", received) }
			switch {
			case c.Outcome == stale:
				j.count(recentIsRecent, c.Value >= received.last(), describe)
			case c.Outcome == ahead, c.Outcome == safe:
				j.count(receivedIsSafe, c.Outcome == safe || c.Value > received.last(), describe)
			}
		})
		for _, c := range calls {
			switch {
			case c.Method == nextAbove && c.Outcome == issued:
				j.count(aboveIsAbove, c.First > c.Value, c.String)
			case c.Method == nextAbove && c.Outcome == ahead:
				short := j.dueAt(tenant, c.Asked, c.Asked+snapshotTimeout).Sub(timeOf(c.Value))
				j.count(aheadIsTrue, short <= 0, func() string {
					return fmt.Sprint(c, ", which the tenant was due to pass ", short, " before the deadline")
				})
			}
		}
	}
}

// dueAt returns the least that a tenant's time should be at some moment, by real time and the advances that were confirmed
// before another. Promise 72 lets it be up to a second behind.
func (r *record) dueAt(tenant uint64, confirmedBy, at time.Duration) time.Time {
	due := r.start.Add(at)
	for _, order := range r.commands {
		if advanced := timeOf(order.above).Add(at - order.done); order.leap && order.confirmed && order.tenant == tenant && order.done < confirmedBy && advanced.After(due) {
			due = advanced
		}
	}
	return due.Add(-time.Second)
}
