package node

import (
	"context"
	"runtime"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/server"
)

const (
	// leaveTimeout bounds the handover at shutdown. If the handover fails, standbys take over when the lease
	// expires, as after a crash.
	leaveTimeout = 3 * time.Second
	// linger is how long a server keeps running after its handover, so that busy clients learn their new routes from
	// it.
	linger = 200 * time.Millisecond
)

// serverNode is a timestamp server's core with its shell.
type serverNode struct {
	shell
	server *server.Server
}

// RunServer runs a timestamp server until ctx ends, and then hands its groups over. Each function in protocols is
// called once the server runs, and may serve an extra protocol; experiments use this.
func RunServer(ctx context.Context, network Network, config server.Config, protocols ...func(api.Oracle)) (err error) {
	config.Self, err = network.checkedAddress(trust.Server)
	if err != nil {
		return err
	}
	config.Rand = entropy.NewRand()
	core, err := server.New(config)
	if err != nil {
		return err
	}
	n := &serverNode{server: core}
	n.shell = shell{core: core, outbox: &core.Outbox, tick: n.tickServer, after: func() { n.refuseKeys(core.RevokedKeys()) }, log: config.Log, registry: newRegistry()}
	if err := n.listen(network, min(runtime.GOMAXPROCS(0), maxReaders), n.receive); err != nil {
		return err
	}
	n.requireTickets(trust.Server, config.Store)
	n.gauge("tso_server_primaries", "Groups that this server leads.",
		func(clock.Instant) float64 { return float64(core.Primaries()) })
	n.gauge("tso_server_ready", "1 while this server is registered and holds its lease.",
		func(now clock.Instant) float64 { return oneIf(core.Ready(now) == nil) })
	n.gauge("tso_server_lease_seconds", "The length of this server's latest lease.",
		func(clock.Instant) float64 { return core.Lease().Seconds() })
	n.exportForwarding()
	n.exportParked()
	n.start(api.Config{Oracle: n})
	defer n.close()
	for _, serve := range protocols {
		serve(n)
	}
	n.log.Info("timestamp server started", "address", config.Self)

	<-ctx.Done()
	n.do(core.Leave)
	if n.await(leaveTimeout, func(clock.Instant) bool { return core.Left() }) {
		n.log.Info("handed every group over")
		time.Sleep(linger)
	} else {
		n.log.Warn("could not reach the store to hand over; standbys will take over when the lease runs out")
	}
	return nil
}

func (n *serverNode) tickServer(now clock.Instant) { n.server.Tick(now, stamp.At(time.Now())) }

// Ready implements api.Oracle.
func (n *serverNode) Ready() (err error) {
	n.do(func(now clock.Instant) { err = n.server.Ready(now) })
	return err
}
