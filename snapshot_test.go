package tso

import (
	"testing"
	"testing/cryptotest"

	"github.com/ledgerline/tso/internal/core/wire"
)

// A restore from a snapshot brings back all of a process's memory, and only the kernel's generator is new.
func TestOnlyTheKernelDecidesARequestID(t *testing.T) {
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
