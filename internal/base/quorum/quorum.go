// Package quorum counts the store's members, for every decision that needs a majority of them.
//
// One member may have forgotten what it did, because its disk is an old copy or its memory was restored, and nothing
// shows which. So any two quorums share two members, even if their memberships are one change apart.
//
// A store has an even number of seats, and a quorum is a majority of the seats. An odd number of members leaves one
// seat vacant, which counts as a dead member:
//
//	members  3  4  5  6
//	seats    4  4  6  6
//	quorum   3  3  4  4
package quorum

import (
	"cmp"
	"slices"
)

// FewestMembers is the fewest that a removal may leave: four seats, of which one is vacant.
const FewestMembers = 3

// Rule is how a store with some number of members counts them.
type Rule struct{ members int }

// Of returns the rule for a number of members.
func Of(members int) Rule { return Rule{members} }

// HasVacantSeat reports whether the number of members is odd.
func (r Rule) HasVacantSeat() bool { return r.members%2 == 1 }

// Half is half of the seats. So many members include one of every quorum, which is enough only if none has forgotten.
//
//plant:no-vacant-seat drop term1.term2
func (r Rule) Half() int { return (r.members + 1) / 2 }

// Size is the least number of members that make a quorum. A process that knows only one address needs that one.
func (r Rule) Size() int { return min(r.Half()+1, max(r.members, 1)) }

// Spare is how many members the store can lose, and still have a quorum.
func (r Rule) Spare() int { return max(r.members-r.Size(), 0) }

// ReachedBy reports whether so many members make a quorum.
func (r Rule) ReachedBy(members int) bool { return members >= r.Size() }

// Among reports whether those that match, of all a store's members, make a quorum.
func Among[M any](members []M, match func(M) bool) bool {
	matching := 0
	for _, member := range members {
		if match(member) {
			matching++
		}
	}
	return Of(len(members)).ReachedBy(matching)
}

// Highest returns the highest value that a quorum has reached, given one value for each member. It sorts the values.
func Highest[V cmp.Ordered](values []V) V {
	slices.Sort(values)
	return values[Of(len(values)).Spare()]
}

// Most is the least number that is over half of n. It is for votes that need not outlast a forgetful voter, such as a
// median of clocks, and never for what the store has saved or granted.
func Most(n int) int { return n/2 + 1 }
