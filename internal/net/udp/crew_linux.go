package udp

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The crew is sized to the rate of each run of so many packets without a backlog.
	calmPackets = 20_000
	// easyRate is the packets a second that leave a reader idle about half the time.
	easyRate = 60_000
)

// crew is the sockets that share a port. It has the kernel deal packets to only as many
// as the load needs: waking a thread costs more than answering a request, and one
// that is kept busy is woken far less often than several that take turns.
type crew struct {
	first byte // Packets that begin with it go to the first socket, which takes no others.
	size  int  // Not counting that one.
	calm  atomic.Int64

	mu     sync.Mutex
	active int
	since  time.Time // When the calm began.
}

// noteRead doubles the crew as soon as one of its sockets falls behind, and shrinks it once there is calm.
func (c *crew) noteRead(s *Socket, b *Batch) {
	backlog := b.Full()
	if !backlog && c.calm.Add(int64(len(b.Packets))) < calmPackets || !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	rate := float64(c.calm.Swap(0)) / time.Since(c.since).Seconds()
	if c.since = time.Now(); backlog {
		c.resize(s, 2*c.active)
	} else {
		c.resize(s, min(int(rate/easyRate)+1, c.active))
	}
}

// resize works through any of the crew's sockets.
func (c *crew) resize(s *Socket, active int) {
	if active = min(active, c.size); active == c.active {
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
