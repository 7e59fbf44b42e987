// Package budget bounds what a fleet's remedies cost a store member.
//
// Servers that suspect trouble all do so together, and what each then repeats adds to the trouble. A timer that suits a dozen servers
// would take all of a member's time among a thousand. So whatever no caller waits for has a Cost, and is spaced by the fleet's size
// until it takes a twentieth of a member's core. journal/decisions/fleets-budget.md has the measurements.
package budget

import "time"

const (
	// parts is how many kinds of work would fill a member's core, if each used all of its budget.
	parts = 20
	// smallFleet is the most servers whose usual timers are within the budget.
	smallFleet = 100
	// Longest is the most that anything is put off. Ceilings, marks and links all bear a second's silence.
	Longest = time.Second
)

// Cost is how much of a member's time something takes, for each server in the fleet.
type Cost time.Duration

const (
	// Exchange is a datagram from a server and its answer, such as a mark.
	Exchange = Cost(40 * time.Microsecond)
	// Deltas is a message of them to each server that follows the member. That is a quarter of the fleet while a zone is down.
	Deltas = Cost(50 * time.Microsecond / 4)
	// Entry is one of servers' proposals. It takes a millisecond in any fleet, but the larger the fleet, the less a leader has to spare.
	Entry = Cost(5 * time.Microsecond)
)

// Spacing returns the least time from one to the next, in a fleet of so many servers. It is zero in a small fleet.
func (c Cost) Spacing(servers int) time.Duration {
	if servers <= smallFleet {
		return 0
	}
	return min(time.Duration(c)*time.Duration(parts*servers), Longest)
}
