package main

import (
	"slices"
	"testing"
	"time"
)

func TestEachCallForSnapshotsIsJudgedAtItsBorder(t *testing.T) {
	const at, advancedTenant = 30*time.Second + 500*time.Millisecond, 21
	start := calmRecord().start
	realAt := func(at time.Duration) uint64 { return timestampAt(start.Add(at)) }
	earlier, received, next := realAt(29*time.Second)+1, realAt(30*time.Second)+1, realAt(31*time.Second) // Of tenant 1.
	reach := at + snapshotTimeout - time.Second
	for _, c := range []struct {
		name string
		call
		breaks string
	}{
		{"NextAbove gives one more", call{Method: nextAbove, Value: received, Outcome: issued, First: received + 1}, ""},
		{"NextAbove gives its value", call{Method: nextAbove, Value: received + 1, Outcome: issued, First: received + 1}, aboveIsAbove},
		{"NextAbove repeats a timestamp", call{Method: nextAbove, Value: earlier, Outcome: issued, First: next}, noDuplicate},
		{"NextAbove refuses what may be out of reach", call{Method: nextAbove, Value: realAt(reach), Outcome: ahead}, ""},
		{"NextAbove refuses what is within reach", call{Method: nextAbove, Value: realAt(reach) - 1, Outcome: ahead}, aheadIsTrue},
		{"the same, for an advanced tenant", call{Tenant: advancedTenant, Method: nextAbove, Value: realAt(time.Hour+reach) - 1, Outcome: ahead}, aheadIsTrue},
		{"it is out of even that one's reach", call{Tenant: advancedTenant, Method: nextAbove, Value: realAt(time.Hour + reach), Outcome: ahead}, ""},
		{"Recent lacks only what is younger", call{Method: recent, MaxAge: time.Second, Outcome: stale, Value: earlier}, ""},
		{"Recent lacks what is older", call{Method: recent, MaxAge: time.Second, Outcome: stale, Value: earlier - 1}, recentIsRecent},
		{"Recent gives what is yet to be issued", call{Method: recent, MaxAge: time.Second, Outcome: stale, Value: next}, safeIsSafe},
		{"Validate passes what will not be issued", call{Method: validate, Value: next - 1, Outcome: safe}, ""},
		{"Validate passes what is yet to be issued", call{Method: validate, Value: next, Outcome: safe}, safeIsSafe},
		{"Validate refuses what nobody has received", call{Method: validate, Value: received + 1, Outcome: ahead}, ""},
		{"Validate refuses what was received", call{Method: validate, Value: received, Outcome: ahead}, receivedIsSafe},
	} {
		r, leap := calmRecord(), advance(advancedTenant, realAt(time.Hour))
		leap.leap, leap.confirmed = true, true
		c.Tenant, c.Count, c.Began, c.Asked, c.Done = max(c.Tenant, 1), 1, at, at, at+time.Millisecond
		r.commands, r.calls = append(r.commands, leap), append(r.calls, c.call)
		broken := (&result{Verdict: judgeRecord(r, verdict{}).verdict}).broken()
		if c.breaks == "" && len(broken) > 0 || c.breaks != "" && !slices.Contains(broken, c.breaks) {
			t.Errorf("%s: the judge finds breaches of %v; want %q", c.name, broken, c.breaks)
		}
	}
}
