package agent

import (
	"sync"

	"google.golang.org/grpc/peer"
)

// backlogs counts the requests by HTTP, gRPC and PD that wait on each connection. A connection's requests share one Peer.
type backlogs struct {
	mu      sync.Mutex
	waiting map[*peer.Peer]int // No count is zero.
}

// add changes a connection's count, and returns the count before.
func (b *backlogs) add(connection *peer.Peer, change int) (before int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[*peer.Peer]int{}
	}
	before = b.waiting[connection]
	b.waiting[connection] += change
	if before+change == 0 {
		delete(b.waiting, connection)
	}
	return before
}
