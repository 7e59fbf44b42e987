package node

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/net/transport"
)

func TestAThousandServersLinksShareAFewTurnsAndAllAreHandled(t *testing.T) {
	const servers = 1000
	peers := []ids.Address{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}
	config := store.Config{Self: peers[0], Peers: peers, GrantLock: new(sync.Mutex), Rand: entropy.NewRand(), Log: quiet}
	member := assert.Must(store.New(config, clock.Now(), raftlog.Image{}))
	member.Outbox.Reset()
	turns := 0
	s := &Shell{Core: member, Outbox: &member.Outbox, AfterEvent: func() { turns++ }, Log: quiet}
	s.Endpoint = assert.Must(transport.Listen(transport.Config{Listen: anyPort.Listen, Log: quiet}))
	defer s.Endpoint.Close()

	s.Lock()
	var links sync.WaitGroup
	for i := range servers {
		// The shell keeps a record of each shortage, which shows that the message was handled.
		message := &msg.Message{Load: &msg.Load{}, Shortage: new(ids.Shortage)}
		links.Go(func() {
			s.Receive([]transport.Arrival{{From: fmt.Sprint("server:", i), Role: trust.Server, Payload: message.Encode()}})
		})
	}
	for waiting := 0; waiting < servers; runtime.Gosched() {
		s.serverLinks.mu.Lock()
		waiting = len(s.serverLinks.waiting)
		s.serverLinks.mu.Unlock()
	}
	s.Unlock()
	links.Wait()
	if want := (servers + linksPerTurn - 1) / linksPerTurn; turns != want || len(s.serverLinks.waiting) > 0 {
		t.Errorf("the links took %d turns, and %d still wait; want %d turns", turns, len(s.serverLinks.waiting), want)
	}
	if handled := len(s.shortages.kinds[0].reported); handled != servers {
		t.Errorf("%d messages of %d were handled", handled, servers)
	}
}
