package client_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

// runEachMillisecond ticks a core for a while, and passes each thing that it sends to handle. It returns the time at the end.
func runEachMillisecond(core *client.Core, now clock.Instant, span time.Duration, handle func(clock.Instant, client.Send)) clock.Instant {
	for end := now.Add(span); now < end; now = now.Add(time.Millisecond) {
		core.Tick(now)
		core.Flush(now)
		for _, send := range core.Sends {
			handle(now, send)
		}
		core.Sends = core.Sends[:0]
	}
	return now
}

func TestClientOf24ServersSendsUnder100DatagramsASecondInALongOutage(t *testing.T) {
	core := client.New(client.Config{Store: []ids.Address{"store"}, Rand: rand.New(rand.NewPCG(1, 1))})
	now := clock.Instant(time.Hour)
	for i := range 24 {
		call := &client.Call{Tenant: ids.TenantID(i + 1), Count: 1}
		core.Learn(now, call, wire.Route{Group: 1, Seen: ids.Position{Term: 1}, Members: []ids.Address{ids.Address(fmt.Sprint("server", i))}})
		core.Begin(now, call)
	}
	sent := 0
	refuse := func(now clock.Instant, send client.Send) {
		sent++
		for _, request := range send.Requests {
			core.Receive(now, &wire.Reply{ID: request.ID, Verdict: wire.Refused, Reason: wire.NoLease}, false)
		}
	}
	now = runEachMillisecond(core, now, 20*time.Second, refuse)
	sent = 0
	runEachMillisecond(core, now, time.Second, refuse)
	if sent >= 100 {
		t.Errorf("the client sent %d datagrams in a second", sent)
	}
}

// After every process has restarted, nobody can read a client's ticket.
func TestSilentStoreCastsDoubtOnTheTicket(t *testing.T) {
	core := client.New(client.Config{Store: []ids.Address{"store"}, Rand: rand.New(rand.NewPCG(1, 1))})
	now := clock.Instant(time.Hour)
	core.Begin(now, &client.Call{Tenant: 1, Count: 1})
	now = runEachMillisecond(core, now, time.Millisecond, func(now clock.Instant, send client.Send) {
		core.Receive(now, &wire.Reply{ID: send.Requests[0].ID, Verdict: wire.UnknownTenant}, false)
	})

	core.Begin(now, &client.Call{Tenant: 2, Count: 1})
	ignored := false
	runEachMillisecond(core, now, 1500*time.Millisecond, func(_ clock.Instant, send client.Send) { ignored = ignored || send.Ignored })
	if !ignored {
		t.Error("after 1.5 s of silence, the shell has not been told that its datagrams are ignored")
	}
}
