package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/witness"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A member's command line and its disk may both name members that are long gone. So members tell each other the
// latest committed membership that they know of, and each talks to, and counts, the members of that one. Raft alone
// goes by the membership in the member's own catalog. Three rules say what a member believes; spec/starts.pml models them.
//
//   - A cluster's name comes first. A membership counts only if it comes from this member's cluster, and a member with
//     an empty disk takes a cluster's name only from members that list it.
//   - A membership replaces another only if it supersedes it, which a later era alone does not: see view.Membership.
//   - Only a member is believed. What a server remembers can make the store wait, and no more: see witnesses.go.
//
// A process that the latest membership does not list is an outsider: a newcomer that has not been added, or a member
// that has been removed. It stays out of Raft and grants nothing, but tells servers and clients where the members are.

// maxOutsiders bounds the outsiders that a member remembers, for an operator to add.
const maxOutsiders = 16

// Outsider reports whether this process is not, or is no longer, one of the store's.
func (r *Replica) Outsider() bool { return !r.latest.Follows(r.config.Self) || r.unlistedBy() != nil }

// Referral returns a present member for an outsider to send a caller to. It prefers those that have just answered.
func (r *Replica) Referral(now clock.Instant) ids.Address {
	choice := slices.DeleteFunc(slices.Clone(r.latest.Members), func(address ids.Address) bool {
		p := r.peers.At(address)
		return p == nil || !p.Told.Within(peers.ReachTimeout, now)
	})
	if len(choice) == 0 {
		choice = r.latest.Members
	}
	return choice[r.config.Rand.IntN(len(choice))]
}

// agrees reports whether p goes by the same latest membership as this member.
func (r *Replica) agrees(p *peers.Peer) bool {
	return p == r.peers.Self || p.Heartbeat.Membership.Latest == r.latest.Updated
}

// stale reports whether this member's catalog is from before the cluster formed, or lacks a change of members that has
// settled. Its disk is then an old one or a second store's, so its log must be replaced, however late that log is.
func (r *Replica) stale() bool {
	return r.catalog.Cluster != r.cluster || !r.catalog.Membership.Includes(&r.latest)
}

// HasLatestMembership reports whether this member's catalog holds the latest membership that the member has heard of.
func (r *Replica) HasLatestMembership() bool { return r.latest.Updated == r.catalog.Membership.Updated }

// learnMembership takes in a committed membership of this member's cluster, if it supersedes the latest.
func (r *Replica) learnMembership(cluster ids.ClusterID, heard view.Membership) {
	//plant:configured-members cond = $ && (r.life.IsProven() || heard.Changes == 0 || heard.Joining == r.config.Self)
	if heard.Supersedes(&r.latest) {
		if r.cluster != 0 && r.latest.Since != heard.Since {
			r.config.Log.Info("the store's members have changed", "members", heard.Members)
		}
		r.cluster, r.latest = cluster, heard
	}
	r.updatePeers()
}

// updatePeers makes peers and members agree with what this member knows. Until it is proven, a member also tries the
// addresses on its command line, which may be newer than those on its disk.
func (r *Replica) updatePeers() {
	addresses := slices.Concat(r.latest.Followers(), r.catalog.Membership.Followers(), []ids.Address{r.config.Self})
	if !r.life.IsProven() {
		addresses = append(addresses, r.config.Peers...)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	r.config.Clocks.SetPeers(addresses, r.latest.Has)
	r.peers.Set(r.config.Self, addresses, r.latest.Has)
}

// handleMembership takes in the membership that another store process knows of.
func (r *Replica) handleMembership(from ids.Address, cluster ids.ClusterID, heard *view.Membership) {
	if cluster == 0 || heard.Verify() != nil || r.disowns(from, heard) {
		return
	}
	if cluster == r.cluster && r.ofLostEra(heard) {
		return
	}
	//plant:joins-any-cluster drop term2
	listed := r.cluster == 0 && heard.Follows(r.peers.Self.Address) && heard.Follows(from)
	if cluster == r.cluster || listed {
		r.learnMembership(cluster, *heard)
	}
	if cluster != r.cluster || !r.latest.Includes(heard) {
		r.Hear(from, witness.Testimony{Cluster: cluster, Membership: *heard, FromMember: true})
	}
}

// ofLostEra reports whether a membership is of a later era than the one in which the store works. That era is lost, though
// a wrong clock gave it a higher number. To believe in it would stop every leader of this one. A change of members is lost
// with it, unless that change has settled.
func (r *Replica) ofLostEra(membership *view.Membership) bool {
	//plant:higher-lost-era value = false
	//plant:changed-lost-era term2 = r.catalog.Membership.Since == membership.Since
	return r.beginsEra(membership.Updated.Term) && r.catalog.Membership.Includes(membership) && r.worksWithoutLaterEra()
}

// forgetLostEra drops what this member heard of a lost era at a time when the store did not work, as during a restart or an
// election. It is then as if that message had come now.
func (r *Replica) forgetLostEra() {
	if r.ofLostEra(&r.latest) {
		r.latest = r.catalog.Membership
		r.updatePeers()
	}
}

// tellMembership sends the latest membership to a process that may lack it, if either's disk holds the entry that formed the
// cluster. That disk need not say that the entry is committed: the only member that knows so may be unable to save it. A name
// that no disk holds is not passed on, since it could keep the members from ever forming. A member with an empty disk may be
// the only one to know the latest membership, and a restart that needs it counts it only once the others agree with it.
func (r *Replica) tellMembership(to ids.Address) {
	p := r.peers.At(to)
	otherHolds := p != nil && r.peers.Reachable(p) && !p.Heartbeat.Last.Before(r.latest.Since)
	holds := otherHolds || r.log.Holds(r.latest.Since)
	if r.savedMembership != (ids.Position{}) || r.cluster != 0 && holds {
		r.Send(to, &msg.Message{Membership: new(r.latest)})
	}
}

// handleOutsider answers a heartbeat from a process that is not a peer. To a process of another cluster, the
// answer's cluster ID shows its mistake.
func (r *Replica) handleOutsider(from ids.Address, cluster ids.ClusterID, heartbeat *msg.Heartbeat) {
	maps.DeleteFunc(r.outsiders, func(a ids.Address, heard clock.Instant) bool {
		return a == from || !heard.Within(peers.ReachTimeout, r.now)
	})
	foreign := wire.Foreign(cluster, r.cluster)
	if foreign {
		r.Hear(from, witness.Testimony{Cluster: cluster})
	} else if len(r.outsiders) < maxOutsiders {
		r.outsiders[from] = r.now
	}
	removed := r.Serving() && slices.Contains(r.catalog.FormerMembers, from) // It passes callers on to members that answer it.
	if foreign || removed || heartbeat.Membership.Latest != r.latest.Updated {
		r.tellMembership(from)
	}
}

// TellSilentServers tells the members' addresses to the servers in the catalog that are silent. Such a server may have
// been cut off, or stopped, while every member that it knows of was replaced. Or it is this member that is out of date,
// and the server, which renews with later members, answers with its testimony. Or this member has a new IP, which
// the server learns from the connection.
func (r *Replica) TellSilentServers() {
	heard := map[ids.Address]bool{}
	for _, c := range r.config.Detector.All() {
		// A contact counts as heard when it is made, and a member that has just started must not wait for that to wear off.
		heard[c.Address] = heard[c.Address] || c.Round != 0 && c.Heard.Within(time.Second, r.now)
	}
	for _, s := range r.catalog.ServersWhere(func(s *view.Server) bool { return !heard[s.Address] }) {
		r.tellMembership(s.Address)
	}
}

// outsiderError says why an outsider does nothing, and what its operator can do.
func (r *Replica) outsiderError() error {
	if r.peers.MostlyForeign(r.config.Peers) {
		return fmt.Errorf("this data directory belongs to cluster %x, whose members are %v, and most of --peers to another; check --peers and --data", r.cluster, r.latest.Members)
	}
	members := r.latest.Members
	if other := r.unlistedBy(); other != nil {
		members = other
	}
	return fmt.Errorf("this process is not one of the store's members, %v: add it with `tso member add %s`; or, if it was removed, stop it and destroy its data directory",
		members, r.peers.Self.Address)
}

// TellIfMisled tells a server that has just renewed where the members are, if it should not be renewing with this process. A server
// whose view is from a later era than this member's may be following a second store. Told is when it was last told.
func (r *Replica) TellIfMisled(server ids.Address, view ids.Position, told *clock.Instant) {
	misled := r.Outsider() || r.stale() || ids.EraOf(view.Term) > r.catalog.Era
	if misled && told.TryReset(joinInterval, r.now) {
		r.tellMembership(server)
	}
}
