// Package member runs a store member as a real process: its core in a node.Shell, its disk, and the operators' API.
//
// Start with Run. leases.go and gather.go have the path of renewals and grants, which never takes the core's lock.
package member

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/page"
	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/spin"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/placement"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/node"
	"github.com/ledgerline/tso/internal/node/agent"
	"github.com/ledgerline/tso/internal/node/disk"
)

const (
	// resignTimeout bounds the wait, at shutdown, for another member to take over as leader.
	resignTimeout = time.Second
	// saveRetry is the pause between attempts to write to a disk that is full or failing.
	saveRetry = 500 * time.Millisecond
	// closeTimeout is how long a member that is stopping waits for its disk, which may be hung.
	closeTimeout = time.Second
	// checkInterval is how often a member looks whether its log is still in place, besides at each save.
	checkInterval = 250 * time.Millisecond
)

// Node is a store member's core with its shell and its disk.
type Node struct {
	node.Shell
	self        ids.Address
	credentials *trust.Credentials // Nil without TLS.
	//plant:grant-dated-by-tick after ticked clock.Instant
	member *store.Member
	// To the goroutine that saves. Sending never blocks: the core has one batch outstanding at most.
	writes       chan []raftlog.Write
	renewalWaits dial.Signal // Raised when the core should take the renewals that the grant path has answered.

	submitted map[catalog.RequestID]chan<- submission // Commands that await their outcomes. Guarded by the core's lock.
	probes    probes
	repeat    repeater
	cells     cellLinks
	ticketing ticketing
	status    shared[report.Status]
	busiest   shared[[]report.Usage]

	confirmAskedAt clock.Instant // See confirmKeys. Guarded by the core's lock.
	revocations    uint64        // See distrustRevoked. Likewise.
	revokedAt      clock.Instant // The same.
}

// submission is the result of submitting a command: the catalog's outcome, or the reason that there is none.
type submission struct {
	outcome catalog.Outcome
	err     error
}

// Run runs a store member on a data directory until ctx ends. A member that is the leader then resigns.
// See node.Shell.Serve for started.
func Run(ctx context.Context, network node.Network, dir string, config store.Config, started ...func(api.Oracle)) (err error) {
	config.Self, err = network.CheckedAddress(trust.Store, config.Peers)
	if err != nil {
		return err
	}
	config.Rand, config.GrantLock = entropy.NewRand(), new(spin.Mutex)
	binary.BigEndian.PutUint64(config.MilestoneKey[:8], entropy.Uint64())
	binary.BigEndian.PutUint64(config.MilestoneKey[8:], entropy.Uint64())
	config.BuildName = version.Name()
	config.ReplayClock = clock.Now
	if err := config.Validate(); err != nil {
		return err
	}
	forwarder := &agent.Forwarder{Member: config.Self, Credentials: network.Credentials}
	defer forwarder.Close()
	d, image, err := disk.Open(dir, config.Log)
	if err != nil {
		return err
	}
	n := &Node{self: config.Self, writes: make(chan []raftlog.Write, 1), submitted: map[catalog.RequestID]chan<- submission{}}
	n.renewalWaits, n.repeat = dial.NewSignal(), newRepeater()
	n.credentials, n.cells = network.Credentials, cellLinks{changed: dial.NewSignal(), refused: dial.NewSignal()}
	forwarder.Members = func() (members []ids.Address) {
		n.Do(func(clock.Instant) { members = n.member.Members() })
		return members
	}
	n.Shell = node.Shell{OnTick: n.tickMember, AfterEvent: n.takeEffects, Measure: n.measureMember, Log: config.Log}
	// Bind the port before reading the clock for store.New. Holding the port proves that the member's previous run
	// has ended, so every lease grant of that run was made before the reading.
	if err := n.Listen(network, config.Self, trust.Store, n.receiveAtMember); err != nil {
		return err
	}
	forwarder.Source, forwarder.Connect = n.Endpoint.Source(), n.Endpoint.Connect
	n.member, err = store.New(config, clock.Now(), image)
	if err != nil {
		return err
	}
	if err := node.CheckSpelling(config.Self, n.member.Members()); err != nil {
		return err
	}
	//plant:copied-directory drop
	if d.IsCopy() {
		n.member.NoteCopiedDisk()
	}
	n.Core, n.Outbox = n.member, &n.member.Outbox
	n.Outbox.Links = n.Endpoint
	n.RefuseKeys(&n.member.Catalog().RevokedKeys) // The disk's list applies before the port is served.
	if n.Keyring != nil {
		n.Keyring.FollowRevokedFile(network.Credentials)
	}
	n.shareMembers()
	n.loadSecrets(dir)

	closed := make(chan struct{})
	go func() { n.save(n.Running, d); close(closed) }()
	defer func() { // A save that went on would put back a directory that the caller then removes.
		select {
		case <-closed:
		case <-time.After(closeTimeout):
		}
	}()
	go n.passRenewals(n.Running)
	go n.tendCells(n.Running)
	go n.callPredecessors(n.Running, network.Credentials)
	n.Log.Info("store member started", "address", config.Self, "data", dir)
	services := api.Config{Oracle: n, Cluster: n.ownCluster, Store: n, Member: n, Forward: n.whileCurrent(forwarder.Forward), Tickets: n.Keyring, Page: page.New(n)}
	services.Supersede, services.Cells = n.hearSuccessor, n
	return n.Serve(ctx, services, n.resign, started)
}

func (n *Node) ownCluster() ids.ClusterID {
	cluster, _ := n.Identify(nil)
	return cluster
}

func (n *Node) resign() {
	n.Do(n.member.Resign)
	n.Await(resignTimeout, func(clock.Instant) bool { return !n.member.Leading() })
}

func (n *Node) tickMember(now clock.Instant) {
	//plant:grant-dated-by-tick before n.ticked = now
	n.member.Tick(now, stamp.At(time.Now()))
	n.HearStore(now, n.member.Members)
	n.FollowStore(now, n.member.Peers)
	n.confirmKeys(now)
	n.shareMembers()
	n.tendTickets(now)
	n.ReportShortages(now, n.member.Peers)
}

// takeEffects runs after every event. It passes the core's writes to the disk, and outcomes to the commands that
// await them.
func (n *Node) takeEffects() {
	m := n.member
	n.RefuseKeys(&m.Catalog().RevokedKeys)
	//plant:revoked-taken drop
	n.distrustRevoked()
	if writes := m.TakeWrites(); writes != nil {
		n.writes <- writes
	}
	for _, outcome := range m.Outcomes {
		n.conclude(outcome.Request, submission{outcome: outcome})
	}
	m.Outcomes = nil
	n.followCells()
	if !m.Leading() {
		n.probes.end()
		for request := range n.submitted {
			//plant:deposed-confirms err = m.Err()
			n.conclude(request, submission{err: m.NotLeader()})
		}
	}
}

// distrustRevoked keeps what a key has said in renewals from lowering any ceiling, once this process refuses that key. It
// does so for a lease, since the key's last renewals may have been let in and not yet answered.
func (n *Node) distrustRevoked() {
	if c := n.Network.Credentials; c != nil && c.Revoked.Changes() != n.revocations {
		n.revocations, n.revokedAt = c.Revoked.Changes(), clock.Now()
	}
	if n.revokedAt == 0 {
		return
	}
	n.member.Grants.DistrustRenewals()
	if !n.revokedAt.Within(lease.AdaptiveCap, clock.Now()) {
		n.revokedAt = 0
	}
}

// conclude gives a result to the goroutine that submitted a request, if that goroutine is still waiting.
func (n *Node) conclude(request catalog.RequestID, result submission) {
	if waiter := n.submitted[request]; waiter != nil {
		delete(n.submitted, request)
		waiter <- result
	}
}

// save is the goroutine that owns the disk. A failing disk is treated like a slow one: the member goes on granting
// leases, acknowledges no log entry, and catches up when the disk recovers.
func (n *Node) save(ctx context.Context, d *disk.Disk) {
	defer d.Close()
	d.Saved = func() (w raftlog.Write, err error) {
		err = context.Canceled // A shell that has closed runs no event.
		n.Do(func(clock.Instant) { w, err = n.member.Compaction() })
		return w, err
	}
	d.MayReplace = n.mayReplace
	d.Lost = func() { n.Do(n.member.NoteLostLog) }
	var warnedAt clock.Instant
	var served bool
	for checks := time.Tick(checkInterval); ; {
		var writes []raftlog.Write
		select {
		case <-ctx.Done():
			return
		case <-checks:
			if d.Check() != nil {
				n.Do(func(clock.Instant) { n.member.SaveAgain() })
				continue
			}
			n.keepRoom(d)
			if !served {
				n.Do(func(clock.Instant) { served = n.member.Serving() })
				if served {
					d.MarkOriginal()
				}
			}
			continue
		case writes = <-n.writes:
		}
		//plant:early-saved before n.Do(n.member.Saved)
		for err := d.Save(writes...); err != nil; err = d.Save(writes...) {
			if warnedAt.TryReset(node.WarnInterval, clock.Now()) {
				n.Log.Error("cannot save to the data directory; is the disk full? This member will keep trying", "error", err)
			}
			if !dial.Sleep(ctx, saveRetry) {
				return
			}
		}
		//plant:early-saved drop
		n.Do(n.member.Saved)
	}
}

// keepRoom has the disk take the room that the catalog needs, and tells the member how much there is.
func (n *Node) keepRoom(d *disk.Disk) {
	var size int
	n.Do(func(clock.Instant) { size = n.member.CatalogBytes() })
	room := d.KeepRoom(size)
	n.Do(func(clock.Instant) { n.member.NoteRoom(room) })
}

// mayReplace refuses to displace the log of another cluster that has groups, as on a volume that is mounted after the member started.
func (n *Node) mayReplace(found raftlog.Image) error {
	found.HardState = &pb.HardState{Commit: new(uint64(math.MaxUint64))}
	theirs, err := store.Replay(found)
	if err != nil {
		return err
	}
	var ours ids.ClusterID
	n.Do(func(clock.Instant) { ours = n.member.Catalog().Cluster })
	if theirs.Cluster != ours && len(theirs.Groups) > 0 {
		return fmt.Errorf("a log of cluster %s is in its place; restart this member to use that log, or else move it away", theirs.Cluster.Hex())
	}
	return nil
}

// Ready implements api.Oracle.
func (n *Node) Ready() (err error) {
	n.Do(func(clock.Instant) { err = cmp.Or(n.member.Ready(), n.member.Saving()) })
	return err
}

// Membership implements pd.Member.
func (n *Node) Membership() (m pd.Membership, err error) {
	n.Do(func(now clock.Instant) {
		m, err = pd.Membership{Cluster: n.member.Catalog().Cluster, Self: n.self, Peers: n.member.Members(), Ailing: n.member.Ailing()}, n.member.Routing()
		if n.member.Outsider() && m.Cluster != 0 { // A removed member sends TiKV's client on to one of the present members.
			m.Self, err = n.member.Referral(now), nil
		}
	})
	return m, err
}

// Hears implements api.Member. It allows a lease more than the core does, or one late renewal would move TiKV's clients
// to a standby and back, and fail their calls. Under an adaptive lease, a server that is silent for longer is revoked.
func (n *Node) Hears(server ids.Address) (heard bool) {
	n.Do(func(now clock.Instant) { heard = n.member.Hears(now.Add(-lease.AdaptiveCap), server) })
	return heard
}

var _ pd.Fleet = (*Node)(nil) // Package pd only asks whether it is one.

// Serving implements pd.Fleet.
func (n *Node) Serving() (serving []ids.Incarnation) {
	n.Do(func(now clock.Instant) {
		for address, s := range n.member.Catalog().Servers {
			if s.State == view.Live && n.member.Hears(now.Add(-lease.AdaptiveCap), address) {
				serving = append(serving, s.Incarnation)
			}
		}
	})
	slices.Sort(serving)
	return serving
}

// Identify implements api.Store.
func (n *Node) Identify(addresses []ids.Address) (cluster ids.ClusterID, had []ids.Address) {
	n.Do(func(clock.Instant) {
		cluster, had = n.member.Cluster(), slices.DeleteFunc(addresses, func(a ids.Address) bool { return !n.member.HasHad(a) })
	})
	return cluster, had
}

// Position implements api.Store.
func (n *Node) Position() (applied ids.Position, leads bool) {
	n.Do(func(clock.Instant) { applied, leads = n.member.Catalog().Applied, n.member.Leading() })
	return applied, leads
}

// Submit implements api.Store. While the catalog refuses the operation as busy, Submit repeats it until ctx ends.
func (n *Node) Submit(ctx context.Context, op catalog.Operation) (outcome catalog.Outcome, err error) {
	err = n.repeat.whileBusy(ctx, func(ctx context.Context) error {
		outcome, err = n.submit(ctx, func(now clock.Instant, request catalog.RequestID) error {
			if n.member.Leading() && len(n.member.Catalog().Cells.Cells) > 1 && op.Kind == catalog.Create {
				return errMustProbe
			}
			return n.member.Submit(now, request, op)
		})
		if err == errMustProbe {
			outcome, err = n.create(ctx, op)
		}
		return err
	})
	return outcome, err
}

// Rebalance implements api.Store.
func (n *Node) Rebalance(ctx context.Context, basis *ids.Position, dryRun bool) (done []catalog.Operation, err error) {
	if dryRun {
		n.awaitHealthyServers(ctx)
		if err := n.ConfirmLead(); err != nil {
			return nil, err
		}
		n.Do(func(now clock.Instant) { done, err = n.member.Rebalance(now, 0, nil) })
		return done, err
	}
	err = n.repeat.whileBusy(ctx, func(ctx context.Context) error {
		ops, err := n.rebalanceFully(ctx, basis)
		done = append(done, ops...)
		return err
	})
	return done, err
}

// rebalanceFully runs rounds of the balancer until one finds nothing to do.
func (n *Node) rebalanceFully(ctx context.Context, basis *ids.Position) (done []catalog.Operation, _ error) {
	for {
		n.awaitHealthyServers(ctx)
		var ops []catalog.Operation
		_, err := n.submit(ctx, func(now clock.Instant, request catalog.RequestID) (err error) {
			ops, err = n.member.Rebalance(now, request, basis)
			return err
		})
		done = append(done, ops...)
		if (err != nil && !isBusy(err)) || len(ops) == 0 {
			return done, err
		}
		if slices.ContainsFunc(ops, func(op catalog.Operation) bool { return op.Kind == catalog.Split }) {
			// Wait until the load of the new group has been measured. Before then, the group's server would look
			// idle.
			if !dial.Sleep(ctx, placement.MeasureTime) {
				return done, ctx.Err()
			}
		}
	}
}

// awaitHealthyServers waits until no server is degraded, for a second at most. Under a short lease one late renewal
// degrades a server for a moment, and a round that was planned just then would leave that server without its share.
func (n *Node) awaitHealthyServers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for degraded := true; degraded && dial.Sleep(ctx, lease.Min); {
		n.Do(func(clock.Instant) { degraded = len(n.member.DegradedServers()) > 0 })
	}
}

// submit calls start under the core's lock with a new request ID, and waits for the outcome of that request.
func (n *Node) submit(ctx context.Context, start func(clock.Instant, catalog.RequestID) error) (catalog.Outcome, error) {
	request, done := catalog.RequestID(entropy.Uint64()|1), make(chan submission, 1)
	n.Do(func(now clock.Instant) {
		n.submitted[request] = done
		if err := start(now, request); err != nil {
			n.conclude(request, submission{err: err})
		}
	})
	select {
	case <-ctx.Done():
		n.Do(func(clock.Instant) { delete(n.submitted, request) })
		return catalog.Outcome{}, ctx.Err()
	case result := <-done:
		if result.outcome.Err != nil {
			return catalog.Outcome{}, result.outcome.Err
		}
		return result.outcome, result.err
	}
}

// ConfirmLead implements api.Store.
func (n *Node) ConfirmLead() error {
	return n.Read(func(*catalog.Catalog) *catalog.Error { return nil })
}

// Plan implements api.Store.
func (n *Node) Plan(op catalog.Operation) (transfers []*catalog.Transfer, err error) {
	err = n.Read(func(*catalog.Catalog) (refusal *catalog.Error) {
		transfers, refusal = n.member.Plan(op)
		return refusal
	})
	return transfers, err
}

// Read implements api.Store.
func (n *Node) Read(read func(*catalog.Catalog) *catalog.Error) error {
	done := make(chan error, 1)
	n.Do(func(now clock.Instant) {
		n.member.ConfirmLead(now, func(err error) {
			if err != nil {
				done <- err
			} else if refusal := read(n.member.Catalog()); refusal != nil {
				done <- refusal
			} else {
				done <- nil
			}
		})
	})
	return n.awaitRead(done)
}

func (n *Node) awaitRead(done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-n.Running.Done():
		return &store.NotLeaderError{}
	}
}

// BackupOfLog implements api.Store.
func (n *Node) BackupOfLog() (*catalog.Backup, error) {
	var image raftlog.Image
	done := make(chan error, 1)
	n.Do(func(now clock.Instant) {
		n.member.ConfirmLog(now, func(saved raftlog.Image, err error) {
			image = saved
			done <- err
		})
	})
	if err := n.awaitRead(done); err != nil {
		return nil, err
	}
	return store.BackupOf(image)
}

// Overrule implements api.Store.
func (n *Node) Overrule(witnesses []ids.Address) {
	n.Do(func(now clock.Instant) { n.member.Overrule(now, witnesses) })
}

// OverruleFiles implements api.Store.
func (n *Node) OverruleFiles(servers []ids.Address) {
	n.Do(func(now clock.Instant) { n.member.OverruleFiles(now, servers) })
}

// Activity implements api.Store.
func (n *Node) Activity(of report.Subject) report.Activity { return n.member.Activity(n.Do, of) }

// Note implements api.Store.
func (n *Node) Note(e catalog.Event) {
	n.Do(func(now clock.Instant) { n.member.Note(now, e) })
}
