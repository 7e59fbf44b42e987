package node

import (
	"github.com/ledgerline/tso/internal/net/udp"
	"github.com/ledgerline/tso/internal/node/kernel"
)

// watchKernel logs the kernel's losses for as long as the process runs.
func (s *Shell) watchKernel() {
	if bytes, short := s.Endpoint.ShortBuffer(); short {
		s.Log.Warn("the kernel limits the sockets' buffers, and will drop more of a burst; raise net.core.rmem_max and net.core.wmem_max",
			"bytes", bytes, "wanted", udp.BufferBytes)
	}
	kernel.Meter(s.Endpoint.Overflows).Watch(s.Running, s.Log)
}

// countUnsent returns how many datagrams the kernel has refused to send, for any reason.
func countUnsent() (sum uint64) {
	for _, count := range kernel.Unsent() {
		sum += count
	}
	return sum
}
