package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// Ready returns nil if this member is serving and knows of a leader, or else an error that says what it is waiting
// for.
func (r *Replica) Ready() error {
	switch {
	case r.awaitedOldPeer() != nil:
		return r.oldPeerError()
	case r.Outsider():
		return r.outsiderError()
	case r.hearsRival():
		return fmt.Errorf("this member grants no leases, because it hears a second store of its cluster: %s", report.Abridge(r.Witnesses()))
	case len(r.AwaitedCopies()) > 0:
		return fmt.Errorf("the store waits, because the data directories of %s are copies. %s", report.Abridge(r.AwaitedCopies()), report.VouchForCopies)
	case len(r.peers.Committing()) == 0 && r.emptyBesideHalf() && !r.disksHoldEveryEntry():
		return fmt.Errorf("this member's disk is empty, and only half of the disks are in reach, one of which may be old. Start another member that has its disk. "+
			"If none is left, and no disk in reach is an old copy, run `tso member overrule %s`", r.peers.Self.Address)
	case !r.Serving() && len(r.peers.Committing()) == 0 && len(r.Witnesses()) > 0:
		return fmt.Errorf("the store waits, because it lacks what running processes remember: %s", report.Abridge(r.Witnesses()))
	case r.writtenOffError() != nil:
		return r.writtenOffError()
	case !r.Serving() && r.awaitedError() != nil:
		return r.awaitedError()
	case r.forming() && r.oddStoreRefusal() != nil:
		return r.oddStoreRefusal()
	case !r.life.IsProven():
		return fmt.Errorf("this member is not proven yet: %s", r.joinWait())
	case !r.Serving():
		return errors.New("the store is restarting")
	case r.role.leader == nil:
		return errors.New("the store has no leader")
	case r.start.admitted.Within(lease.Introduction, r.now):
		return errors.New("this member has only just joined, and the servers may not count its grants yet")
	}
	return nil
}

// Routing is Ready for a client that keeps to one member for its routes. While full disks leave the store with no leader, a majority
// still grants, and no member is ready. Ailing then turns the client away from one whose routes are behind.
func (r *Replica) Routing() error {
	inDoubt := func(p *peers.Peer) bool { return r.peers.Reachable(p) && p.Heartbeat.DiskInDoubt }
	grants := (r.Serving() || r.IsProvisional()) && !r.Outsider() && !r.hearsRival()
	if grants && r.peers.Count(r.peers.Grants) >= r.peers.Majority() && r.peers.Count(inDoubt) > 0 && len(r.peers.Committing()) == 0 {
		return nil
	}
	return r.Ready()
}

// Saving returns nil unless this member's disk is full, failing or hung. Such a member still grants leases, but a
// majority that needs it can commit nothing, so no other member may be stopped meanwhile.
func (r *Replica) Saving() error {
	if took := r.log.SyncTime(r.now); r.log.Saving() && took >= peers.StallLimit {
		return fmt.Errorf("this member's disk is full or failing: a save takes %v", took.Round(time.Second))
	}
	return nil
}

// joinWait says what a member that is not proven is waiting for.
func (r *Replica) joinWait() string {
	silent := r.peers.Addresses(func(p *peers.Peer) bool { return r.latest.Has(p.Address) && !r.peers.Reachable(p) })
	switch {
	case len(r.peers.Committing()) > 0:
		return "it is waiting to join the others"
	case r.stale():
		return fmt.Sprintf("its disk is from before a change of members, so it waits for a log from one of %v", r.latest.Members)
	case r.cluster == 0 && r.peers.Count(func(p *peers.Peer) bool { return p.OtherPeers }) > 0:
		return "it has found no cluster, and can form none with members whose --peers differ from its own; its log names them"
	case r.restartIsPutOff():
		return "the others cannot save its start, and too few disks could save a restart. Make room on those that are full"
	case len(silent) > 0:
		return fmt.Sprintf("it is waiting to join the others, and cannot exchange heartbeats with %v", silent)
	}
	return "it is waiting for the others to elect a leader, or for enough disks to restart the store from"
}

// warnIfWaiting logs now and then why this member grants no leases.
func (r *Replica) warnIfWaiting() {
	switch {
	case r.Serving() && !r.hearsRival():
		r.start.explained = 0
	case r.start.explained == 0 && !r.Outsider():
		r.start.explained = r.now // An ordinary start takes a moment, and needs no explanation.
	case r.start.explained.TryReset(warnInterval, r.now):
		r.config.Log.Warn("not taking part in the store", "why", r.Ready())
	}
}
