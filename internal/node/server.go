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
	"github.com/ledgerline/tso/internal/base/version"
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
	fail   context.CancelCauseFunc // Makes RunServer return an error.
}

// RunServer runs a timestamp server until ctx ends, and then hands its groups over. Each function in started is
// called once the server runs; tests use this.
func RunServer(ctx context.Context, network Network, config server.Config, started ...func(api.Oracle)) (err error) {
	config.Self, err = network.checkedAddress(trust.Server)
	if err != nil {
		return err
	}
	config.Rand, config.BuildName = entropy.NewRand(), version.Name()
	core, err := server.New(config)
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	n := &serverNode{server: core, fail: fail}
	n.shell = shell{core: core, outbox: &core.Outbox, tick: n.tickServer, after: n.takeEffects, measure: n.measureServer, log: config.Log}
	if err := n.listen(network, min(runtime.GOMAXPROCS(0), maxReaders), n.receive); err != nil {
		return err
	}
	n.requireTickets(trust.Server)
	n.start(api.Config{Oracle: n})
	defer n.close()
	for _, notify := range started {
		notify(n)
	}
	n.log.Info("timestamp server started", "address", config.Self)

	select {
	case <-running.Done():
		return context.Cause(running)
	case <-ctx.Done():
	}
	n.do(core.Leave)
	if n.await(leaveTimeout, func(clock.Instant) bool { return core.Left() }) {
		n.log.Info("handed every group over")
		time.Sleep(linger)
	} else {
		n.log.Warn("could not reach the store to hand over; standbys will take over when the lease runs out")
	}
	return nil
}

func (n *serverNode) tickServer(now clock.Instant) {
	n.server.Tick(now, stamp.At(time.Now()))
	n.followStore(now, n.server.Store)
	n.reportShortages(now, n.server.Store)
}

// takeEffects runs after every event.
func (n *serverNode) takeEffects() {
	n.refuseKeys(n.server.RevokedKeys())
	if err := n.server.Err(); err != nil {
		n.fail(err)
	}
}

// Ready implements api.Oracle.
func (n *serverNode) Ready() (err error) {
	n.do(func(now clock.Instant) { err = n.server.Ready(now) })
	return err
}
