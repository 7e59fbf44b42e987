package udp

import (
	"net"
	"net/netip"
	"strconv"
	"sync"
)

// A link-local IPv6 address means nothing without its interface. The kernel gives that as an index, and Go as a name, the zone.
// To look one up is slow, so both are remembered.
var zoneNames, zoneIndexes sync.Map

func withZone(ip netip.Addr, index uint32) netip.Addr {
	if index == 0 {
		return ip
	}
	name, known := zoneNames.Load(index)
	if !known {
		name = strconv.Itoa(int(index))
		if link, err := net.InterfaceByIndex(int(index)); err == nil {
			name = link.Name
		}
		zoneIndexes.Store(name, index) // An interface that is made again has a new index.
		zoneNames.Store(index, name)
	}
	return ip.WithZone(name.(string))
}

// zoneIndex returns zero for an address with no zone, or an unknown one.
func zoneIndex(ip netip.Addr) uint32 {
	name := ip.Zone()
	if name == "" {
		return 0
	}
	if index, known := zoneIndexes.Load(name); known {
		return index.(uint32)
	}
	if index, err := strconv.ParseUint(name, 10, 32); err == nil {
		return uint32(index)
	}
	link, err := net.InterfaceByName(name)
	if err != nil {
		return 0
	}
	zoneIndexes.Store(name, uint32(link.Index))
	return uint32(link.Index)
}
