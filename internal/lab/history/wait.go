package history

import "time"

// Waits holds, for each tenant, the call that waited longest. A stall of a few
// tenants vanishes in pooled percentiles, but not here.
type Waits map[uint64]Call

// LongestWaits finds each tenant's longest wait. An unanswered call counts only until its caller gave up, so
// callers' timeouts must exceed any limit that the result is compared with.
func LongestWaits(calls []Call) Waits {
	waits := Waits{}
	for _, call := range calls {
		if longest, seen := waits[call.Tenant]; !seen || call.Wait() > longest.Wait() {
			waits[call.Tenant] = call
		}
	}
	return waits
}

// Longest returns the longest wait of all, the lowest tenant's if there is a
// tie, or the zero Call if there were no calls.
func (w Waits) Longest() Call {
	return w.LongestAmong(func(uint64) bool { return true })
}

// LongestAmong is Longest for the tenants that include accepts.
func (w Waits) LongestAmong(include func(tenant uint64) bool) Call {
	var longest Call
	wait := time.Duration(-1)
	for tenant, call := range w {
		longer := call.Wait() > wait || call.Wait() == wait && tenant < longest.Tenant
		if longer && include(tenant) {
			longest, wait = call, call.Wait()
		}
	}
	return longest
}
