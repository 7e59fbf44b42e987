// Package walltime works out the store's time from the wall clocks of its members and, if those disagree, of the servers.
//
// The store's time is the median of its members' wall clocks, so a minority of wrong clocks cannot move it. Nor does it
// follow a majority that jumps ahead, while other clocks know better: see jumps.go.
//
// While a member is missing, the median is only known to lie between two of the other clocks. If those two disagree,
// one is wrong, and the members alone cannot tell which. So they ask the servers, and the median of the servers' clocks
// chooses a time between the two. No single server counts for more than its vote: its key may be stolen, or it may
// share the wrong clock, and neither a host name nor anything else would show that.
//
// While too few servers answer, the time stays uncertain:
//
//	ordinary entries     take the middle clock that is heard, which no minority of the members can drag ahead. A time that is too
//	                     late would drag timestamps ahead for good.
//	a restart            does the same. It needs the time only to bound the entries that several old disks may have lost.
//	a restore            waits until the time is certain.
//
// # The servers' vote
//
// Each address has one vote. A decision takes at least two servers, and a majority of those that the status lists or
// that answer. Without a decision the members still outvote one wrong clock, but not two slow ones among four. If half
// of the running members and most servers are behind, timestamps are too, until more members return.
//
// # How a group's lead passes to others
//
// docs/guarantees.md says how far ahead of the store's time a group can get. Such a lead passes to another group in
// three ways:
//
//   - A tenant brings its group's lead into a group that it joins, even if it was deleted in between.
//   - Once 200,000 more tenants have been deleted, any new tenant brings that lead.
//   - If two of a failed server's groups are busy and ahead, its other groups get the lesser of those two leads, up to
//     3 s.
//
// A failover gives no lead if a majority knows what the failed server took. A member knows that unless it has
// restarted, the members have changed, or a key has been revoked, within a few renewals before the server fell silent.
// A revocation counts for a further 250 ms.
package walltime
