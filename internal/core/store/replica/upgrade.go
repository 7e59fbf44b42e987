package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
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
//     one: the operator may have mistaken this for a rolling upgrade, and the raise cannot be undone.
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

// isOldPeers reports whether a heartbeat is an old peer's. Release 0.3.0 can run the floor, but does not raise the version by itself.
// So it is old while its own catalog is below the floor, unless it only lags behind one that is not.
func (r *Replica) isOldPeers(heartbeat *msg.Heartbeat) bool {
	if heartbeat.Build.Newest != version.Fourth {
		return heartbeat.Build.Newest < version.Floor
	}
	formed := heartbeat.Membership.Applied != ids.Position{}
	return formed && !reachedFloor(heartbeat) && !r.knowsFloorAfter(heartbeat.Committed)
}

// reachedFloor reports whether a heartbeat's sender has a catalog at the floor, which is where diskless members began.
func reachedFloor(heartbeat *msg.Heartbeat) bool { return heartbeat.AllowsDiskless }

// knowsFloorAfter reports whether this member, or one in reach, has a catalog at the floor that goes beyond an entry.
func (r *Replica) knowsFloorAfter(entry ids.Position) bool {
	if r.catalog.Version >= version.Floor && entry.Before(r.catalog.Applied) {
		return true
	}
	return slices.ContainsFunc(r.peers.All, func(p *peers.Peer) bool {
		return r.peers.Reachable(p) && reachedFloor(&p.Heartbeat) && entry.Before(p.Heartbeat.Committed)
	})
}

// shun notes an old peer. If the store has gone on without it, it is sent the log, which makes it stop and tell its operator why.
func (r *Replica) shun(p *peers.Peer, build version.Build) {
	awaited := r.awaitedOldPeer()
	p.Shunned, p.ShunnedBuild = r.now, build
	if awaited == nil && r.awaitedOldPeer() != nil {
		r.config.Log.Error("not taking part in the store", "why", oldPeerError(p))
	}
	obsolete := r.Serving() && build.Newest < r.catalog.Version
	if obsolete && !p.LogSentAt.Within(warnInterval, r.now) && !r.config.Outbox.Sending(p.Address) {
		r.config.Log.Error("ignoring a member whose build cannot run the cluster's version; start it from this build", "member", p.Address, "build", build.Name)
		r.sendLog(p)
	}
}

// awaitedOldPeer returns an old peer that keeps this member from restarting the store, or nil. Beside a catalog at the floor,
// a build that cannot run it is only a member that is down.
func (r *Replica) awaitedOldPeer() *peers.Peer {
	for _, p := range r.peers.All {
		running := p.Shunned.Within(peers.ReachTimeout, r.now) && !r.peers.Reachable(p)
		if running && !r.Serving() && (p.ShunnedBuild.Newest >= version.Floor || !r.knowsFloorAfter(ids.Position{})) {
			return p
		}
	}
	return nil
}

func oldPeerError(p *peers.Peer) error {
	return fmt.Errorf("store member %s runs %s below cluster version %d, where this build does not serve. This member changes nothing meanwhile. %s",
		p.Address, p.ShunnedBuild.Name, version.Floor, version.HowToReachFloor)
}

// stopIfTooNew stops this member if err says that the cluster's version is too new for its build.
func (r *Replica) stopIfTooNew(err error) {
	if tooNew, ok := errors.AsType[*version.TooNewError](err); ok {
		r.failure = tooNew
	}
}
