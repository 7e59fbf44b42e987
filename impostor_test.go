package tso

import (
	"net"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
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

	handler{c}.ReceiveDatagram(trust.Server, []wire.Reply{{ID: id, Verdict: wire.UnknownTenant}})
	handler{c}.ReceiveStreamed(ids.Address("127.0.0.1:1"), wire.Reply{ID: id, Verdict: wire.UnknownTenant})
	handler{c}.ReceiveDatagram(trust.Store, []wire.Reply{{ID: id, Verdict: wire.Forbidden}})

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
