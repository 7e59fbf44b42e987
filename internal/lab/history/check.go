package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Kind says what is wrong with a history.
type Kind string

const (
	// Duplicate: A and B were both given one of their tenant's timestamps.
	Duplicate Kind = "duplicate"
	// Backward: B was sent after A was received, yet got a smaller timestamp.
	Backward Kind = "backward"
	// Malformed: A cannot have happened, so the history cannot be judged.
	Malformed Kind = "malformed"
)

// Violation is the evidence against a history.
type Violation struct {
	Kind Kind
	A, B Call
}

func (v *Violation) Error() string {
	switch v.Kind {
	case Duplicate:
		return fmt.Sprintf("duplicate timestamp: tenant %d received %d twice\n  %v\n  %v",
			v.A.Tenant, max(v.A.First, v.B.First), v.A, v.B)
	case Backward:
		return fmt.Sprintf("backward timestamp: tenant %d received %d, asked %v later, and received %d\n  %v\n  %v",
			v.A.Tenant, v.A.last(), v.B.Sent-v.A.Received, v.B.First, v.A, v.B)
	default:
		return fmt.Sprintf("malformed call: its range is empty or overflows, or it ended before it began\n  %v", v.A)
	}
}

// Check returns nil if every tenant's timestamps are distinct and follow real
// time: a call sent after another was received got larger values. Calls that
// overlap in time, or only touch, may be answered in either order. Calls may
// be listed in any order, and are left as they are.
//
// It takes O(n log n) time and O(n) memory.
func Check(calls []Call) *Violation {
	byTenant := map[uint64][]answer{}
	for i := range calls {
		call := &calls[i]
		if call.Outcome != Issued {
			continue
		}
		if call.Count == 0 || call.last() < call.First || call.Received < call.Sent {
			return &Violation{Kind: Malformed, A: *call}
		}
		byTenant[call.Tenant] = append(byTenant[call.Tenant], answer{call.First, call})
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		if violation := checkTenant(byTenant[tenant]); violation != nil {
			return violation
		}
	}
	return nil
}

// answer keeps the sort key beside the pointer, so sorting stays in the cache.
type answer struct {
	first uint64
	call  *Call
}

// checkTenant sorts one tenant's answers by value, and checks each in one pass. If any two ranges overlap, then
// two adjacent ranges do, so comparing neighbours finds every duplicate. An answer is out of order if a call with
// a smaller value was sent after the answer was received, so only the last sent of those calls needs to be
// compared.
func checkTenant(answers []answer) *Violation {
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.first, b.first) })
	sentLast := answers[0].call
	for i := 1; i < len(answers); i++ {
		previous, call := answers[i-1].call, answers[i].call
		if call.First <= previous.last() {
			return &Violation{Duplicate, *previous, *call}
		}
		if call.Received < sentLast.Sent {
			return &Violation{Backward, *call, *sentLast}
		}
		if call.Sent > sentLast.Sent {
			sentLast = call
		}
	}
	return nil
}
