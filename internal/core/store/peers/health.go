package peers

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// ReachTimeout is the silence after which a member counts as unreachable.
	ReachTimeout = 500 * time.Millisecond
	// DirectTimeout is the silence after which a link counts as broken.
	DirectTimeout = 4 * HeartbeatInterval
	// steadyTime is how long a link must go unbroken to count as steady.
	steadyTime = time.Second
	// LateLimit is how far a Raft message may lag its sender's heartbeats.
	LateLimit = time.Second
	// SlowSync is the time for one save from which a disk can count as unhealthy.
	SlowSync = 300 * time.Millisecond
	// TransferLimit is how long entries may be crossing a leader's links before that counts against it. Another member's links may
	// be better, and a failover must still have time to end under that one.
	TransferLimit = 4 * time.Second
	// StallLimit is how long entries may wait to be applied before the store counts as stalled.
	StallLimit = 1500 * time.Millisecond
)

// Reachable reports whether this member and p hear each other. If so, p's heartbeat was sent after this member started.
func (t *Table) Reachable(p *Peer) bool {
	return p == t.Self || p.Heard.Within(ReachTimeout, t.now)
}

// ReachableAt reports whether there is a peer at an address, and it is reachable.
func (t *Table) ReachableAt(address ids.Address) bool {
	p := t.At(address)
	return p != nil && t.Reachable(p)
}

// Voter reports whether p is reachable and proven.
func (t *Table) Voter(p *Peer) bool { return t.Reachable(p) && p.Heartbeat.Proven }

// Grants reports whether p is reachable, and proven or provisional.
func (t *Table) Grants(p *Peer) bool { return t.Voter(p) || t.Reachable(p) && p.Heartbeat.Provisional }

// HeardLately is a stricter test than reachable, for what a heartbeat says about health.
func (t *Table) HeardLately(p *Peer) bool { return p.Heard.Within(DirectTimeout+t.distance/2, t.now) }

// FallingSilent reports whether p was heard lately, but its next heartbeat is well overdue.
func (t *Table) FallingSilent(p *Peer) bool {
	return p != t.Self && t.HeardLately(p) && !p.Heard.Within(HeartbeatInterval*3/2+t.distance/2, t.now)
}

// Timely reports whether a message was sent since both p and this member last started, and less than limit before p's latest
// heartbeat. A call for votes that was meant for an earlier life could add this member's vote to one that another has forgotten.
func (t *Table) Timely(p *Peer, sent msg.Origin, limit time.Duration) bool {
	latest := p.Heartbeat.Origin
	//plant:old-vote-call drop term3
	return t.Reachable(p) && sent.Nonce == latest.Nonce && sent.Sent >= p.FirstSent && sent.Sent.Within(limit, latest.Sent)
}

// Healthy reports whether p has lately said that it is healthy.
func (t *Table) Healthy(p *Peer) bool { return p.Heartbeat.Healthy && t.HeardLately(p) }

// HealthyMajority reports whether the members that are healthy and match are a majority.
func (t *Table) HealthyMajority(match func(*Peer) bool) bool {
	return t.Count(func(p *Peer) bool { return t.Healthy(p) && match(p) }) >= t.Majority()
}

// HealthyVoter reports whether the process at an address is proven and healthy.
func (t *Table) HealthyVoter(address ids.Address) bool {
	p := t.At(address)
	return p != nil && t.Voter(p) && t.Healthy(p)
}

// Committing returns the other members that could get a joining member's nonce committed. Those that this member
// hears directly come first, because the others would send their whole log by a detour.
func (t *Table) Committing() (found []*Peer) {
	for _, direct := range []bool{true, false} {
		for _, p := range t.All {
			if p != t.Self && t.Reachable(p) && p.Heartbeat.CanCommit && t.HeardDirectly(p) == direct {
				found = append(found, p)
			}
		}
	}
	return found
}

// VotersSyncTime returns how long a save takes the quickest majority in Raft, or zero if no such majority is reachable.
func (t *Table) VotersSyncTime() time.Duration {
	times := make([]time.Duration, 0, view.MaxMembers)
	for _, p := range t.Members {
		if t.Reachable(p) && InRaft(p) {
			times = append(times, p.voteTime())
		}
	}
	if len(times) < t.Majority() {
		return 0
	}
	slices.Sort(times)
	return times[t.Majority()-1]
}

// voteTime returns how long p's disk delays its votes and acknowledgements.
func (p *Peer) voteTime() time.Duration {
	if p.Heartbeat.SkipsSaves {
		return 0
	}
	return p.Heartbeat.SyncTime
}

// KeepsUp reports whether this member's disk keeps up, given how long its saves take. A slow disk keeps up unless a majority's
// are twice as quick, so slow disks everywhere neither depose a good leader nor keep a bad one.
func (t *Table) KeepsUp(syncTime time.Duration) bool {
	quicker := func(p *Peer) bool { return t.Reachable(p) && p.Heartbeat.SyncTime < syncTime/2 }
	return syncTime < SlowSync || t.Count(quicker) < t.Majority()
}

// Lags reports whether a majority's disks are four times as quick as this member's, which has long taken so much for each save.
func (t *Table) Lags(syncTime time.Duration) bool {
	quicker := func(p *Peer) bool { return t.Reachable(p) && InRaft(p) && p.Heartbeat.SyncTime < syncTime/4 }
	return t.Count(quicker) >= t.Majority()
}

// LinkedWithMajority reports whether this member has steady links both ways with a majority. Patience is as in HeardSteadily.
func (t *Table) LinkedWithMajority(patience time.Duration) bool {
	linked := func(p *Peer) bool {
		return p == t.Self || t.HeardSteadily(p, patience) && t.HearsSteadily(p)
	}
	return t.Count(linked) >= t.Majority()
}
