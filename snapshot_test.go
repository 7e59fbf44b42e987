package tso

import (
	"net"
	"testing"
	"testing/cryptotest"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A restore from a snapshot brings back all of a process's memory, and only the kernel's generator is new.
func TestOnlyTheKernelDecidesARequestID(t *testing.T) {
	idWith := func(kernelSeed uint64) wire.RequestID {
		member := assert.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		defer member.Close()
		c := assert.Must(Dial(t.Context(), []string{member.LocalAddr().String()}))
		defer c.Close()
		cryptotest.SetGlobalRandom(t, kernelSeed) // After Dial, so that nothing which the client drew then can count.
		go c.Next(t.Context(), 1)
		var asked wire.Request
		packet := make([]byte, wire.FullPadding)
		n, _, _ := member.ReadFrom(packet)
		assert.NoError(asked.Parse(packet[:n]))
		return asked.ID
	}
	if first := idWith(1); first == idWith(2) || first != idWith(1) {
		t.Error("the ID of a request depends on the process's memory")
	}
}
