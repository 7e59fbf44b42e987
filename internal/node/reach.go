package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// reachTimeout is how long a start waits for DNS in checkReach. A name that is not known by then counts as within reach.
const reachTimeout = time.Second

// checkReach refuses addresses from which a process could never talk to most of the store's members. A process sends from the
// IP that it listens on, and many machines' /etc/hosts give their own name as 127.0.1.1.
func (n Network) checkReach(self ids.Address, members []ids.Address) error {
	bound, err := net.ResolveTCPAddr("tcp", n.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	local := bound.AddrPort().Addr().Unmap()
	ownHost, port, _ := net.SplitHostPort(string(self))
	advertisesLoopback := strings.EqualFold(ownHost, "localhost") || net.ParseIP(ownHost).IsLoopback()
	if !advertisesLoopback && (!local.IsValid() || local.IsUnspecified()) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(members), func(member ids.Address) bool { return member == self })
	ips := lookUpAll(others)
	switch {
	case local.IsLoopback() && mostLack(ips, isOnThisMachine):
		return fmt.Errorf("--listen %s is the loopback IP %v, from which the store's members on other machines cannot be reached\n"+
			"listen on 0.0.0.0:%s, and give --advertise the address that they reach this process by", n.Listen, local, port)
	case advertisesLoopback && mostLack(ips, isOnThisMachine):
		return fmt.Errorf("--advertise %s is a loopback address, which the store's members on other machines cannot reach", self)
	case local.IsValid() && !local.IsUnspecified() && mostLack(ips, func(ip netip.Addr) bool { return ip.Is4() == local.Is4() }):
		return fmt.Errorf("--listen %s is %v, and the store's members have addresses only of the other IP version\n"+
			"listen on [::]:%s, which takes both, and give --advertise the address that they reach this process by", n.Listen, local, port)
	}
	return nil
}

// isOnThisMachine reports whether an IP can talk to a loopback one.
func isOnThisMachine(ip netip.Addr) bool {
	own, _ := net.InterfaceAddrs() // Without them, only loopback counts.
	return ip.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
		subnet, isIP := a.(*net.IPNet)
		return isIP && subnet.IP.Equal(ip.AsSlice())
	})
}

// lookUpAll returns the IPs of each address, in no order.
func lookUpAll(addresses []ids.Address) (all [][]netip.Addr) {
	ctx, cancel := context.WithTimeout(context.Background(), reachTimeout)
	defer cancel()
	found := make(chan []netip.Addr)
	for _, address := range addresses {
		go func() {
			host, _, _ := net.SplitHostPort(string(address))
			ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
			found <- ips
		}()
	}
	for range addresses {
		all = append(all, <-found)
	}
	return all
}

// mostLack reports whether over half of some processes have IPs, and none that suits.
func mostLack(processes [][]netip.Addr, suits func(netip.Addr) bool) bool {
	lacking := 0
	for _, ips := range processes {
		if len(ips) > 0 && !slices.ContainsFunc(ips, func(ip netip.Addr) bool { return suits(ip.Unmap()) }) {
			lacking++
		}
	}
	return 2*lacking > len(processes)
}
