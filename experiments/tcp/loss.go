//go:build linux

package main

import (
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// losePackets has the kernel drop a share of what arrives at this process's sockets, and at
// those that its listeners accept later. TCP then recovers as it really does, which it
// would not behind a proxy, and no root is needed.
func losePackets(share float64) {
	if share == 0 {
		return
	}
	const random = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: random},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: uint32(share * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	for _, entry := range must(os.ReadDir("/proc/self/fd")) {
		// It fails for what is not a socket.
		_ = unix.SetsockoptSockFprog(must(strconv.Atoi(entry.Name())), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}
}
