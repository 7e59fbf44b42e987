package serve

import (
	"context"
	"runtime"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/node"
)

const (
	// leaveTimeout bounds the handover at shutdown. If the handover fails, standbys take over when the lease
	// expires, as after a crash.
	leaveTimeout = 3 * time.Second
	// linger is how long a server keeps running after its handover, so that busy clients learn their new routes from
	// it.
	linger = 200 * time.Millisecond
	// ballastBytes of memory are allocated and never touched, so that as much garbage may gather between collections. A
	// server's heap is so small that it would be collected every second, and where CPU is short each collection is a stall.
	ballastBytes = 32 << 20
	// fileCheckInterval is how often a server whose Memory does not change makes sure that its file holds it. While the store
	// runs, a new mark comes sooner.
	fileCheckInterval = 2 * time.Second
)

// Node is a timestamp server's core with its shell.
type Node struct {
	node.Shell
	server *server.Server
	waits  *waitHistogram

	keepsFile         bool
	edition           server.Edition // Of the Memory, as of the last event.
	saveNow, saveSoon dial.Signal
}

// Run runs a timestamp server until ctx ends, and then hands its groups over. It remembers its cluster in the first of
// some directories that it can write. See node.Shell.Serve for started.
func Run(ctx context.Context, network node.Network, config server.Config, dirs []string, started ...func(api.Oracle)) (err error) {
	config.Self, err = network.CheckedAddress(trust.Server, config.Store)
	if err != nil {
		return err
	}
	waits := new(waitHistogram)
	config.Rand, config.BuildName, config.ObserveWait = entropy.NewRand(), version.Name(), waits.observe
	files := memoryFiles{dirs, config.Self, config.Log}
	//plant:mark-file-ignored instead files.load()
	config.Memories, config.Unread = files.load()
	core, err := server.New(config)
	if err != nil {
		return err
	}
	n := &Node{server: core, waits: waits, keepsFile: len(dirs) > 0, saveNow: dial.NewSignal(), saveSoon: dial.NewSignal()}
	n.Shell = node.Shell{Core: core, Outbox: &core.Outbox, OnTick: n.tickServer, AfterEvent: n.takeEffects, Measure: n.measureServer, Log: config.Log}
	if err := n.Listen(network, config.Self, trust.Server, n.Receive); err != nil {
		return err
	}
	n.Outbox.Links = n.Endpoint
	if n.Keyring != nil {
		n.Keyring.FollowRevokedFile(network.Credentials)
		for _, memory := range config.Memories {
			n.Keyring.Refuse(time.Now(), memory.RevokedKeys)
		}
	}
	go files.keep(n.Running, n.nextMemory)
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	n.Log.Info("timestamp server started", "address", config.Self)
	services := api.Config{Oracle: n, Cluster: n.ownCluster, Passes: n.Keyring}
	services.AdmitUnwrapped, services.RefusesUnwrapped = n.Network.AdmitUnwrapped, api.RefusesUnwrapped(n.clusterVersion)
	return n.Serve(ctx, services, n.handOver, started)
}

func (n *Node) clusterVersion() (v version.Cluster) {
	n.Do(func(clock.Instant) { v = n.server.View().Version })
	return v
}

func (n *Node) ownCluster() (cluster ids.ClusterID) {
	n.Do(func(clock.Instant) { cluster = n.server.View().Cluster })
	return cluster
}

func (n *Node) nextMemory(tried server.Memory, inFile bool) server.Memory {
	n.Do(func(now clock.Instant) {
		if tried.Mark != (trail.Mark{}) {
			n.server.NoteSave(tried, inFile)
		}
		if n.keepsFile && (inFile || tried.Mark == trail.Mark{}) {
			n.NoteFile(now)
		}
	})
	earliest := time.Now().Add(server.SaveInterval)
	select {
	case <-n.saveNow:
	case <-n.saveSoon:
		select {
		case <-n.saveNow:
		case <-time.After(time.Until(earliest)):
		}
	case <-time.After(fileCheckInterval):
	}
	n.Lock()
	defer n.Unlock()
	n.saveSoon.Clear()
	return n.server.Memory()
}

func (n *Node) handOver() {
	n.Do(n.server.Leave)
	if n.Await(leaveTimeout, func(clock.Instant) bool { return n.server.Left() }) {
		n.Log.Info("handed every group over")
		time.Sleep(linger)
	} else {
		n.Log.Warn("could not reach the store to hand over; standbys will take over when the lease runs out")
	}
}

func (n *Node) tickServer(now clock.Instant) {
	n.server.Tick(now, stamp.At(time.Now()))
	n.HearStore(now, n.server.Store)
	n.FollowStore(now, n.server.Store)
	n.Endpoint.SetFleet(len(n.server.View().Servers))
	if n.Keyring != nil && n.server.ViewIsCurrent(now) {
		n.Keyring.NoteCurrent(n.server.ViewAsOf())
	}
	n.ReportShortages(now, n.server.Store)
}

// takeEffects runs after every event.
func (n *Node) takeEffects() {
	n.RefuseKeys(n.server.RevokedKeys())
	n.SetPace(n.server.NextRound(), n.server.Idle())
	if n.server.SaveIsAwaited() {
		n.saveNow.Raise()
	}
	if edition := n.server.Edition(); edition != n.edition {
		n.edition = edition
		n.saveSoon.Raise()
	}
}

// Ready implements api.Oracle.
func (n *Node) Ready() (err error) {
	n.Do(func(now clock.Instant) { err = n.server.Ready(now) })
	return err
}
