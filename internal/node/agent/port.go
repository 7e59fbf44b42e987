package agent

import (
	"fmt"
	"net"
	"os"
	"runtime"
)

// checkPrivileged returns an error for a port that any local user can take. Nothing of the oracle runs while the agent is
// down, so only the kernel can then keep an impostor from answering its callers.
func checkPrivileged(address net.Addr) error {
	tcp, isTCP := address.(*net.TCPAddr)
	first := firstUnprivilegedPort()
	if !isTCP || tcp.Port < first {
		return nil
	}
	safe := "unix:PATH"
	if first > 1 {
		safe += fmt.Sprint(" or a port below ", first)
	}
	return fmt.Errorf("while the agent is down, any local user could take port %d and give false timestamps; "+
		"listen on %s, or give --trust-local-users if you trust every program on this machine or in this pod", tcp.Port, safe)
}

func firstUnprivilegedPort() int {
	if runtime.GOOS == "darwin" { // Any user may listen at any port there, on all addresses at once.
		return 0
	}
	first := 1024
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_unprivileged_port_start") // It holds for IPv6 too.
	_, _ = fmt.Sscan(string(setting), &first)
	return first
}
