// Package lease is a server's right to issue timestamps: grants, from a
// majority of the store's members, not to release its incarnation yet.
//
// The holder counts from before it asked, and each grantor from after it was
// asked, for longer. So a lease always ends before the grants behind it do.
// Nothing here is saved or replicated: a lease needs neither a disk nor a leader.
package lease

import "time"

const (
	// Default is the length of a lease unless the store is told otherwise.
	Default = 250 * time.Millisecond
	// Min and Max bound the setting. A longer lease would break the grant of service within 10 s.
	Min = 100 * time.Millisecond
	Max = 3 * time.Second

	renewalsPerLease = 6
	// maxInterval keeps a long lease from slowing the news that rides on renewals.
	maxInterval = 100 * time.Millisecond
)

// Margin is how much longer a grant lasts than the lease it backs. Half covers
// clocks that run at different rates, and half is the clients' Tolerance.
func Margin(length time.Duration) time.Duration { return length/10 + 20*time.Millisecond }

// Tolerance is how far a server's clock may fall behind a client's before the client stops trusting its lease.
func Tolerance(length time.Duration) time.Duration { return Margin(length) / 2 }

// GrantLength is how long a grant lasts.
func GrantLength(length time.Duration) time.Duration { return length + Margin(length) }

// Interval is the time between renewals.
func Interval(length time.Duration) time.Duration { return min(length/renewalsPerLease, maxInterval) }

// Majority is the least number of members that is over half.
func Majority(members int) int { return members/2 + 1 }
