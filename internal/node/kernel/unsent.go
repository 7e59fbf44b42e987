package kernel

import (
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/ledgerline/tso/internal/net/udp"
)

// Unsent returns how many datagrams the kernel has refused to send since the process started, by the error.
//
// Linux tells no sender that a device's queue was full, and counts that only for the whole network namespace. So ENOBUFS includes
// the datagrams of other programs that share the queue.
func Unsent() map[syscall.Errno]uint64 {
	unsent := udp.Unsent()
	unsent[syscall.ENOBUFS] += max(queueDrops(), dropsAtStart) - dropsAtStart
	return unsent
}

var dropsAtStart = queueDrops()

// queueDrops leaves out what the system does not show.
func queueDrops() (sum uint64) {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	four, _ := self.Snmp()
	six, _ := self.Snmp6()
	for _, count := range []*float64{four.Udp.SndbufErrors, six.Udp6.SndbufErrors} {
		if count != nil {
			sum += uint64(*count)
		}
	}
	return sum
}
