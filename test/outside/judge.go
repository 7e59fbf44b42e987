package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// A judge checks a record against the promises. It knows nothing of how the oracle works.
type judge struct {
	*record
	verdict
	history map[fact][]*command // In the order of sending.
	waits   map[string]float64  // The longest for each promise while service was owed, in seconds.
}

func judgeRecord(r *record, into verdict) *judge {
	j := &judge{record: r, verdict: into, history: map[fact][]*command{}, waits: map[string]float64{}}
	slices.SortFunc(r.commands, func(a, b command) int { return cmp.Compare(a.sent, b.sent) })
	slices.SortFunc(r.samples, func(a, b sample) int { return cmp.Compare(a.sent, b.sent) })
	for i := range r.commands {
		for f := range r.commands[i].facts {
			j.history[f] = append(j.history[f], &r.commands[i])
		}
	}
	answered := map[uint64][]*call{}
	for i := range r.calls {
		c := &r.calls[i]
		if c.Outcome == issued {
			answered[c.Tenant] = append(answered[c.Tenant], c)
		}
	}
	for _, calls := range answered {
		j.judgeOrder(calls)
	}
	for i := range r.calls {
		j.judgeOutcome(&r.calls[i])
		j.judgeExile(&r.calls[i])
		j.judgeBans(&r.calls[i])
	}
	j.judgeCommands(answered)
	j.judgeBounds()
	j.judgeSnapshots(answered)
	j.judgeSamples()
	j.judgeTime(answered)
	j.judgeWaits()
	j.judgeTravels()
	j.judgeCrowd()
	return j
}

func (c *call) String() string {
	text := fmt.Sprintf("%s on %s, tenant %d, %.3f to %.3f s: %s", c.Kind, c.Machine, c.Tenant, c.Began.Seconds(), c.Done.Seconds(), c.Outcome)
	if c.Outcome == issued {
		text += fmt.Sprintf(" %d×%d %s", c.First, c.Count, c.Server)
	}
	if c.Method != "" {
		text += fmt.Sprintf(" for %s(%d, %v)", c.Method, c.Value, c.MaxAge)
	}
	if c.Outcome == bounded {
		text += fmt.Sprintf(" %d to %d", c.Min, c.Max)
	}
	return "[" + strings.TrimSpace(text+" "+c.Note) + "]"
}

func (order *command) String() string {
	return fmt.Sprintf("`tso %s`, confirmed at %.3f s", strings.Join(order.args, " "), order.done.Seconds())
}

func (j *judge) judgeOutcome(c *call) {
	revoked := func(order command) bool { return order.revokes == c.Machine && order.sent < c.Done }
	switch c.Outcome {
	case fellBack:
		j.count(inOrder, false, c.String)
	case rejected:
		j.count(noGuess, slices.ContainsFunc(j.commands, revoked), c.String)
	case wrongCluster:
		j.count(noGuess, j.restoreBegan != 0 && j.restoreBegan < c.Done && !j.followed, c.String)
	case unknown:
		exists, by := j.settled(fact{"exists", c.Tenant}, c.Asked, c.Done)
		j.count(unknownIsTrue, c.Tenant >= scratch && exists != "true", func() string { return fmt.Sprint(c, " after ", by) })
	case issued:
		exists, by := j.settled(fact{"exists", c.Tenant}, c.Asked, c.Done)
		if by != nil {
			j.count(staysDone, exists != "false", func() string { return fmt.Sprint(c, " after ", by) })
		}
		fallthrough
	default:
		j.count(noGuess, c.Outcome != illegal, c.String)
		j.countForKind(c, c.Outcome != illegal, c.String)
	}
}

// countForKind repeats a check under the promise that only a call's kind has, if any.
func (j *judge) countForKind(c *call, held bool, describe func() string) {
	switch c.Kind {
	case byFrames:
		j.count(framesAreTrue, held, describe)
	case byAsync:
		j.count(asyncIsOrdered, held, describe)
	}
}

// judgeExile checks that Go clients and agents, which remember their store, take no answer from a second one, even an
// answer that happens to be in order.
func (j *judge) judgeExile(c *call) {
	if usesGoClient(c.Kind) && c.Machine == j.exile.client && c.Asked > j.exile.from && c.Began < j.exile.to {
		answered := c.Outcome == issued || c.Outcome == unknown
		j.count(staysWithStore, !answered || c.Done > j.exile.to, c.String)
	}
}

func (j *judge) judgeBans(c *call) {
	for _, b := range j.bans {
		if c.Asked > b.from && c.Began < b.to && b.covers(c) {
			j.count(b.promise, c.Outcome != issued || c.Done > b.to, c.String)
		}
	}
}

// settled returns the value that a fact must have had throughout some time, and the command that confirmed it.
// There is none if a later command, even one that failed, may have changed the fact by then.
func (j *judge) settled(f fact, from, to time.Duration) (value string, by *command) {
	for _, order := range j.history[f] {
		switch {
		case order.sent > to:
		case order.confirmed && order.done < from && order.facts[f] != anything:
			value, by = order.facts[f], order
		case order.facts[f] != value:
			value, by = "", nil
		}
	}
	return value, by
}

// judgeOrder checks one tenant's timestamps.
func (j *judge) judgeOrder(calls []*call) {
	sorted := func(key func(*call) int64) []*call {
		return slices.SortedFunc(slices.Values(calls), func(a, b *call) int { return cmp.Compare(key(a), key(b)) })
	}
	var highest *call
	for _, c := range sorted(func(c *call) int64 { return int64(c.First) }) {
		j.count(noDuplicate, highest == nil || highest.last() < c.First, func() string { return fmt.Sprint(c, " overlaps ", highest) })
		if highest == nil || c.last() > highest.last() {
			highest = c
		}
	}
	highest = nil
	received := sorted(func(c *call) int64 { return int64(c.Done) })
	for _, c := range sorted(func(c *call) int64 { return int64(c.Asked) }) {
		for ; len(received) > 0 && received[0].Done < c.Asked; received = received[1:] {
			if highest == nil || received[0].last() > highest.last() {
				highest = received[0]
			}
		}
		held := highest == nil || highest.last() < c.First
		describe := func() string {
			return fmt.Sprint(c, " is ", timeOf(highest.last()).Sub(timeOf(c.First)), " below ", highest)
		}
		j.count(inOrder, held, describe)
		j.countForKind(c, held, describe)
		if j.clocksFroze {
			j.count(anyClocks, held, describe)
		}
	}
}

func (j *judge) judgeCommands(answered map[uint64][]*call) {
	for i := range j.commands {
		order := &j.commands[i]
		if !order.confirmed {
			continue
		}
		if existed, by := j.settled(fact{"exists", order.tenant}, order.sent, order.sent-1); by != nil && order.existed != "" {
			j.count(truthful, order.existed == existed, func() string { return fmt.Sprint(order, " says existed = ", order.existed, " after ", by) })
		}
		for _, c := range answered[order.tenant] {
			describe := func() string { return fmt.Sprint(c, " after ", order, " with bound ", order.bound) }
			if order.above != 0 && c.Asked > order.done {
				j.count(advanced, c.First > order.above, func() string { return fmt.Sprint(c, " after ", order) })
			}
			if order.bound != 0 && c.Done < j.nextCreation(order) {
				j.count(deleteBound, c.last() <= order.bound, describe)
			}
		}
		for n := 0; order.revokes != "" && n < len(j.calls); n++ {
			c := &j.calls[n]
			if (c.Machine == order.revokes || c.Server == order.address) && c.Asked > order.done+promisedWait {
				j.count(revocation, c.Outcome != issued, func() string { return fmt.Sprint(c, " after ", order) })
			}
		}
	}
}

func (j *judge) nextCreation(deletion *command) time.Duration {
	f := fact{"exists", deletion.tenant}
	for _, order := range j.history[f] {
		if order.sent > deletion.sent && order.facts[f] == "true" {
			return order.sent
		}
	}
	return never
}

const never = time.Duration(1<<63 - 1)

// judgeSamples checks that the status shows what confirmed commands did.
func (j *judge) judgeSamples() {
	for _, s := range j.samples {
		for f := range j.history {
			want, by := j.settled(f, s.sent, s.done)
			var got any
			switch g := s.groups[f.tenant]; {
			case f.name == "members":
				got = strings.Join(slices.Sorted(slices.Values(s.members)), ",")
			case f.name == "exists":
				got = g != nil
			case f.name == "cell":
				got = map[bool]string{true: west, false: east}[g != nil]
			case g == nil:
				continue
			case f.name == "group":
				got = g.ID
			case f.name == "limit":
				got = s.limits[f.tenant]
			}
			if by != nil {
				held := fmt.Sprint(got) == want || f.name == "group" && j.balancerMoved(f.tenant, want, span{by.sent + balancerCooldown, s.done})
				j.count(staysDone, held, func() string {
					return fmt.Sprintf("the status at %.3f s has %s = %v after %v", s.done.Seconds(), f.name, got, by)
				})
			}
		}
	}
}

// balancerCooldown is how long the balancer leaves a group alone after an operator has moved it.
const balancerCooldown = 20 * time.Second

// balancerMoved reports whether the balancer took a tenant out of a group in some time.
func (r *record) balancerMoved(tenant uint64, from string, during span) bool {
	return slices.ContainsFunc(r.balanced, func(t transfer) bool {
		at, named := t.Time.Sub(r.start), len(t.Tenants) == 0 || slices.Contains(t.Tenants, json.Number(fmt.Sprint(tenant)))
		return named && fmt.Sprint(t.Groups[0]) == from && at > during.from && at < during.to
	})
}

// judgeTime holds timestamps to real time. Like the documents, it leaves out advanced tenants and a restored cluster.
func (j *judge) judgeTime(answered map[uint64][]*call) {
	calmSince := j.calmGroups()
	for tenant, calls := range answered {
		leapt := never
		for _, order := range j.commands {
			if order.leap && order.tenant == tenant {
				leapt = min(leapt, order.sent)
			}
		}
		for _, c := range calls {
			if c.Done > min(leapt, cmp.Or(j.clocksWrong, never)) {
				continue
			}
			ahead, behind := timeOf(c.last()).Sub(j.start.Add(c.Done)), j.start.Add(c.Asked).Sub(timeOf(c.First))
			j.judgeShift(c, ahead, behind)
			if c.Done > cmp.Or(j.restoreBegan, never) {
				continue
			}
			j.count(notFarAhead, ahead <= 7500*time.Millisecond, func() string { return fmt.Sprint(c, " is ", ahead, " ahead") })
			next := sort.Search(len(j.samples), func(i int) bool { return j.samples[i].sent > c.Done })
			if next == len(j.samples) || j.samples[next].groups[tenant] == nil {
				continue
			}
			if since, calm := calmSince[next][j.samples[next].groups[tenant].ID]; calm && since+15*time.Second < c.Asked {
				j.count(nearRealTime, ahead <= time.Second && (behind <= time.Second || j.mayLag(c)), func() string {
					return fmt.Sprint(c, " is ", max(ahead, behind), map[bool]string{true: " ahead", false: " behind"}[ahead > behind])
				})
			}
		}
	}
}

// judgeShift needs no status, so it also judges what is answered while the store has no leader.
func (j *judge) judgeShift(c *call, ahead, behind time.Duration) {
	j.count(noLag, behind < time.Second || j.mayLag(c), func() string { return fmt.Sprint(c, " is ", behind, " behind") })
	for _, l := range j.leads {
		if c.Asked > l.from && c.Done < l.to {
			j.count(l.promise, max(ahead, behind) <= l.most, func() string { return fmt.Sprint(c, " is ", ahead, " ahead; the limit is ±", l.most) })
		}
	}
}

// mayLag reports whether disks that cannot save kept the store from saving during a call, or in the second before.
func (r *record) mayLag(c *call) bool {
	for i, s := range r.states {
		lacksMajority := func(store []string) bool {
			return 2*len(those(store, func(m string) bool { return !slices.Contains(s.down, m) })) <= seats(len(store))
		}
		if s.at <= c.Done && r.endOf(i) >= c.Asked-time.Second && s.unsaving != nil && slices.ContainsFunc(s.stores, lacksMajority) {
			return true
		}
	}
	return false
}

// calmGroups says, for each sample, since when each group has surely not jumped: it has kept its primary and its
// tenants, no command has ever named one of those, and the store has answered all along.
func (j *judge) calmGroups() (calmSince []map[uint64]time.Duration) {
	touched := map[uint64]bool{}
	for _, s := range j.samples {
		for _, order := range j.commands {
			if g := s.groups[order.tenant]; g != nil {
				touched[g.ID] = true
			}
		}
	}
	for i, s := range j.samples {
		since := map[uint64]time.Duration{}
		for tenant, g := range s.groups {
			if tenant != g.Tenants[0] || touched[g.ID] {
				continue
			}
			since[g.ID] = s.done
			if i > 0 && s.done-j.samples[i-1].sent < 2500*time.Millisecond {
				old := j.samples[i-1].groups[tenant]
				if old != nil && old.ID == g.ID && old.Epoch == g.Epoch && old.Primary == g.Primary && slices.Equal(old.Tenants, g.Tenants) {
					since[g.ID] = calmSince[i-1][g.ID]
				}
			}
		}
		calmSince = append(calmSince, since)
	}
	return calmSince
}

// lateness is the longest that the load put off a call on a machine that was running.
func (r *record) lateness() (worst time.Duration) {
	for _, c := range r.calls {
		if c.Began-c.Due > worst && !r.everDown(c.Machine, c.Due, c.Began) {
			worst = c.Began - c.Due
		}
	}
	return worst
}

func (r *record) everDown(machine string, from, to time.Duration) bool {
	for i, s := range r.states {
		if s.at <= to && r.endOf(i) >= from && slices.Contains(s.down, machine) {
			return true
		}
	}
	return false
}

func (r *record) endOf(state int) time.Duration {
	if state+1 == len(r.states) {
		return never
	}
	return r.states[state+1].at
}
