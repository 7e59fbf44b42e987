package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

func (r *run) judge(e *Episode, calls []history.Call) {
	e.addViolation(checkAndExtendOrder(r.highest, slices.Concat(calls, firstOfEach(e.advances))))
	e.addViolation(r.cluster.CheckAgents())
	e.addViolation(e.checkErrors(calls))
	e.addViolation(e.checkRecovery(calls, r.cluster.Store()))
}

// checkAndExtendOrder checks an episode's calls against each other and against highest, which holds each tenant's
// highest answer of earlier episodes. It then updates highest.
func checkAndExtendOrder(highest map[uint64]history.Call, calls []history.Call) error {
	if violation := history.Check(slices.AppendSeq(calls, maps.Values(highest))); violation != nil {
		return violation
	}
	for _, call := range calls {
		if call.Outcome == history.Issued && call.First > highest[call.Tenant].First {
			highest[call.Tenant] = call
		}
	}
	return nil
}

// checkErrors allows a call to run out of patience, or to find its tenant deleted if it was.
func (e *Episode) checkErrors(calls []history.Call) error {
	for _, call := range calls {
		deleted := func(a absence) bool { return a.tenant == call.Tenant && a.overlaps(span{call.Sent, call.Received}) }
		if call.Outcome == history.Failed || call.Outcome == history.Unknown && !slices.ContainsFunc(e.absences, deleted) {
			return fmt.Errorf("an error that no retry can fix: %v (the episode's first was: %w)", call, e.firstError)
		}
	}
	return nil
}

func (e *Episode) checkRecovery(calls []history.Call, store []string) error {
	var worst history.Call
	for _, call := range calls {
		e.LongestWait = max(e.LongestWait, call.Wait())
		if call.Wait() <= e.Recovery {
			continue
		}
		if owed := e.longestOwed(call, store); owed > e.Recovery {
			e.Recovery, e.Slowest, worst = owed, loadNames[call.Client/clientsPerLoad], call
		}
	}
	e.Calls = len(calls)
	if e.Recovery <= recoveryLimit {
		return nil
	}
	return fmt.Errorf("slow recovery: client %d (%s) waited for tenant %d from %.1f s to %.1f s into the episode, "+
		"%.1f s of that with a store majority and a member of its group reachable",
		worst.Client, e.Slowest, worst.Tenant, (worst.Due - e.Start).Seconds(), (worst.Received - e.Start).Seconds(), e.Recovery.Seconds())
}

// longestOwed returns the longest part of a call's wait throughout which its tenant was owed service.
// Such a part begins with the call or as a fault ends, and ends with the call or as a fault begins.
func (e *Episode) longestOwed(call history.Call, store []string) (longest time.Duration) {
	starts, ends := []time.Duration{call.Due}, []time.Duration{call.Received}
	for _, f := range e.Faults {
		starts, ends = append(starts, max(f.End+1, call.Due)), append(ends, min(f.Start-1, call.Received))
	}
	for _, start := range starts {
		for _, end := range ends {
			if end-start > longest && e.owed(call.Tenant, span{start, end}, store) {
				longest = end - start
			}
		}
	}
	return longest
}

// owed reports whether one store majority and one member of a tenant's group were spared throughout a span.
func (e *Episode) owed(tenant uint64, during span, store []string) bool {
	var impaired []string
	for _, f := range e.Faults {
		if f.overlaps(during) {
			impaired = append(impaired, without(f.Impaired, impaired)...)
		}
	}
	// The judge does not know when each step of a replacement took effect, so it asks for a majority at every step.
	majority := true
	for _, members := range memberships(e.storeBefore, store) {
		majority = majority && (members == nil || quorum.Of(len(members)).ReachedBy(len(without(members, impaired))))
	}
	member := len(without(impaired, slices.Concat(store, e.storeBefore))) < groupSize || len(without(e.members[tenant], impaired)) > 0
	return majority && member
}

// lastingMembers returns the servers that were in each tenant's group both before and after.
func lastingMembers(before, after cluster.Status) map[uint64][]string {
	members := map[uint64][]string{}
	for _, g := range before.Groups {
		for _, tenant := range g.Tenants {
			members[tenant] = without(g.Members, without(g.Members, after.GroupOf(tenant).Members))
		}
	}
	return members
}

// firstOfEach keeps the first confirmation of each advance. Two operators may advance a tenant to one target, which is no duplicate timestamp.
func firstOfEach(advances []history.Call) []history.Call {
	sorted := slices.SortedFunc(slices.Values(advances), func(a, b history.Call) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.First, b.First), cmp.Compare(a.Received, b.Received))
	})
	return slices.CompactFunc(sorted, func(a, b history.Call) bool { return a.Tenant == b.Tenant && a.First == b.First })
}
