package transport

import (
	"runtime"
	"testing"
)

// Each socket's reader keeps one of the scheduler's processors: see udp.Socket. A process raises GOMAXPROCS for its one
// endpoint, and these tests have many. With only two processors, a handshake outlasts maxQueuedAge.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(32)
	m.Run()
}
