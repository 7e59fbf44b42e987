package tso

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/spin"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/clientconn"
	"github.com/ledgerline/tso/internal/net/highwater"
)

// cell is the part of a Client that calls one cluster: the shell around one core.
type cell struct {
	all   []*cell // Of the Client.
	index uint16  // In all.

	conn   *clientconn.Conn
	log    *slog.Logger
	config client.Config // As it was given to the first core.
	served atomic.Uint64 // The cluster whose answers the client has returned, or zero.

	// See succession.go. It is replaced only under mu.
	identity atomic.Pointer[async.Identity]

	neighbors atomic.Pointer[neighbors] // See neighbors.go.

	// See order.go.
	marks      *highwater.Marks
	startOvers atomic.Uint64
	unguarded  bool // See dial.Unguarded.

	// arrivals holds new calls. Every event begins by giving them to the core, so a call is there before it can be
	// cancelled, and only the caller that finds the queue empty has to take mu.
	arrivals async.Queue
	// entering counts the events that wait for mu. They will take the arrivals, so no caller need race a reply for the lock.
	entering atomic.Int32
	takers   atomic.Int32 // The woken callers that will do so once they run. See addWoken.
	writes   async.Held   // See EndBurst.

	// The core makes every decision, and does no I/O. Whichever goroutine has an event for it (a call,
	// a reply, or the timer) runs it between beginEvent and endEvent, which take and release mu.
	mu      spin.Mutex
	core    *client.Core
	timer   *time.Timer
	timerAt clock.Instant // When timer will fire, or clock.Never.
	poller  *time.Timer   // Nil in a client that is dial.Dormant.
	tenant  ids.TenantID  // For polls. The last that was served, since the certificate may not cover others.
	stats   Stats
	closed  bool
	source  clientconn.Source // Of the replies in the present event.
	inBurst bool              // The present event is a datagram's.
	contact clientconn.Contact
	// failures holds why connections have failed, since the last reply from any process. See failures.go.
	failures map[ids.Address]error
	// misled says that a member which has since been revoked may have made up the cluster's descent. See succession.go.
	misled    bool
	inquiries inquiries

	warnings       []warning // Of the present event.
	stepBackLogged clock.Instant
	slow           slowCalls

	logging sync.Mutex // Held while slow calls are logged, so that none is after Close. It is taken before mu.
}

func (c *cell) dial(ctx context.Context, s settings) error {
	credentials, err := s.credentials(s.log)
	if err != nil {
		return fmt.Errorf("tso: %w", err)
	}
	config := s.core
	config.Rand, config.IgnoresForwarders, config.AmongCells = entropy.NewRand(), dial.IsDirect(ctx), len(c.all) > 1
	config.Handshakes, config.ExplainsWaits = credentials != nil, s.log.Handler() != slog.DiscardHandler
	c.config, c.core, c.log, c.unguarded = config, client.New(config), s.log, dial.IsUnguarded(ctx)
	c.inquiries.id = wire.RequestID(entropy.NewRand().Uint64())
	c.failures = map[ids.Address]error{}
	c.identity.Store(unrestored(config.Cluster))
	c.timer, c.timerAt = time.AfterFunc(time.Hour, c.tick), clock.Never
	c.timer.Stop()
	c.mu.Lock() // The connection may call its handler before New returns.
	defer c.mu.Unlock()
	c.conn, err = clientconn.New(clientconn.Config{
		Store: config.Store, Credentials: credentials, StreamsOnly: config.StreamsOnly, Source: dial.SourceOf(ctx), Connect: dial.ConnectOf(ctx),
	}, handler{c})
	if err != nil {
		return fmt.Errorf("tso: %w", err)
	}
	if !dial.IsDormant(ctx) {
		c.poller = time.AfterFunc(time.Second, c.poll)
	}
	return nil
}

// hangUp ends the cell's calls, and frees its sockets.
func (c *cell) hangUp() {
	now := c.beginEvent()
	already := c.closed
	c.closed = true
	c.endEvent(now)
	if !already {
		c.conn.Close()
		c.logSlow()
	}
}
