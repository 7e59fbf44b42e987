package udp

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// calmReads is how many reads without a backlog it takes to send one reader back to sleep: about half a busy second.
const calmReads = 20_000

// crew is the sockets that share a port. It has the kernel deal packets to only as many
// as the load needs: waking a thread costs more than answering a request, and one
// that is kept busy is woken far less often than several that take turns.
type crew struct {
	first byte // Packets that begin with it go to the first socket, which takes no others.
	size  int  // Not counting that one.
	calm  atomic.Int64

	mu     sync.Mutex
	active int
}

// noteRead doubles the crew as soon as one of its sockets falls behind, and shrinks it slowly.
func (c *crew) noteRead(s *Socket, backlog bool) {
	if backlog {
		c.calm.Store(0)
		c.resize(s, func(active int) int { return 2 * active })
	} else if c.calm.Add(1)%calmReads == 0 {
		c.resize(s, func(active int) int { return active - 1 })
	}
}

// resize works through any of the crew's sockets.
func (c *crew) resize(s *Socket, to func(active int) int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	active := max(min(to(c.active), c.size), 1)
	if active == c.active {
		return
	}
	c.active = active
	const random = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	steer := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(c.first), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: random},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(active)},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	// If the kernel refuses, it spreads packets by sender instead. Any socket can take any packet.
	_ = unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(steer)), Filter: &steer[0]})
}
