package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/stall"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/grant"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/store/walltime"
	"github.com/ledgerline/tso/internal/core/store/witness"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// StateMachine is told of what a replica has done, while the catalog is as that left it.
type StateMachine interface {
	// Applied follows each committed entry. If the result has a delta, it must call Replica.Published.
	Applied(entry *pb.Entry, command *catalog.Command, result catalog.Result)
	// CatalogReplaced follows the loading of a snapshot or a whole log.
	CatalogReplaced(c *catalog.Catalog)
	// LeaderChanged says that whatever this member has proposed may be lost.
	LeaderChanged()
}

// Config holds a replica's settings, which store.Config describes, and the other parts of its member.
type Config struct {
	Self         ids.Address
	Zone         string
	Peers        []ids.Address // Sorted.
	LeaseCap     time.Duration
	Strict       bool
	BuildName    string
	CompactBytes int
	ReplayClock  func() clock.Instant
	IsSlow       func(*catalog.Catalog, *catalog.Command) bool
	MilestoneKey ids.MilestoneKey
	Rand         *rand.Rand
	Log          *slog.Logger

	StateMachine StateMachine
	Grants       *grant.Path
	Clocks       *walltime.Clocks   // The replica adds the members' readings.
	Detector     *detector.Detector // Only read: servers are witnesses too.
	Outbox       *msg.Outbox
	Deadline     *clock.Instant // When Tick should next be called. The replica only brings it forward.
}

// Replica is one member's log and catalog, and its part in Raft.
type Replica struct {
	config  Config
	now     clock.Instant // The time of the event being handled.
	failure error

	life    life.Cycle
	start   start // See join.go.
	catalog *catalog.Catalog
	log     storage.Log
	node    *raft.RawNode // Nil outside Raft.
	role    role
	job     *Job // Nil unless one is under way. It may outlast the role.
	lent    bool // See LendCatalog.
	page    page
	offered offered
	reads   reads.Queue
	stalls  stall.Meter
	led     clock.Instant // When this member last knew of a leader.

	leaderHungUp clock.Instant // When a leader last closed its connection to this member.

	// See membership.go.
	cluster         ids.ClusterID   // From the disk, or from members that list this one. Zero until then.
	latest          view.Membership // The latest committed membership that this member has heard of, or else its --peers.
	savedMembership ids.Position    // Since, of the membership that the disk knows to be committed.
	peers           peers.Table
	outsiders       map[ids.Address]clock.Instant // When each process that is not a peer last sent a heartbeat.

	diskTests   diskTests     // See room.go.
	unsaved     unsaved       // See diskless.go.
	hearsay     hearsay       // See witnesses.go.
	deliveredBy clock.Instant // See Published.
}

// New returns the replica of a member that has just started. Call Open next.
func New(config Config, now clock.Instant) *Replica {
	r := &Replica{config: config, outsiders: map[ids.Address]clock.Instant{}}
	r.Advance(now)
	r.log.CompactBytes, r.log.Place = config.CompactBytes, max(slices.Index(config.Peers, config.Self), 0)
	r.log.Clock = config.ReplayClock
	r.start = start{nonce: r.newNonce()}
	r.hearsay.Evidence = witness.New()
	r.latest.Members = config.Peers
	return r
}

// Open loads whatever the member's disk holds. It returns the deltas since the disk's snapshot, which some servers may lack.
func (r *Replica) Open(image raftlog.Image) (recent []*view.Delta, _ error) {
	if image.Snapshot == nil {
		image = r.emptyImage()
	}
	c, recent, err := r.log.ReplayWithDeltas(image)
	if err != nil {
		return nil, err
	}
	// A member's own disk lists it, however old that disk is. With any other, this process would send servers, clients
	// and operators to the members that the disk names.
	listed := func(a ids.Address) bool { return slices.Contains(r.config.Peers, a) }
	if c.Cluster != 0 && !slices.ContainsFunc(c.AddressesHad(), listed) {
		return nil, fmt.Errorf("the data directory belongs to cluster %s, whose members are %v, not %v; check --peers and --data",
			c.Cluster.Hex(), c.Membership.Members, r.config.Peers)
	}
	r.load(image, c)
	//plant:early-vote before if c.Cluster != 0 { r.life.Enter(); r.life.Saved(); r.life.Prove(); r.startRaft() }
	return recent, nil
}

// Advance sets the time, at the start of an event.
func (r *Replica) Advance(now clock.Instant) {
	r.now, r.page, r.offered = now, page{}, offered{}
	r.peers.Advance(now)
}

// Work is what a message leaves for the replica's owner to do.
type Work struct {
	NotOfStore bool             // The message is not from one of the store's processes, and the replica has ignored it.
	Forward    *catalog.Command // Take this to the leader, which may be this member.
	Verdicts   bool             // A member has listed suspects or released servers, which may complete a majority.

	Asker      ids.Address     // A member that wants a server's mark,
	MarkQuery  uint64          // and its token.
	MarkAnswer *msg.MarkAnswer // A server's, which a member has passed on.
}

// Step handles a message from another of the store's processes.
func (r *Replica) Step(from ids.Address, message *msg.Message) (work Work) {
	switch p := r.peers.At(from); {
	case p != nil && p != r.peers.Self:
		work = r.stepPeer(p, message)
		r.peers.NoteDirect(p, message, r.patience())
	case message.Heartbeat != nil:
		r.handleOutsider(from, message.Cluster, message.Heartbeat)
	case message.Membership != nil:
		r.handleMembership(from, message.Cluster, message.Membership)
	default:
		work.NotOfStore = true
	}
	return work
}

func (r *Replica) stepPeer(p *peers.Peer, message *msg.Message) (work Work) {
	switch {
	case wire.Foreign(message.Cluster, r.cluster):
		r.Hear(p.Address, witness.Testimony{Cluster: message.Cluster})
		// A cluster with no groups may have formed from this one's lost disks, and must not make the surviving disks go away.
		// Nor must a late message, from the last process at the address of a member that answers now.
		//plant:late-heartbeats drop term1
		if !r.peers.Reachable(p) && (r.Outsider() || message.Heartbeat != nil && message.Heartbeat.HasGroups) {
			r.noteForeign(p, fmt.Sprintf("it belongs to cluster %x, and this data directory to cluster %x", message.Cluster, r.cluster))
		}
	case message.Detour != nil:
		work = r.handleDetour(p, message.Detour)
	case message.Heartbeat != nil:
		work.Verdicts = r.handleHeartbeat(p, message.Heartbeat)
	case message.Membership != nil:
		p.Told = r.now
		r.handleMembership(p.Address, message.Cluster, message.Membership)
	case message.Raft != nil:
		r.stepRaft(p, message.Raft)
	case message.Reserve != nil:
		r.handleReserve(p, message.Reserve)
	case message.Reserved != nil:
		r.handleReserved(p, *message.Reserved)
	case message.Read != 0 && (r.Serving() || r.IsProvisional()):
		r.sendPeer(p, &msg.Message{ReadReply: new(r.readReply(message.Read))})
	case message.ReadReply != nil:
		r.learnFromReply(p, message.ReadReply)
		r.handleReadReply(p, message.ReadReply)
	case message.MarkQuery != 0:
		work.Asker, work.MarkQuery = p.Address, message.MarkQuery
	case message.MarkAnswer != nil:
		work.MarkAnswer = message.MarkAnswer
	case message.Loss != nil:
		r.handleLoss(*message.Loss)
	case message.Succession != nil:
		r.hearSuccessor(witness.Succession(*message.Succession))
	case message.Join != nil:
		work.Forward = r.handleJoin(p, message.Join)
	case message.JoinReply != nil:
		r.handleJoinReply(p, message)
	case message.Forward != nil && r.Leading():
		work.Forward = &catalog.Command{Boot: message.Forward.Boot, Proposal: message.Forward.Proposal, Note: message.Forward.Note}
	}
	return work
}

// NoteWall takes in this machine's wall clock, at the start of a tick.
func (r *Replica) NoteWall(wall stamp.Timestamp) {
	r.config.Clocks.NoteOwn(r.now, wall)
	r.peers.Self.Heartbeat.Wall, r.peers.Self.Heard = wall, r.now
}

// Judge returns the incarnations that a member would dismiss, and the Dismissing ones that no longer hold a grant from it.
type Judge func() (suspects, released []ids.Incarnation)

// Tick runs the timers. If the member is serving, its heartbeat carries what judge returns.
func (r *Replica) Tick(judge Judge) {
	r.tickTransfers()
	r.tickJob()
	r.tickHearsay()
	r.tickJoin()
	r.tickRoom()
	r.tickDiskless()
	r.tickProvisional()
	r.tickRestart()
	r.tickRaft()
	r.tickCatchUp()
	r.tickHeartbeat(judge)
	r.hastenElection()
	r.tickReads()
}

// tickBy asks for a tick no later than some moment.
func (r *Replica) tickBy(at clock.Instant) { *r.config.Deadline = min(*r.config.Deadline, at) }

func (r *Replica) servers() detector.Judge { return r.config.Detector.At(r.now, r.catalog) }

func (r *Replica) time() stamp.Timestamp { return r.config.Clocks.Time(r.now) }
