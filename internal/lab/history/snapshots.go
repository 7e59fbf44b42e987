package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Method names a call for snapshots.
type Method string

// The methods, as the Go client names them.
const (
	NextAbove Method = "NextAbove"
	Recent    Method = "Recent"
	Validate  Method = "Validate"
)

// Snapshot is one answered call of a Method. Its times are read as a Call's are.
type Snapshot struct {
	Method         Method
	Tenant         uint64
	Value          uint64        // What NextAbove or Validate was given.
	MaxAge         time.Duration // What Recent was given.
	Got            uint64        // What NextAbove or Recent returned.
	Safe           bool          // What Validate returned.
	Sent, Received time.Duration
	Client         uint32
}

func (s Snapshot) String() string {
	said := fmt.Sprintf("%s(%d) = %d", s.Method, s.Value, s.Got)
	switch s.Method {
	case Recent:
		said = fmt.Sprintf("Recent(%v) = %d", s.MaxAge, s.Got)
	case Validate:
		said = fmt.Sprintf("Validate(%d) = %t", s.Value, s.Safe)
	}
	return fmt.Sprintf("client %d, tenant %d, sent at %v, received at %v: %s", s.Client, s.Tenant, s.Sent, s.Received, said)
}

// CheckSnapshots returns nil if the calls pass Check together with those of NextAbove, and:
//
//   - NextAbove returned a timestamp above its value.
//   - Recent returned one at or above all that its tenant had received MaxAge before it was sent.
//   - Validate accepted any value at or below one that its tenant had received before it was sent.
//   - No call got a timestamp at or below one that Recent had returned or Validate had accepted before the call was sent.
//
// Both lists may be in any order, and are left as they are. It takes O((n+s) log n) time.
func CheckSnapshots(calls []Call, snapshots []Snapshot) error {
	calls = slices.Clone(calls)
	for _, s := range snapshots {
		if s.Method == NextAbove {
			calls = append(calls, Call{Tenant: s.Tenant, First: s.Got, Count: 1, Due: s.Sent, Sent: s.Sent, Received: s.Received, Client: s.Client})
		}
	}
	if violation := Check(calls); violation != nil {
		return violation
	}
	byTenant := timelines(calls)
	for _, s := range snapshots {
		if err := byTenant[s.Tenant].check(s); err != nil {
			return err
		}
	}
	return nil
}

// timeline is the calls that gave one tenant timestamps, by rising value.
type timeline struct {
	calls         []Call
	lastSent      []int // For each i, which of calls[:i+1] was sent last.
	firstReceived []int // For each i, which of calls[i:] was received first.
}

func timelines(calls []Call) map[uint64]timeline {
	all := map[uint64]timeline{}
	for _, call := range calls {
		if call.Outcome == Issued {
			all[call.Tenant] = timeline{calls: append(all[call.Tenant].calls, call)}
		}
	}
	for tenant, t := range all {
		slices.SortFunc(t.calls, func(a, b Call) int { return cmp.Compare(a.First, b.First) })
		n := len(t.calls)
		t.lastSent, t.firstReceived = make([]int, n), make([]int, n)
		for i, j := 0, n-1; i < n; i, j = i+1, j-1 {
			t.lastSent[i], t.firstReceived[j] = i, j
			if i > 0 && t.calls[t.lastSent[i-1]].Sent > t.calls[i].Sent {
				t.lastSent[i] = t.lastSent[i-1]
			}
			if i > 0 && t.calls[t.firstReceived[j+1]].Received < t.calls[j].Received {
				t.firstReceived[j] = t.firstReceived[j+1]
			}
		}
		all[tenant] = t
	}
	return all
}

func (t timeline) check(s Snapshot) error {
	readAt := s.Value
	switch {
	case s.Method == NextAbove && s.Got <= s.Value:
		return fmt.Errorf("not above the value\n  %v", s)
	case s.Method == NextAbove:
		return nil
	case s.Method == Recent:
		readAt = s.Got
		if call, found := t.firstToReach(s.Got + 1); found && s.Sent-call.Received > max(s.MaxAge, 0) {
			return fmt.Errorf("too stale: the tenant had received a later timestamp %v before\n  %v\n  %v", s.Sent-call.Received, call, s)
		}
	case !s.Safe:
		if call, found := t.firstToReach(s.Value); found && call.Received < s.Sent {
			return fmt.Errorf("false refusal: the tenant had reached the value\n  %v\n  %v", call, s)
		}
		return nil
	}
	if call, found := t.lastUpTo(readAt); found && call.Sent > s.Received {
		return fmt.Errorf("unsafe to read at: a later call did not exceed it\n  %v\n  %v", s, call)
	}
	return nil
}

// firstToReach returns the first call to receive a timestamp at or above a value.
func (t timeline) firstToReach(value uint64) (_ Call, found bool) {
	i, _ := slices.BinarySearchFunc(t.calls, value, func(c Call, value uint64) int { return cmp.Compare(c.last(), value) })
	if i == len(t.calls) {
		return Call{}, false
	}
	return t.calls[t.firstReceived[i]], true
}

// lastUpTo returns the last call to be sent that got a timestamp at or below a value.
func (t timeline) lastUpTo(value uint64) (_ Call, found bool) {
	i, exact := slices.BinarySearchFunc(t.calls, value, func(c Call, value uint64) int { return cmp.Compare(c.First, value) })
	if !exact {
		i--
	}
	if i < 0 {
		return Call{}, false
	}
	return t.calls[t.lastSent[i]], true
}
