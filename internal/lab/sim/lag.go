package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/walltime"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
)

// This file judges how far timestamps fall behind real time (promise 11).

// saveGap is longer than a working store goes without an entry, since each primary asks for one every second.
const saveGap = 1500 * time.Millisecond

// newPrimaryFor is how long a lag counts as the shift of a failover or a handover.
const newPrimaryFor = time.Second

// startJudgingTime begins to hold the run to promise 11.
func (r *SeededRun) startJudgingTime() {
	r.Judge.late, r.steps.servers = map[time.Duration][]*Machine{}, map[ids.Incarnation]*serverRecord{}
	r.onChange = func(c *catalog.Catalog) {
		r.noteOffsets(c, r.steps.era)
		r.judgeSteps(c)
	}
	r.onIssued = func(call history.Call) {
		r.noteReached(call)
		r.judgeLag(call)
	}
}

// noteSent records who has sent a late value, by the value's millisecond. That only tells the judge whose links to look at.
func (m *Machine) noteSent(reply *wire.Reply) {
	late := m.World.Judge.late
	if late == nil || reply.Verdict != wire.Issued || m.Drive != nil {
		return
	}
	if at := sinceOrigin(reply.First); at < m.World.now-MaxStep && !slices.Contains(late[at], m) {
		late[at] = append(late[at], m)
	}
}

// judgeLag fails the run if a call's timestamp is further behind the start of the call than the promise allows.
func (r *SeededRun) judgeLag(call history.Call) {
	at, allowed := sinceOrigin(stamp.Timestamp(call.First)), MaxStep
	if call.Sent-at <= allowed {
		return
	}
	for _, server := range slices.Concat(r.Judge.late[at], r.Judge.late[at-Milli]) { // Calls share the values of a reply.
		allowed = max(allowed, r.mayLag(server, call))
	}
	if call.Sent-at > allowed {
		r.Failf("lagging timestamp: it is %v behind, and may be %v\n  %v", call.Sent-at, allowed, call)
	}
}

// mayLag returns how far behind true time a server's answer to a call may be.
func (r *SeededRun) mayLag(server *Machine, call history.Call) time.Duration {
	since := call.Sent - saveGap // A server may take so long to learn that the store can save again.
	savers := r.couldSave(server, since)
	if server.TimeBias < 0 || len(savers) == 0 {
		return never
	}
	allowed := NearRealTime
	g := r.steps.groups[r.steps.owners.Of(ids.TenantID(call.Tenant))]
	isNew := g != nil && g.primary != nil && g.primary.machine == server && r.now-g.promoted < newPrimaryFor &&
		stamp.Timestamp(call.First) > g.floor
	if isNew { // What its clock has lost in a freeze since is not the failover's.
		allowed = min(allowed, MaxStep+server.frozenFor-g.frozenFor)
	}
	return allowed + max(r.Judge.wallsBehind(since), r.votedBehind(savers, since)) + r.addedDelay(server, since)
}

// votedBehind returns how far behind the clocks put the store, if only some majorities have been at work since a time. It takes
// half of each such majority, and a vote of the servers.
func (r *SeededRun) votedBehind(majorities []*party, since time.Duration) time.Duration {
	behind := never
	for _, q := range majorities {
		var votes []time.Duration
		electorate := 0
		for _, server := range r.Servers {
			if r.couldVote(server, q.members, since-walltime.Timeout) { // A member keeps a vote for so long.
				votes, electorate = append(votes, server.WallError), electorate+1
			} else if server.Running() || r.Catalog().Servers[server.Address] != nil {
				electorate++
			}
		}
		walls := slices.Sorted(slices.Values(wallErrors(q.members)))
		behind = min(behind, -walls[(len(walls)-1)/2], mostBehind(votes, electorate))
	}
	return behind
}

// mostBehind returns how far behind most of an electorate are, and at least two, given the errors of the clocks of those that vote.
func mostBehind(votes []time.Duration, electorate int) time.Duration {
	needed := max(2, electorate/2+1)
	if len(votes) < needed {
		return 0
	}
	slices.Sort(votes)
	return -votes[needed-1]
}

// couldVote reports whether a server could have told one of some members, since a time, of a wall clock that is behind.
func (r *SeededRun) couldVote(server *Machine, members []*Machine, since time.Duration) bool {
	return slices.ContainsFunc(members, func(member *Machine) bool {
		at, ever := r.Judge.slowVotes[[2]*Machine{server, member}]
		return ever && at >= since
	})
}

// observeSlowVotes records which members can hear each running server whose wall clock is behind.
func (r *SeededRun) observeSlowVotes() {
	for _, server := range r.Servers {
		if server.WallError >= 0 || !server.Running() {
			continue
		}
		for _, member := range r.Stores {
			if pair := [2]*Machine{server, member}; member.Running() && r.linksWorkSince(pair[:]) != never {
				r.Judge.slowVotes[pair] = r.now
			}
		}
	}
}

// couldSave returns the majorities of the store that have been able to save for a server, ever since a time. A majority that
// has come together may need an election or a restart first, which is as long as it saves nothing, up to RecoveryLimit.
func (r *SeededRun) couldSave(server *Machine, since time.Duration) []*party {
	if r.Judge.resumedSaving > since || r.now-r.Judge.saved > saveGap {
		since -= RecoveryLimit
	}
	return slices.DeleteFunc(slices.Clone(r.quorums), func(q *party) bool {
		return len(q.members) < r.Majority() ||
			max(q.doubted, r.linkedSince(q.members), r.linksWorkSince(append(slices.Clone(q.members), server))) > since
	})
}

// addedDelay returns the most that faults have added to a server's distance from the store, since a time.
func (r *SeededRun) addedDelay(server *Machine, since time.Duration) (delay time.Duration) {
	for _, fault := range r.network.history {
		if fault.healed > since && fault.to.has(server) {
			delay += fault.longestDelay()
		}
	}
	return delay
}
