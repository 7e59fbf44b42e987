package tso

// These tests need the client's private parts. The others are in test/client.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/patience"
)

// dialSilentStore returns a client of a store that never answers, and a function that waits for the client's next request.
func dialSilentStore(t *testing.T, options ...Option) (_ *Client, nextRequest func() wire.Request) {
	member := assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	c := assert.Must(Dial(t.Context(), []string{member.LocalAddr().String()}, options...))
	t.Cleanup(func() {
		c.Close()
		member.Close()
	})
	return c, func() wire.Request {
		packet := make([]byte, wire.MaxDatagramBytes)
		n, _, _ := member.ReadFrom(packet)
		requests, _, err := wire.ParseRequests(nil, packet[:n])
		assert.NoError(err)
		return requests[0]
	}
}

// Even a server that has learned the ID of a request to the store must not be able to answer it.
func TestAServerCannotAnswerWhatWasAskedOfTheStore(t *testing.T) {
	c, nextRequest := dialSilentStore(t)
	ended := make(chan error)
	go func() {
		_, err := c.Next(t.Context(), 1)
		ended <- err
	}()
	id := nextRequest().ID

	handler{c.cell}.ReceiveDatagram(trust.Server, nil, []wire.Reply{{ID: id, Verdict: wire.UnknownTenant}})
	handler{c.cell}.ReceiveStreamed(ids.Address("127.0.0.1:1"), nil, wire.Reply{ID: id, Verdict: wire.UnknownTenant})
	handler{c.cell}.ReceiveDatagram(trust.Store, nil, []wire.Reply{{ID: id, Verdict: wire.Forbidden}})

	if err := <-ended; err != ErrForbidden {
		t.Errorf("Next: %v; want the store's answer", err)
	}
}

func TestRequestsSayWhichZoneTheClientIsIn(t *testing.T) {
	c, nextRequest := dialSilentStore(t, WithZone("east"))
	go c.Next(t.Context(), 1)
	if got, want := nextRequest().Zone, wire.ZoneTag("east"); got != want {
		t.Errorf("the request's zone is %d; want %d", got, want)
	}
}

// A restore from a snapshot brings back all of a process's memory, and only the kernel's generator is new, or the processor's.
func TestOnlyTheKernelDecidesARequestID(t *testing.T) {
	defer func(fresh func() uint64) { entropy.Fresh = fresh }(entropy.Fresh)
	entropy.Fresh = func() uint64 { return 0 } // Its numbers would hide any that came from memory.
	idWith := func(kernelSeed uint64) wire.RequestID {
		c, nextRequest := dialSilentStore(t)
		defer c.Close()
		cryptotest.SetGlobalRandom(t, kernelSeed) // After Dial, so that nothing which the client drew then can count.
		go c.Next(t.Context(), 1)
		return nextRequest().ID
	}
	first := idWith(1)
	if first == idWith(2) || first != idWith(1) {
		t.Error("the ID of a request depends on the process's memory")
	}
}

// endEvent wakes finished calls after it has freed the lock, and a call's context can end in between.
// If the call then returned, its wake-up would reach the next call to use the same waiter, which has no timestamp yet.
func TestCallThatIsCancelledAsItFinishesTakesItsOwnWakeUp(t *testing.T) {
	c, err := Dial(t.Context(), []string{"127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithCancel(t.Context())
	returned := make(chan error)
	go func() {
		_, err := c.Next(ctx, 1)
		returned <- err
	}()
	for c.Stats().Calls == 0 {
		time.Sleep(time.Millisecond)
	}

	c.mu.Lock()
	c.core.Fail(ErrForbidden)
	finished := c.core.Done[0].Owner.(*waiter)
	c.core.Done = nil
	c.mu.Unlock()
	cancel()

	select {
	case err := <-returned:
		t.Fatalf("Next returned %v while its wake-up was still to come", err)
	case <-time.After(100 * time.Millisecond):
	}
	finished.done <- struct{}{}
	if err := <-returned; !errors.Is(err, ErrForbidden) {
		t.Errorf("Next = %v; want the outcome that the core gave it", err)
	}
}

// A forger that can disturb only TCP must not fail the calls of a client whose datagrams are being answered.
func TestRejectionsEndNoCallWhileRepliesComeBetweenThem(t *testing.T) {
	c, nextRequest := dialSilentStore(t)
	ended := make(chan error, 1)
	go func() {
		_, err := c.Next(t.Context(), 1)
		ended <- err
	}()
	member := c.core.Store()[0]
	for range 3 {
		id := nextRequest().ID
		handler{c.cell}.Failed(member, trust.ErrRevoked)
		handler{c.cell}.ReceiveDatagram(trust.Store, nil, []wire.Reply{{ID: id, Verdict: wire.Parked}})
	}
	select {
	case err := <-ended:
		t.Fatalf("Next: %v; want it to go on waiting", err)
	default:
	}
	handler{c.cell}.Failed(member, trust.ErrRevoked)
	handler{c.cell}.Failed(member, trust.ErrRevoked)
	if err := <-ended; !errors.Is(err, ErrRejected) {
		t.Errorf("Next: %v; want %v", err, ErrRejected)
	}
}

// One socket plays both the store and the server.
func TestRequestsCarryTheMilestoneOfEarlierValuesThoughTheClientStartsOver(t *testing.T) {
	c, nextRequest := dialSilentStore(t, WithCluster(7))
	milestone := ids.MilestoneOf(3, ids.Position{Revision: 50})
	c.mu.Lock()
	store := c.core.Store()
	c.core.Learn(clock.Now(), &client.Call{Tenant: 1}, wire.Route{Group: 1, Seen: ids.Position{Revision: 60}, Members: store})
	c.mu.Unlock()
	ended := make(chan error)
	go func() {
		_, err := c.Next(t.Context(), 1)
		ended <- err
	}()
	handler{c.cell}.ReceiveDatagram(trust.Server, nil, []wire.Reply{{ID: nextRequest().ID, Verdict: wire.Issued, First: 1, Milestone: milestone}})
	assert.NoError(<-ended)

	handler{c.cell}.StartOver(store)
	go c.Next(t.Context(), 2)
	request := nextRequest()
	for request.Tenant != 2 {
		request = nextRequest()
	}
	if request.Milestone != milestone {
		t.Errorf("the request has the milestone %x; want %x", request.Milestone, milestone)
	}
}

// The client learns a milestone while its request is under way, and the reply lacks it. There is no TLS.
func TestCallAsksAgainIfItsValuesAreFromBeforeTheClientsMilestone(t *testing.T) {
	c, nextRequest := dialSilentStore(t, WithCluster(7))
	milestone := ids.MilestoneOf(3, ids.Position{Revision: 50})
	c.mu.Lock()
	c.core.Learn(clock.Now(), &client.Call{Tenant: 1}, wire.Route{Group: 1, Seen: ids.Position{Revision: 60}, Members: c.core.Store()})
	c.mu.Unlock()
	got := make(chan Timestamp, 1)
	go func() {
		value, _ := c.Next(t.Context(), 1)
		got <- value
	}()
	early := nextRequest()
	c.mu.Lock()
	c.core.NoteServed(client.Origin{Milestone: milestone})
	c.mu.Unlock()
	handler{c.cell}.ReceiveDatagram(trust.Server, nil, []wire.Reply{{ID: early.ID, Verdict: wire.Issued, First: 1}})
	select {
	case value := <-got:
		t.Errorf("the caller got %d", value)
	case <-time.After(200 * time.Millisecond):
	}
}

func TestPendingCallAsksAgainIfItsValuesAreFromBeforeTheClientsMilestone(t *testing.T) {
	c, nextRequest := dialSilentStore(t, WithCluster(7))
	milestone := ids.MilestoneOf(3, ids.Position{Revision: 50})
	c.mu.Lock()
	c.core.Learn(clock.Now(), &client.Call{Tenant: 1}, wire.Route{Group: 1, Seen: ids.Position{Revision: 60}, Members: c.core.Store()})
	c.mu.Unlock()
	pending := c.NextAsync(t.Context(), 1)
	early := nextRequest()
	c.mu.Lock()
	c.core.NoteServed(client.Origin{Milestone: milestone})
	c.mu.Unlock()
	handler{c.cell}.ReceiveDatagram(trust.Server, nil, []wire.Reply{{ID: early.ID, Verdict: wire.Issued, First: 1}})
	select {
	case <-pending.Done():
		t.Fatal("the call has ended")
	case <-time.After(200 * time.Millisecond):
	}
	later := nextRequest()
	for later.Milestone != milestone || later.Mode == wire.Locate {
		later = nextRequest()
	}
	handler{c.cell}.ReceiveDatagram(trust.Unchecked.Role, nil, []wire.Reply{{ID: later.ID, Verdict: wire.Issued, First: 2, Milestone: milestone}})
	if value, err := pending.Wait(); value != 2 || err != nil {
		t.Errorf("Wait = %d, %v; want the value of the later request", value, err)
	}
}

func TestClientThatStartsOverKeepsAMilestoneThatOnlyAMemberHasNamed(t *testing.T) {
	milestone, store := ids.MilestoneOf(1, ids.Position{Revision: 50}), []ids.Address{"member"}
	config := client.Config{Store: store, Cluster: 7, Rand: entropy.NewRand()}
	old, next := client.New(config), client.New(config)
	old.Poll(clock.Now(), 1)
	list := wire.Route{Seen: ids.Position{Revision: 60}, Members: store}
	old.Receive(clock.Now(), &wire.Reply{ID: old.Sends[0].Requests[0].ID, Cluster: 7, Membership: 1, Verdict: wire.Redirected, Route: list, Milestone: milestone}, false)
	next.KeepMilestones(old)
	if old.Accepts(client.Origin{}) {
		t.Fatal("the member has named no milestone")
	}
	if next.Accepts(client.Origin{}) {
		t.Error("the client has forgotten the milestone")
	}
}

// answerRequests answers each request that reaches a socket with the reply that answer returns for it.
func answerRequests(socket net.PacketConn, answer func(wire.Request) wire.Reply) {
	for {
		packet := make([]byte, wire.MaxDatagramBytes)
		n, from, err := socket.ReadFrom(packet)
		if err != nil {
			return
		}
		requests, room, _ := wire.ParseRequests(nil, packet[:n])
		for _, request := range requests {
			go func() {
				reply := answer(request)
				reply.ID, reply.Cluster = request.ID, 1
				var encoder wire.ReplyEncoder
				encoder.Reset(make([]byte, wire.MaxDatagramBytes))
				encoder.Add(&reply, room)
				socket.WriteTo(encoder.Finish(), from)
			}()
		}
	}
}

// An agent's call outlasts its caller, so it is never cancelled. The caller has given up all the same.
func TestAgentWhoseCallersKeepLeavingTellsAStandby(t *testing.T) {
	listen := func() (net.PacketConn, ids.Address) {
		socket := assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		t.Cleanup(func() { socket.Close() })
		return socket, ids.Address(socket.LocalAddr().String())
	}
	member, memberAddress := listen()
	primary, primaryAddress := listen()
	standby, standbyAddress := listen()
	go answerRequests(member, func(r wire.Request) wire.Reply {
		route := wire.Route{Group: 1, Seen: ids.Position{Term: 1, Revision: 1}, Members: []ids.Address{primaryAddress, standbyAddress}}
		if r.Mode == wire.Locate {
			route.Members = []ids.Address{memberAddress}
		}
		return wire.Reply{Verdict: wire.Redirected, Route: route}
	})
	var told atomic.Bool
	slowly := func(r wire.Request) wire.Reply {
		if r.Impatient {
			told.Store(true)
		}
		time.Sleep(150 * time.Millisecond)
		return wire.Reply{Verdict: wire.Issued, First: stamp.At(time.Now()), Forwarded: r.Mode == wire.Standby}
	}
	go answerRequests(primary, slowly)
	go answerRequests(standby, slowly)
	c := assert.Must(Dial(t.Context(), []string{string(memberAddress)}))
	defer c.Close()

	for began := time.Now(); !told.Load(); time.Sleep(200 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("no standby was told that the primary is too slow")
		}
		caller, leave := context.WithCancel(t.Context())
		time.AfterFunc(50*time.Millisecond, leave)
		go c.Next(patience.OnBehalfOf(caller), 1)
	}
}

// An agent's probe may get no other answer. Without its cluster the client would not poll, and would miss all later changes.
func TestClientThatKnowsOnlyOfAnUnknownTenantKeepsItsClusterWhenItStartsOver(t *testing.T) {
	c, nextRequest := dialSilentStore(t)
	ended := make(chan error)
	go func() {
		_, err := c.Next(t.Context(), 1)
		ended <- err
	}()
	handler{c.cell}.ReceiveDatagram(trust.Store, nil, []wire.Reply{{ID: nextRequest().ID, Cluster: 7, Verdict: wire.UnknownTenant}})
	if err := <-ended; !errors.Is(err, ErrUnknownTenant) {
		t.Fatal(err)
	}
	handler{c.cell}.StartOver([]ids.Address{"127.0.0.1:1"})
	if cluster := c.Cluster(); cluster != 7 {
		t.Errorf("the client's cluster is %d", cluster)
	}
}

// The real store revokes a member's key when it retires the member. What that member has named is still true.
func TestUnservedClientKeepsTheMilestoneOfAMemberThatIsThenRevoked(t *testing.T) {
	credentials := assert.Must(trust.FromConfig(&tls.Config{RootCAs: x509.NewCertPool(), GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(tls.Certificate), nil }}))
	c, _ := dialSilentStore(t, WithCluster(7), WithStreamsOnly(), func(s *settings) {
		s.credentials = func(*slog.Logger) (*trust.Credentials, error) { return credentials, nil }
	})
	accepts := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.core.Accepts(client.Origin{})
	}
	h, store, member := handler{c.cell}, c.config.Store, trust.Identity{Role: trust.Store, Key: 1}
	now := h.beginEvent()
	c.core.Poll(now, 1)
	list := wire.Reply{ID: c.core.Sends[0].Requests[0].ID, Cluster: 7, Membership: 1, Verdict: wire.Redirected}
	list.Route, list.Milestone = wire.Route{Seen: ids.Position{Revision: 60}, Members: store}, ids.MilestoneOf(1, ids.Position{Revision: 50})
	c.source.Member = &member
	h.receive(now, store[0], &list, true)
	h.endEvent(now)
	if accepts() {
		t.Fatal("the member has named no milestone")
	}

	credentials.Revoked.Add(time.Now(), []ids.RevokedKey{{Key: member.Key, Until: time.Now().Add(time.Hour).UnixMilli()}})
	h.StartOver(store)
	if accepts() {
		t.Error("the client has forgotten the milestone")
	}
}

func TestAZoneIsReadAsAServerReadsIt(t *testing.T) {
	var chosen settings
	WithZone("\"east\" # rack 4\r")(&chosen)
	if chosen.core.Zone != "east" {
		t.Errorf("the zone is %q", chosen.core.Zone)
	}
}
