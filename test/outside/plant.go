package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// missedPlants shows that the judge can fail. It plants breaches, each by the least margin, in a copy of a record,
// and returns the promises for which the judge then finds no more than without them.
func missedPlants(original *record) (missed []string) {
	r := *original
	r.calls = those(r.calls, func(c call) bool { return c.Outcome != fellBack })
	r.commands, r.samples, r.states = slices.Clone(r.commands), slices.Clone(r.samples), slices.Clone(r.states)
	r.clocksWrong, r.clocksFroze, r.restoreBegan = 0, true, 0

	// The plants come an hour after the run, in a cluster that has for some time been as it was when the load began.
	at := r.states[len(r.states)-1].at + time.Hour
	healthy := r.states[slices.IndexFunc(r.states, func(s state) bool { return !slices.Contains(s.down, "c1") })]
	healthy.at = at
	r.states = append(r.states, healthy)
	const untouched = scratch - 1 // A tenant and a group that no episode's command names.
	status := r.samples[0]
	status.groups = maps.Clone(status.groups)
	status.groups[untouched] = &group{ID: untouched, Tenants: []uint64{untouched}}
	for second := range time.Duration(30) {
		status.sent, status.done = at+second*time.Second, at+second*time.Second
		r.samples = append(r.samples, status)
	}
	at += 16 * time.Second
	real := timestampAt(r.start.Add(at))
	for _, order := range []command{advance(24, real), {tenant: 25, bound: real - 1}, {revokes: "c1", address: "none"}, create(26, 26)} {
		order.sent, order.done, order.confirmed = at-promisedWait-2, at-promisedWait-1, true
		r.commands = append(r.commands, order)
	}
	r.exile = exile{"c1", span{at - 1, at + time.Second}}
	r.bans = []ban{{haltsGoneBack, r.exile.span, func(c *call) bool { return c.Tenant == 24 }}}
	r.leads = []lead{{plannedShift, span{at + time.Second, at + 2*time.Second}, 50 * time.Millisecond}}
	r.quiet, r.crowded = span{}, span{at + 2*time.Second, at + 3*time.Second}
	before := judgeRecord(&r, verdict{})

	twin := r.calls[slices.IndexFunc(r.calls, func(c call) bool { return c.Outcome == issued && c.Count > 1 })]
	twin.First, twin.Count = twin.last(), 1
	r.calls = append(r.calls, twin)
	add := func(kind string, tenant uint64, o outcome, value uint64, wait time.Duration) {
		r.calls = append(r.calls, call{Machine: "c1", Kind: kind, Tenant: tenant, Count: 1, Began: at, Asked: at, Done: at + wait, Outcome: o, First: value})
		at += 2
	}
	add("pd", 21, issued, real, 1)
	add("pd", 21, issued, real-1, 1)
	add("go", 22, illegal, 0, 1)
	add("go", 22, unknown, 0, 1)
	add("go", untouched, issued, real+7502<<18, 1)
	add("go", 24, issued, real, 1)
	add("go", 25, issued, real, 1)
	for _, kind := range []string{"go", "agent-pd", "http-1s", "grpc-3s", "pd"} {
		add(kind, 22, unanswered, 0, promisedWait+1)
	}
	add("go", 27, issued, real-1000<<18, 1)
	at += time.Second
	add("go", 28, issued, real+1052<<18, 1)
	at += time.Second
	add("go", 22, unanswered, 0, 50*time.Millisecond+1)
	if r.cells != nil {
		add("go", firstTraveler, unanswered, 0, promisedWait+1)
	}
	r.calls = append(r.calls, snapshotPlants(&r, at)...)
	highest := slices.MaxFunc(r.calls, func(a, b call) int { return cmp.Compare(a.First+a.Count, b.First+b.Count) })
	at += 2 * promisedWait
	r.calls = append(r.calls, call{Machine: "c1", Began: at, Asked: at, Done: at, Outcome: bounded, Min: highest.last(), Max: highest.last() - 1})
	at++
	add("go", 29, issued, highest.last(), 1)
	r.commands = append(r.commands, command{tenant: 26, existed: "false", sent: at, done: at, confirmed: true})
	status.groups = maps.Clone(status.groups)
	delete(status.groups, kept)
	r.samples = append(r.samples, status)
	after := judgeRecord(&r, verdict{})

	planted := []string{
		noDuplicate, inOrder, noGuess, goWait, agentWait, shortWait, longWait, pdWait, staysDone,
		unknownIsTrue, advanced, deleteBound, anyClocks, notFarAhead, nearRealTime, revocation, staysWithStore,
		haltsGoneBack, plannedShift, truthful, readersAreFree, noLag, minIsTrue, maxIsTrue,
		aboveIsAbove, aheadIsTrue, recentIsRecent, safeIsSafe, receivedIsSafe,
	}
	if r.cells != nil {
		planted = append(planted, travelWait)
	}
	return those(planted, func(promise string) bool { return after.breaches(promise) <= before.breaches(promise) })
}

// snapshotPlants returns calls, from some moment on, that break each promise of the calls for snapshots once, and no other.
func snapshotPlants(r *record, at time.Duration) (calls []call) {
	const tenant = scratch - 2 // No episode has it.
	add := func(c call) {
		c.Machine, c.Tenant, c.Count, c.Began, c.Asked, c.Done = "c1", tenant, 1, at, at, at+1
		calls, at = append(calls, c), at+2
	}
	real := timestampAt(r.start.Add(at))
	add(call{Method: nextAbove, Value: real, Outcome: issued, First: real})
	at += time.Millisecond
	add(call{Method: recent, MaxAge: time.Millisecond, Outcome: stale, Value: real - 1})
	add(call{Method: validate, Value: real, Outcome: ahead})
	add(call{Method: nextAbove, Value: timestampAt(r.start.Add(at + snapshotTimeout - time.Second - 1)), Outcome: ahead})
	add(call{Method: validate, Value: real + 1, Outcome: safe})
	add(call{Outcome: issued, First: real + 1})
	return calls
}
