package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/walltime"
)

// Origin names this start of the member, and the present moment.
func (r *Replica) Origin() msg.Origin { return msg.Origin{Nonce: r.start.nonce, Sent: r.now} }

// tickHeartbeat brings this member's heartbeat up to date, and sends it if it is due or has news that others wait for.
// The heartbeat carries this member's verdicts on servers to the leader.
func (r *Replica) tickHeartbeat(judge Judge) {
	steady := func(p *peers.Peer) bool { return r.peers.HeardSteadily(p, r.patience()) }
	heartbeat := msg.Heartbeat{
		Origin: r.Origin(), Wall: r.peers.Self.Heartbeat.Wall, OldTime: r.config.Clocks.OldTime(r.now),
		Membership: msg.MembershipReport{Latest: r.latest.Updated, Applied: r.catalog.Membership.Since, Saved: r.savedMembership, Stale: r.stale()},
		Direct:     r.peers.Addresses(r.peers.HeardDirectly), Steady: r.peers.Addresses(steady),
		Healthy: r.selfHealthy(), SyncTime: r.log.SyncTime(r.now),
		InRaft: r.life.InRaft() || r.life.Installing(), Proven: r.life.IsProven(), WasProven: r.life.WasProven(), CanCommit: r.CanCommit(),
		Term: r.announcedTerm(), Last: r.log.LastSaved(), HasGroups: len(r.catalog.Groups) > 0, Committed: r.catalog.Applied,
		Build: version.Named(r.config.BuildName),
	}
	heartbeat.DiskInDoubt, heartbeat.CatchUpBytes, heartbeat.Room = r.diskInDoubt(), r.start.room.catchUpBytes, r.diskTests.room
	heartbeat.Strict, heartbeat.Zone, heartbeat.LostLog = r.config.Strict, r.config.Zone, r.log.LostLately(r.now)
	heartbeat.Diskless, heartbeat.Wanted, heartbeat.SkipsSaves = r.catalog.Diskless, r.wantedDisklessChange(), r.isDiskless()
	heartbeat.Version = r.catalog.Version
	heartbeat.Refilled, heartbeat.Stalled = r.start.refilled, r.stalls.Stalled(r.now)
	if r.unsaved.some {
		heartbeat.Membership.Saved = ids.Position{}
	}
	heartbeat.SendingTo = r.peers.Addresses(func(p *peers.Peer) bool { return !peers.InRaft(p) && r.config.Outbox.Sending(p.Address) })
	heartbeat.CopiedDisk, heartbeat.MarkedCopy = r.hasUnvouchedCopy(), r.startsOnCopy() && r.hearsay.disk.marksVouch()
	heartbeat.VouchedCopy = r.startsOnCopy() && r.operatorVouches()
	heartbeat.Provisional = r.IsProvisional()
	heartbeat.SinceStart, heartbeat.SinceGrantsEnded = r.config.Grants.SinceGrants(r.standing())
	if r.cluster == 0 {
		heartbeat.Peers = r.config.Peers
	}
	if r.latest.Joining == r.peers.Self.Address || r.peers.Count(func(p *peers.Peer) bool { return p.Heartbeat.DiskInDoubt }) > 0 {
		heartbeat.ServersHeard = r.servers().ServersHeard()
	}
	if r.Serving() {
		heartbeat.Suspects, heartbeat.Released = judge()
		heartbeat.Taken = r.config.Grants.Taken(heartbeat.Released)
		heartbeat.Suspects = append(append(heartbeat.Suspects, r.unknownSuspects()...), r.peers.SuspectsOfFasterClocks()...)
	} else if heartbeat.Provisional {
		heartbeat.Suspects = r.secondedSuspects(func(p *peers.Peer) bool { return !p.Heartbeat.Provisional })
	}
	if !r.peers.SetOwn(&heartbeat) {
		return
	}
	for _, p := range r.peers.All {
		if p != r.peers.Self {
			r.sendHeartbeat(p, &heartbeat)
		}
	}
}

// handleHeartbeat takes in a heartbeat, and reports whether it is fresh and lists any server.
func (r *Replica) handleHeartbeat(p *peers.Peer, heartbeat *msg.Heartbeat) (verdicts bool) {
	if r.isOldPeers(heartbeat) {
		r.shun(p, heartbeat)
		return false
	}
	if r.cluster == 0 && heartbeat.Peers != nil && !slices.Equal(heartbeat.Peers, r.config.Peers) {
		// Neither need be wrong: both may have lost their disks since a change of members. So this member waits.
		if !p.OtherPeers {
			r.config.Log.Error("ignoring an empty member with other --peers", "member", p.Address, "theirs", heartbeat.Peers, "ours", r.config.Peers)
		}
		p.OtherPeers = true
		return false
	}
	if r.peers.KeepPaceWith(p, heartbeat.Origin, r.role.quietSince, r.role.leader == nil) {
		r.tickBy(r.now)
	}
	echoed := peers.Echoed(heartbeat, r.start.nonce)
	if !r.peers.Accept(p, heartbeat, echoed) {
		return false
	}
	r.config.Clocks.NotePeer(r.now, p.Address, walltime.Reading{Wall: heartbeat.Wall, At: heartbeat.Origin.Sent}, echoed, max(r.now.Sub(echoed)-peers.ReachTimeout, 0))
	r.config.Clocks.NoteOldTime(r.now, heartbeat.OldTime)
	r.countLogAgainstCopies(heartbeat)
	noteRefill(p)
	if heartbeat.IsOfCopy() { // An operator may have named it before it was heard.
		r.hearsay.Reinstate(p.Address)
	}
	if r.leadsWithout(heartbeat.Committed) { // A restored leader may have nothing to propose, and so no other way to find out.
		r.startAfresh("another member has applied an entry that this leader did not write")
	}
	return len(heartbeat.Suspects)+len(heartbeat.Released) > 0
}

// noteForeign records that p belongs to another cluster. If most of the members do, then this process is the one that
// is misconfigured, and it must stop. An outsider only says so: it may be a removed member whose --peers another cluster has
// taken since, and an operator may be adding it again.
func (r *Replica) noteForeign(p *peers.Peer, why string) {
	if !p.Foreign {
		r.config.Log.Error("ignoring a member of another cluster", "member", p.Address, "why", why)
	}
	p.Foreign = true
	//plant:one-foreigner cond = r.Outsider() || $
	if !r.Outsider() && r.peers.MostlyForeign(r.latest.Members) {
		r.failure = fmt.Errorf("this member is not of the same cluster as %s: %s; check --peers and --data", p.Address, why)
	}
}

// NoteLateness takes in how late this member's timer has fired, for its heartbeats.
func (r *Replica) NoteLateness(now clock.Instant, by time.Duration) { r.stalls.Add(now, by) }
