package replica

import (
	"math"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/witness"
	"github.com/ledgerline/tso/internal/core/view"
)

// hearsay is what this member has been told by witnesses, and the timers of its own inquiries.
type hearsay struct {
	*witness.Evidence
	asked   clock.Instant // When this member last asked the servers that its catalog names.
	checked clock.Instant // When it last asked the other members whether they have the entries of the servers' marks.
	shared  clock.Instant // When it last told them of a loss.

	disk copiedDisk

	// See only_copy.go.
	whole    wholeLog
	kept     keptLog
	compared ids.Era // Of the latest log that this member has compared with its own while it waited.
}

// Hear records a testimony. It may also send a heartbeat to the members that the testimony names. They answer with their
// membership, which this member can believe.
func (r *Replica) Hear(from ids.Address, t witness.Testimony) {
	if !r.hearsay.Hear(r.now, from, t, r.cluster) {
		return
	}
	for _, address := range t.Membership.Members {
		if r.peers.At(address) == nil {
			r.Send(address, &msg.Message{Heartbeat: new(r.peers.Self.Heartbeat)})
		}
	}
}

func (r *Replica) hearsRival() bool { return r.hearsay.HasRival(r.cluster, &r.latest) }

func (r *Replica) overruled(address ids.Address) bool { return r.hearsay.Overruled(r.now, address) }

// passesOver reports whether an overruling keeps a member's log out of a restart. It never does if that log can be fetched, since
// nothing then has to be lost.
func (r *Replica) passesOver(p *peers.Peer) bool {
	return r.overruled(p.Address) && !r.peers.Connected(p)
}

// unlistedBy returns the members of a cluster that has answered this empty member without listing it, or nil.
func (r *Replica) unlistedBy() []ids.Address {
	if r.cluster != 0 {
		return nil
	}
	return r.hearsay.MembersNamedBy(r.config.Peers)
}

// tickHearsay forgets old testimony, and asks for fresh. A server that knows later members does not renew here, so it
// must be asked. The leader asks as often as a member that may restart the store, since a silent server may be answering
// clients for a second store until it is told of this one. The other members ask less often.
func (r *Replica) tickHearsay() {
	r.hearsay.Expire(r.now, r.Serving())
	r.tickHalt()
	if !r.hearsay.HasMarks() {
		r.hearsay.whole = wholeLog{} // It may be large.
	}
	mayRestart := !r.Serving() && !r.Outsider() && len(r.peers.Committing()) == 0
	if (mayRestart || r.Leading()) && r.hearsay.asked.TryReset(joinInterval, r.now) {
		//plant:servers-unasked drop
		r.TellSilentServers()
	}
}

// credible reports whether what another member says about its log counts in a restart.
func (r *Replica) credible(p *peers.Peer) bool {
	return p != r.peers.Self && p.Heard.Within(witness.Memory, r.now) && r.agrees(p) && !p.Heartbeat.Membership.Stale && !r.passesOver(p)
}

// witnessesAgainst returns the processes that remember what a log which ends at last lacks, by address.
func (r *Replica) witnessesAgainst(last ids.Position) []witness.Witness {
	var members, servers []witness.Sighting
	for _, p := range r.peers.All {
		if r.credible(p) {
			members = append(members, witness.Sighting{Address: p.Address, Committed: p.Heartbeat.Committed})
		}
	}
	for _, c := range r.config.Detector.All() {
		if c.Heard.Within(witness.Memory, r.now) {
			servers = append(servers, witness.Sighting{Address: c.Address, Committed: c.Committed})
		}
	}
	own := witness.Store{Self: r.config.Self, Cluster: r.cluster, Latest: &r.latest, Catalog: r.catalogForMarks(last), Serving: r.Serving()}
	own.Copies = r.copiesInDoubt()
	if r.refuses(last) {
		own.Remembers = r.catalog.Applied
	}
	return r.hearsay.Against(r.now, last, own, members, servers)
}

// Witnesses returns the processes that the store is waiting on, as far as this member knows.
func (r *Replica) Witnesses() []witness.Witness { return r.witnessesAgainst(r.bestLog()) }

// bestLog returns where the log ends that this member would restart from.
func (r *Replica) bestLog() ids.Position {
	best := r.ownLog()
	switch holder := r.holderOfLogAfter(best); {
	case r.Serving(): // A server may be ahead of this member for a moment, and that means nothing.
		best.Term = math.MaxUint64
	case holder != nil && !r.blank():
		best = holder.Heartbeat.Last
	}
	return best
}

// Overrule makes this member disregard some witnesses for some minutes. If one of them is a member, this member also
// forgets a membership that every log in reach lacks, and disregards it for as long. The members would otherwise go on
// repeating that membership to each other. To overrule an empty member is to give up what its disk held: see partnerToCopy.
func (r *Replica) Overrule(addresses []ids.Address) {
	addresses = slices.DeleteFunc(r.vouchForCopies(addresses), r.servesUnopposed)
	r.hearsay.Overrule(r.now, addresses)
	namesMember := slices.ContainsFunc(addresses, func(a ids.Address) bool { return r.peers.At(a) != nil })
	holdsIt := func(p *peers.Peer) bool { return r.hasDisk(p) && !p.Heartbeat.Last.Before(r.latest.Updated) }
	if namesMember && r.bestLog().Before(r.latest.Updated) && r.peers.Count(holdsIt) == 0 && !r.life.Installing() {
		r.hearsay.Disown(r.now, &r.latest)
		r.cluster, r.latest = 0, view.Membership{Members: r.config.Peers}
		r.learnMembership(r.catalog.Cluster, r.catalog.Membership)
	}
}

// servesUnopposed reports whether there is a member at an address that helps to commit, and is no witness. An overruling that names
// it has come late, and would otherwise silence it in the next failure.
func (r *Replica) servesUnopposed(address ids.Address) bool {
	p := r.peers.At(address)
	return p != nil && r.peers.Reachable(p) && p.Heartbeat.Proven && p.Heartbeat.CanCommit &&
		!slices.ContainsFunc(r.Witnesses(), func(w witness.Witness) bool { return w.Address == address })
}

// disowns reports whether this member disregards a membership that it is told of. It takes the membership back from a
// member whose log holds it, since that log may only have been out of reach when the operator spoke.
func (r *Replica) disowns(from ids.Address, heard *view.Membership) bool {
	if !r.hearsay.Disowned(r.now, heard) {
		return false
	}
	p := r.peers.At(from)
	return p == nil || !r.peers.Reachable(p) || r.passesOver(p) || p.Heartbeat.Last.Before(heard.Updated)
}
