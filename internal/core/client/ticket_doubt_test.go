package client_test

import (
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

// After every process has restarted, nobody can read a client's ticket. A stream is slow to be tried where datagrams
// have worked, but the new ticket must not wait for that.
func TestSilentStoreCastsDoubtOnTheTicketBeforeAStreamIsTried(t *testing.T) {
	core := client.New(client.Config{Store: []ids.Address{"store"}, Rand: rand.New(rand.NewPCG(1, 1))})
	now := clock.Instant(time.Hour)
	core.Begin(now, &client.Call{Tenant: 1, Count: 1})
	now = runEachMillisecond(core, now, time.Millisecond, func(now clock.Instant, send client.Send) {
		core.Receive(now, &wire.Reply{ID: send.Requests[0].ID, Verdict: wire.UnknownTenant}, false)
	})

	core.Begin(now, &client.Call{Tenant: 2, Count: 1})
	ignored, streamed := false, false
	runEachMillisecond(core, now, 1500*time.Millisecond, func(_ clock.Instant, send client.Send) {
		ignored, streamed = ignored || send.Ignored, streamed || send.Stream
	})
	if !ignored || streamed {
		t.Errorf("after 1.5 s of silence, Ignored is %v and Stream is %v; want only Ignored", ignored, streamed)
	}
}
