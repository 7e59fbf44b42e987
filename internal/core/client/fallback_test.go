package client_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

// fallback is a client that may use both datagrams and streams.
type fallback struct {
	*client.Core
	now     clock.Instant
	tenants ids.TenantID
}

func newFallback() *fallback {
	config := client.Config{Store: []ids.Address{"store"}, Rand: rand.New(rand.NewPCG(1, 1))}
	return &fallback{Core: client.New(config), now: clock.Instant(time.Hour)}
}

// call begins a call for a new tenant whose group has the given members, and returns the first thing that is sent.
func (f *fallback) call(members ...ids.Address) client.Send {
	f.tenants++
	call := &client.Call{Tenant: f.tenants, Count: 1}
	f.Learn(f.now, call, wire.Route{Group: 1, Seen: ids.Position{Term: 1}, Members: members})
	f.Begin(f.now, call)
	f.Flush(f.now)
	send := f.Sends[0]
	f.Sends = nil
	return send
}

func (f *fallback) answer(send client.Send, verdict wire.Verdict, streamed bool) {
	f.Receive(f.now, &wire.Reply{ID: send.Requests[0].ID, Verdict: verdict}, streamed)
}

// silence lets time pass with no reply, and returns where streams were tried, and when.
func (f *fallback) silence(span time.Duration) (to []ids.Address, at []clock.Instant) {
	f.now = runEachMillisecond(f.Core, f.now, span, func(now clock.Instant, send client.Send) {
		if send.Stream {
			to, at = append(to, send.To), append(at, now)
		}
	})
	return to, at
}

// The first server stands for a dead primary, which is always asked before its standbys.
func TestOutageMakesAClientTryOneStreamAtATimeAndEachPeerInTurn(t *testing.T) {
	f := newFallback()
	f.call("a", "b", "c")
	to, at := f.silence(5 * time.Second)
	for i := 1; i < len(at); i++ {
		if gap := at[i].Sub(at[i-1]); gap < time.Second/2 {
			t.Errorf("dialled %v only %v after another", to[i], gap)
		}
	}
	servers := slices.DeleteFunc(slices.Sorted(slices.Values(to)), func(a ids.Address) bool { return a == "store" })
	if !slices.Equal(servers, []ids.Address{"a", "b", "c"}) {
		t.Errorf("dialled %v; want each server once", to)
	}
}

func TestAnOverloadedServersClientsDoNotRushToDialIt(t *testing.T) {
	f := newFallback()
	f.answer(f.call("a"), wire.Issued, false)
	f.call("a")
	if to, _ := f.silence(4900 * time.Millisecond); len(to) > 0 {
		t.Errorf("dialled %v after a short silence, though datagrams have worked", to)
	}
	if to, _ := f.silence(time.Second); len(to) == 0 {
		t.Error("a path that has become blocked is never given up")
	}
}

func TestWhichStreamedRepliesBringAStreamToOtherServers(t *testing.T) {
	const never, justNow, longAgo = -1, 0, 5 * time.Second
	for _, c := range []struct {
		name         string
		lastDatagram time.Duration
		verdict      wire.Verdict
		want         bool
	}{
		{"any reply, if no datagram ever got through", never, wire.Refused, true},
		{"values, once datagrams have stopped", longAgo, wire.Issued, true},
		// Five seconds for the old primary and five more for the new one would use up the promised ten.
		{"a redirect, once datagrams have stopped", longAgo, wire.Redirected, true},
		{"not a refusal, since datagrams are late in an outage", longAgo, wire.Refused, false},
		{"not an acknowledgement either", longAgo, wire.Parked, false},
		{"nothing, while datagrams work elsewhere", justNow, wire.Issued, false},
	} {
		f := newFallback()
		if c.lastDatagram != never {
			f.answer(f.call("a"), wire.Issued, false)
			f.silence(c.lastDatagram)
		}
		f.answer(f.call("b"), c.verdict, true)
		if got := f.call("c").Stream; got != c.want {
			t.Errorf("%s: a stream to a new server is %v", c.name, got)
		}
		if !f.call("b").Stream {
			t.Errorf("%s: the stream that answered is not used again", c.name)
		}
	}
}
