// Package member runs a store member as a real process: its core in a node.Shell, its disk, and the operators' API.
//
// Start with Run. leases.go and gather.go have the path of renewals and grants, which never takes the core's lock.
package member

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/page"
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
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/node"
	"github.com/ledgerline/tso/internal/node/agent"
	"github.com/ledgerline/tso/internal/node/disk"
)

const (
	// resignTimeout bounds the wait, at shutdown, for another member to take over as leader.
	resignTimeout = time.Second
	// closeTimeout is how long a member that is stopping waits for its disk, which may be hung.
	closeTimeout = time.Second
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
	cloning   sync.Mutex                              // See cloneCatalog.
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
	config.ReplayClock, config.IsSlow = clock.Now, (*catalog.Catalog).IsSlowToApply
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
	n.credentials, n.cells = network.Credentials, cellLinks{changed: dial.NewSignal(), refused: dial.NewSignal(), inheriting: map[ids.ClusterID]int{}, unreachable: map[ids.ClusterID][]ids.Address{}}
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
	services.AdmitUnwrapped, services.RefusesUnwrapped = network.AdmitUnwrapped, api.RefusesUnwrapped(n.clusterVersion)
	return n.Serve(ctx, services, n.resign, started)
}

func (n *Node) ownCluster() ids.ClusterID {
	cluster, _ := n.Identify(nil)
	return cluster
}

func (n *Node) clusterVersion() (v version.Cluster) {
	n.Do(func(clock.Instant) { v = n.member.Catalog().Version })
	return v
}

func (n *Node) resign() {
	n.Do(n.member.Resign)
	n.Await(resignTimeout, func(clock.Instant) bool { return !n.member.Leading() })
}

func (n *Node) tickMember(now clock.Instant) {
	//plant:grant-dated-by-tick before n.ticked = now
	n.member.NoteBacklog(now, n.Endpoint.PeerBacklog())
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
	if job := m.TakeJob(); job != nil {
		go n.runJob(job)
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

func (n *Node) runJob(job *store.Job) {
	job.Run()
	n.Do(func(now clock.Instant) { n.member.FinishJob(now, job) })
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
