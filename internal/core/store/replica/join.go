package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Raft assumes that a disk never forgets, but a disk restored from an old copy looks like any other. So a member
// starts unproven and stays out of Raft. It becomes proven in one of two ways.
//
// Joining. The other members, without this one, commit its random nonce. Then one of them sends its own log, which
// replaces this member's. Every entry that this member acknowledged before it started lies before the nonce, so
// nothing is forgotten. Any candidate that it voted for has either won already, or lacks the nonce and cannot win.
// What this member's disk held, whether old, torn or nothing, plays no part.
//
// Restart. If no leader can be elected without this member, it has to use the disk that it has: see restart.go.
//
// Full disks can rule out both ways. The member then grants leases all the same: see provisional.go.

const (
	joinInterval = 200 * time.Millisecond
	warnInterval = 5 * time.Second
	// logTransitPerByte is about twice the time that it takes to encode, send, load and save one byte of a snapshot.
	logTransitPerByte = 100 * time.Nanosecond
	// thinTransitPerByte is the same on a thin link. It counts only up to firstBytesTimeout, which is time to connect over such a
	// link. From then on the receiver sees that the log is arriving, and asks for no other.
	thinTransitPerByte, firstBytesTimeout = 4 * time.Microsecond, 2 * time.Second
)

// tickJoin takes this member out of Raft if it has no place there, and asks to join while it is outside.
func (r *Replica) tickJoin() {
	if why := r.reasonToWithdraw(); why != "" {
		r.withdraw(why)
	}
	r.warnIfWaiting()
	r.askForVersion()
	if r.life.State() != life.Waiting || r.Outsider() {
		return
	}
	committing := r.peers.Committing()
	partner, _ := r.partnerToCopy()
	// A leader whose connections are lost can still commit by hedges, but it can send no log.
	if slices.ContainsFunc(committing, r.peers.Connected) || len(committing) > 0 && partner == nil {
		r.join(r.nextDonor(committing, joinInterval), r.start.nonce)
	} else if partner != nil {
		r.join(r.donorOfCopy(partner), 0)
	} else if holder := r.holderOfLogToCompare(); holder != nil {
		r.join(holder, 0)
	}
}

// join asks p for its log, which must hold the nonce unless that is zero.
func (r *Replica) join(p *peers.Peer, nonce ids.Nonce) {
	if r.config.Outbox.Receiving() {
		r.start.joined = r.now // That may be the log.
	}
	if r.start.joined.TryReset(joinInterval, r.now) {
		r.start.joins++
		r.start.donor = p
		r.sendPeer(p, &msg.Message{Join: &msg.Join{Nonce: nonce}})
	}
}

// nextDonor returns which of some members to ask for a log: each for a turn, until one has begun to send. A congested link can then carry
// nothing for seconds, and only that member knows whether its copy is lost. Another's would only divide the link.
func (r *Replica) nextDonor(among []*peers.Peer, turn time.Duration) *peers.Peer {
	if r.peers.Receiving.Within(peers.TransferLimit, r.now) && slices.Contains(among, r.start.donor) {
		return r.start.donor
	}
	return among[r.start.joins/int(turn/joinInterval)%len(among)]
}

// handleJoin returns the command that commits a joining member's nonce, or sends it the log. The joining member repeats its Join
// while a large log is on its way, and a second copy would only delay it. So a repeat is ignored until the log must
// have been lost.
func (r *Replica) handleJoin(p *peers.Peer, join *msg.Join) (forward *catalog.Command) {
	bytes := time.Duration(r.catalog.ApproximateBytes())
	transit := max(bytes*logTransitPerByte, min(bytes*thinTransitPerByte, firstBytesTimeout))
	onItsWay := p.LogSentAt.Within(transit, r.now) || r.config.Outbox.Sending(p.Address)
	switch {
	case join.Nonce == 0: // The sender is in Raft already, and needs only a later log. That comes from memory, however slow the disk.
		if !onItsWay && (!r.Leading() || r.log.LastSaved().Term == r.log.Term()) {
			r.sendLog(p)
		}
	case !r.life.InRaft():
	case r.catalog.Boots[p.Address] == join.Nonce:
		if arrived := peers.InRaft(p) && p.Heartbeat.Origin.Nonce == join.Nonce; !onItsWay && !arrived {
			r.sendLog(p)
		}
	case r.Serving():
		p.Joining = join.Nonce
		return &catalog.Command{Boot: &catalog.Boot{Member: p.Address, Nonce: join.Nonce}}
	}
	return nil
}

// applyBoot acts on a joining member's nonce being committed. The member that received the Join sends its log. The
// other members only note that a log is on its way.
func (r *Replica) applyBoot(boot *catalog.Boot) {
	p := r.peers.At(boot.Member)
	if p == nil || r.catalog.Boots[p.Address] != boot.Nonce {
		return
	}
	p.LogSentAt = r.now
	if p.Joining == boot.Nonce && !r.config.Outbox.Sending(p.Address) {
		p.Joining = 0
		r.sendLog(p)
	}
}

func (r *Replica) sendLog(p *peers.Peer) {
	image := r.Image()
	image.HardState.Vote = nil // The vote is this member's, and must not become the receiver's.
	p.LogSentAt = r.now
	r.sendPeer(p, withImage(&msg.Message{JoinReply: []byte{}}, image, func(m *msg.Message, w raftlog.Write) { m.JoinReply = raftlog.Encode(w) }))
}

// Prepare loads a large snapshot, or the log in a large JoinReply. A shell may call it outside any event, to spare the member that work.
func Prepare(self ids.Address, message *msg.Message) {
	if d := message.Detour; d != nil && d.To == self && d.Message != nil {
		message = d.Message
	}
	if sent := message.Raft; sent != nil && len(sent.Data) >= msg.MinLargeBytes {
		prepareRaft(sent)
	}
	if len(message.JoinReply) < msg.MinLargeBytes {
		return
	}
	image, _, err := raftlog.Decode(message.JoinReply)
	if err != nil {
		return
	}
	if c, err := storage.Replay(image); err == nil {
		message.SetLoaded(image, c)
	}
}

func prepareRaft(sent *msg.Raft) {
	message := new(pb.Message)
	if proto.Unmarshal(sent.Data, message) != nil {
		return
	}
	var c *catalog.Catalog
	if message.GetType() == pb.MsgSnap {
		c, _ = catalog.Load(message.GetSnapshot().GetData()) // The member meets the error again, if it needs the snapshot.
	}
	sent.SetLoaded(message, c)
}

// handleJoinReply installs another member's log, if it holds this member's nonce or must replace this member's log.
func (r *Replica) handleJoinReply(from *peers.Peer, message *msg.Message) {
	var err error
	image, c := message.Loaded()
	if c == nil {
		image, _, err = raftlog.Decode(message.JoinReply)
	}
	shunned := r.shuns(from) // Its log then serves only to tell its version.
	if !shunned && r.awaitsAppliedEntries() && err == nil && image.Snapshot != nil {
		r.becomeProvisional(image, c)
	}
	if r.life.Installing() {
		return
	}
	if err == nil && !shunned && r.life.InRaft() && !r.yieldsTo(image) {
		r.offered = offered{image.Snapshot, c}
		r.takeSnapshot(from, image)
		return // This member does not need the whole log, which could take seconds to load.
	}
	if err == nil && c == nil {
		c, err = storage.Replay(image)
	}
	if err != nil {
		r.stopIfTooNew(err)
		if r.start.warned.TryReset(warnInterval, r.now) {
			r.config.Log.Error("cannot read the log that another member sent", "member", from.Address, "reason", err)
		}
		return
	}
	switch hasNonce := c.Boots[r.peers.Self.Address] == r.start.nonce; {
	case shunned:
		r.noteVersion(from, c)
		return
	case wire.Foreign(c.Cluster, r.cluster) || !c.Membership.Includes(&r.latest):
		return // The sender is of a second store, and has yet to hear so.
	//plant:only-log-given-up term2 = false
	case (r.life.InRaft() || hasNonce) && r.keepsLogFrom(from, image, c):
		return
	case r.life.InRaft(): // Raft's term must never fall, and a vote in that term must not be forgotten.
		if image.HardState.GetTerm() <= r.log.Term() {
			image.HardState.Term, image.HardState.Vote = r.log.Hard().Term, r.log.Hard().Vote
		}
	case hasNonce:
		r.config.Log.Info("joined the other members", "through", from.Address, "revision", c.Applied.Revision)
		if c.Era < ids.EraOf(r.latest.Updated.Term) {
			r.latest = c.Membership // This member's disk was of a lost era: see ofLostEra.
		}
	default:
		r.compareWith(from, image, c)
		r.copyPartner(image, c)
		return
	}
	r.learnMembership(c.Cluster, c.Membership) // No other cluster may claim an empty member while the log is being saved.
	image.SetsAside = r.losesCommands(c, image.Entries)
	r.install(image, c)
}

// yieldsTo reports whether another member's log must replace this member's: it is a later log that has been handed
// over in a restart, or it is from a later era. A vote that is being saved goes first, since it may end the election.
func (r *Replica) yieldsTo(image raftlog.Image) bool {
	if r.restarting() && r.role.leader == nil {
		voting := !r.log.Idle() && r.start.ballot.term == r.log.Term() && !r.role.wantsLog
		return !voting && r.ownLog().Before(storage.LastOf(image))
	}
	return image.HardState.GetTerm() >= r.log.Term() && r.mayHaveLostCommitted(storage.LastOf(image).Term)
}
