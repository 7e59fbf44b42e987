package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// This build serves only at version.Floor or later, and still opens the disks of every release. Three rules see to both:
//
//  1. A member whose catalog is below the floor is not Serving. So it grants nothing, answers nothing, and admits no joiner.
//  2. Such members restart the store like any others, by the rules of their catalog's version. That ends every lease and dismisses
//     every server. The leader's next entry raises the version to the floor (raiseToFloor, in package store). If a later restart from
//     old disks loses that entry, rule 1 holds again, and the next leader repeats it.
//  3. An old peer is one that would serve below the floor. Its heartbeats are dropped and never echoed, so each side takes the other
//     for down, and no Raft message passes. A member that knows of no catalog at the floor also begins no restart while it hears
//     one: the operator may have mistaken this for a rolling upgrade, and the raise cannot be undone. A peer whose version
//     is in doubt counts as old, until its log has been read.
//
// spec/floor.pml models the rules.

// firstVersion returns the version at which a cluster forms: the newest that all its members can run.
func (r *Replica) firstVersion() version.Cluster {
	first := version.Newest
	for _, p := range r.peers.Members {
		first = min(first, p.Heartbeat.Build.Newest)
	}
	return max(first, version.Floor)
}

// isOldPeers reports whether a heartbeat is an old peer's. Release 0.4.0 can run the floor, but does not raise the version so far
// by itself. So it is old from when it has a cluster, until this member knows that cluster to be at the floor.
func (r *Replica) isOldPeers(heartbeat *msg.Heartbeat) bool {
	if heartbeat.Build.Newest != version.Fifth {
		return heartbeat.Build.Newest < version.Floor
	}
	formed := heartbeat.Membership.Applied != ids.Position{}
	return formed && heartbeat.Version < version.Floor && !r.knowsFloorAt(heartbeat.Committed)
}

// knowsFloorAt reports whether the cluster has reached the floor, for all that this member's catalog and another up to an entry can
// hold. Only a restart can lose a raise, so a catalog at the floor answers for its own era and for earlier ones. It also answers
// for a restart in which this member takes part.
func (r *Replica) knowsFloorAt(entry ids.Position) bool {
	latest := r.start.floor.shown
	if r.catalog.Version >= version.Floor {
		latest = ids.Later(latest, r.catalog.Applied)
	}
	for _, p := range r.peers.All {
		if r.peers.Reachable(p) && p.Heartbeat.Version >= version.Floor {
			latest = ids.Later(latest, p.Heartbeat.Committed)
		}
	}
	if latest == (ids.Position{}) || latest.Before(r.catalog.Applied) {
		return false
	}
	era := ids.EraOf(entry.Term)
	return era <= ids.EraOf(latest.Term) || r.life.InRaft() && era == ids.EraOf(r.log.Term())
}

// floorSearch is what a member has done to learn the version at which members of release 0.4.0 run.
type floorSearch struct {
	shown ids.Position // The latest catalog at the floor that one of them has sent.
	told  bool         // The log has said that they run below it.
}

// shun notes an old peer. If the store has gone on without it, it is sent the log, which makes it stop and tell its operator why.
func (r *Replica) shun(p *peers.Peer, heartbeat *msg.Heartbeat) {
	p.Shunned.At, p.Shunned.Build, p.Shunned.Committed = r.now, heartbeat.Build, heartbeat.Committed
	awaits := r.awaitedOldPeer() != nil && !slices.ContainsFunc(r.peers.All, r.isUnread)
	if awaits && !r.start.floor.told {
		r.config.Log.Error("not taking part in the store", "why", r.oldPeerError())
	}
	r.start.floor.told = awaits
	obsolete := r.Serving() && heartbeat.Build.Newest < r.catalog.Version
	if obsolete && !p.LogSentAt.Within(warnInterval, r.now) && !r.config.Outbox.Sending(p.Address) {
		r.config.Log.Error("ignoring a member whose build cannot run the cluster's version; start it from this build", "member", p.Address, "build", heartbeat.Build.Name)
		r.sendLog(p)
	}
}

// shuns reports whether a peer runs, and its last heartbeat was dropped as an old peer's.
func (r *Replica) shuns(p *peers.Peer) bool {
	return p.Shunned.At.Within(peers.ReachTimeout, r.now) && p.Shunned.At > p.Heard
}

// mayBeAtFloor reports whether a peer that is shunned has a catalog which could show that there is no need.
func (r *Replica) mayBeAtFloor(p *peers.Peer) bool {
	return r.shuns(p) && p.Shunned.Build.Newest >= version.Floor && r.catalog.Applied.Before(p.Shunned.Committed)
}

func (r *Replica) isUnread(p *peers.Peer) bool { return r.mayBeAtFloor(p) && p.Shunned.NextRead == 0 }

// askForVersion asks a member of release 0.4.0 for its log, since nothing else that it sends to a member tells its version.
func (r *Replica) askForVersion() {
	var due []*peers.Peer
	for _, p := range r.peers.All {
		if r.mayBeAtFloor(p) && r.now >= p.Shunned.NextRead {
			due = append(due, p)
		}
	}
	if len(due) > 0 {
		r.join(r.nextDonor(due, joinInterval), 0)
	}
}

// noteVersion takes in the catalog of a peer that is shunned. One below the floor may yet be raised, so it is read again: seldom
// enough that sending it takes little of that peer's time.
func (r *Replica) noteVersion(p *peers.Peer, c *catalog.Catalog) {
	if c.Version >= version.Floor {
		r.start.floor.shown = ids.Later(r.start.floor.shown, c.Applied)
		return
	}
	const restPerTransit = 20
	p.Shunned.NextRead = r.now.Add(max(warnInterval, restPerTransit*time.Duration(c.ApproximateBytes())*logTransitPerByte))
}

// awaitedOldPeer returns an old peer that keeps this member from restarting the store, or nil. Beside a catalog at the floor,
// a build that cannot run it is only a member that is down.
func (r *Replica) awaitedOldPeer() *peers.Peer {
	for _, p := range r.peers.All {
		if r.shuns(p) && !r.peers.Reachable(p) && !r.Serving() && (p.Shunned.Build.Newest >= version.Floor || !r.knowsFloorAt(ids.Position{})) {
			return p
		}
	}
	return nil
}

// oldPeerError says why a member waits, if awaitedOldPeer returns a peer.
func (r *Replica) oldPeerError() error {
	if unread := r.peers.Addresses(r.isUnread); len(unread) > 0 {
		return fmt.Errorf("this member is waiting for the log of one of %v, to learn the cluster's version", unread)
	}
	p := r.awaitedOldPeer()
	return fmt.Errorf("store member %s runs %s below cluster version %d, where this build does not serve. This member changes nothing meanwhile. %s",
		p.Address, p.Shunned.Build.Name, version.Floor, version.HowToReachFloor)
}

// stopIfTooNew stops this member if err says that the cluster's version is too new for its build.
func (r *Replica) stopIfTooNew(err error) {
	if tooNew, ok := errors.AsType[*version.TooNewError](err); ok {
		r.failure = tooNew
	}
}
