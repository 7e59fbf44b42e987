package node

import (
	"runtime"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/transport"
)

func TestReadersLeaveAProcessorForEachCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, cores := range []int{1, 3, 5, 8} {
		runtime.GOMAXPROCS(cores)
		s := &Shell{Log: quiet}
		if err := s.Listen(anyPort, "127.0.0.1:1", trust.Store, func([]transport.Arrival) {}); err != nil {
			t.Fatal(err)
		}
		readers := 1 + 2*s.Endpoint.Lanes() // A member has as many readers of clients' datagrams as lanes.
		if left := runtime.GOMAXPROCS(0) - readers; left < max(cores, spareThreads) {
			t.Errorf("on %d cores, a member's %d readers leave %d processors", cores, readers, left)
		}
		s.Endpoint.Close()
	}
}
