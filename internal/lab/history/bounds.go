package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Bounds is one answered request for the bounds of all tenants' timestamps. Its times are read as a Call's are.
type Bounds struct {
	Min, Max       uint64
	Sent, Received time.Duration
	Client         uint32
}

func (b Bounds) String() string {
	return fmt.Sprintf("client %d, sent at %v, received at %v: bounds %d to %d", b.Client, b.Sent, b.Received, b.Min, b.Max)
}

// CheckBounds returns nil if every call that was sent after some bounds were received got values above their Min, and none
// that was received before they were sent got a value above their Max. Both lists may be in any order, and are left as they are.
//
// It takes O(n log b) time and O(b) memory.
func CheckBounds(calls []Call, bounds []Bounds) error {
	// highestMin[i] is the tightest of the first i+1 to be received, and lowestMax[i] of all but the first i to be sent.
	highestMin, received := sortedBy(bounds, func(b Bounds) time.Duration { return b.Received })
	lowestMax, sent := sortedBy(bounds, func(b Bounds) time.Duration { return b.Sent })
	for i := 1; i < len(bounds); i++ {
		if highestMin[i-1].Min > highestMin[i].Min {
			highestMin[i] = highestMin[i-1]
		}
		if later := len(bounds) - i; lowestMax[later].Max < lowestMax[later-1].Max {
			lowestMax[later-1] = lowestMax[later]
		}
	}
	for _, call := range calls {
		if call.Outcome != Issued {
			continue
		}
		if before, _ := slices.BinarySearch(received, call.Sent); before > 0 && call.First <= highestMin[before-1].Min {
			return fmt.Errorf("false minimum: a later call did not exceed it\n  %v\n  %v", highestMin[before-1], call)
		}
		if after, _ := slices.BinarySearch(sent, call.Received+1); after < len(bounds) && call.last() > lowestMax[after].Max {
			return fmt.Errorf("false maximum: an earlier call had exceeded it\n  %v\n  %v", call, lowestMax[after])
		}
	}
	return nil
}

// sortedBy returns a copy of some bounds in the order of one of their times, and those times.
func sortedBy(bounds []Bounds, at func(Bounds) time.Duration) (sorted []Bounds, times []time.Duration) {
	sorted = slices.SortedFunc(slices.Values(bounds), func(a, b Bounds) int { return cmp.Compare(at(a), at(b)) })
	for _, b := range sorted {
		times = append(times, at(b))
	}
	return sorted, times
}
