package tso

import (
	"net"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Even a server that has learnt the ID of a request to the store must not be able to answer it.
func TestAServerCannotAnswerWhatWasAskedOfTheStore(t *testing.T) {
	member := assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer member.Close()
	c := assert.Must(Dial(t.Context(), []string{member.LocalAddr().String()}))
	defer c.Close()
	ended := make(chan error)
	go func() {
		_, err := c.Next(t.Context(), 1)
		ended <- err
	}()
	var asked wire.Request
	packet := make([]byte, wire.FullPadding)
	n, _, _ := member.ReadFrom(packet)
	assert.NoError(asked.Parse(packet[:n]))

	c.receive(wire.Reply{ID: asked.ID, Verdict: wire.UnknownTenant}, trust.Server)
	c.receive(wire.Reply{ID: asked.ID, Verdict: wire.Forbidden}, trust.Store)

	if err := <-ended; err != ErrForbidden {
		t.Errorf("Next: %v; want the store's answer", err)
	}
}
