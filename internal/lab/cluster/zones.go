package cluster

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"
)

// ZoneName returns the name of a cluster's i'th zone, counting from 0.
func ZoneName(i int) string { return fmt.Sprintf("zone-%d", i+1) }

// ClientIP returns the IP from which a client must send, to be in the i'th zone of a cluster with Config.Zoned.
// Whoever sends from 127.0.0.1, as operators' commands do, is in no zone, and is near to all.
func ClientIP(i int) netip.Addr { return (lastHost - host(i)).ip() }

// zones is the part of a Network that knows where each party is. The methods of nil describe a network without zones.
type zones struct {
	count  int
	oneWay time.Duration
	of     [256]atomic.Int32 // By host, counting from 1. Zero is no zone.
	relay  *relay
}

// addZones must come before any process is attached.
func (n *Network) addZones(count int, roundTrip time.Duration) error {
	relay, err := startRelay()
	if err != nil {
		return fmt.Errorf("a network with zones: %w", err)
	}
	n.zones = &zones{count: count, oneWay: roundTrip / 2, relay: relay}
	for i := range count {
		n.zones.of[lastHost-host(i)].Store(int32(i + 1))
	}
	return nil
}

// place puts the i'th member or the i'th server in its zone.
func (c *Cluster) place(p *Process, i int) {
	if !c.config.Zoned {
		return
	}
	n, zone := c.network, i%c.config.Zones
	n.mu.Lock()
	defer n.mu.Unlock()
	n.zones.of[n.host(p.Address)].Store(int32(zone + 1))
	p.Zone = ZoneName(zone)
}

// lastProcess returns the last host that a process may have. Those above it are the zones' clients.
func (z *zones) lastProcess() host {
	if z == nil {
		return lastHost
	}
	return lastHost - host(z.count)
}

// party returns the host by which faults know a host. They treat all clients alike.
func (z *zones) party(h host) host {
	if h > z.lastProcess() {
		return clientHost
	}
	return h
}

func (z *zones) crosses(p path) bool {
	if z == nil {
		return false
	}
	from, to := z.of[p.from].Load(), z.of[p.to].Load()
	return from != to && from != 0 && to != 0
}

// Volume is an amount of traffic. A packet is a datagram, or what one read of a stream returned. Headers are not counted.
type Volume struct{ Packets, Bytes int64 }

// Traffic is what parties in zones have sent each other.
type Traffic struct {
	All, Crossing            Volume
	Clients, ClientsCrossing Volume // The part that clients sent or received.
	Lateness                 Lateness
}

// meter counts what passes through one proxy.
type meter struct{ all, crossing, clients, clientsCrossing counter }

type counter struct{ packets, bytes atomic.Int64 }

func (c *counter) addIf(applies bool, bytes int) {
	if applies {
		c.packets.Add(1)
		c.bytes.Add(int64(bytes))
	}
}

func (c *counter) moveTo(v *Volume) {
	v.Packets += c.packets.Swap(0)
	v.Bytes += c.bytes.Swap(0)
}

func (p *proxy) count(way path, bytes int) {
	z := p.network.zones
	if z == nil || bytes == 0 || way.from == clientHost || way.to == clientHost {
		return
	}
	crosses, ofClient := z.crosses(way), max(way.from, way.to) > z.lastProcess()
	p.meter.all.addIf(true, bytes)
	p.meter.crossing.addIf(crosses, bytes)
	p.meter.clients.addIf(ofClient, bytes)
	p.meter.clientsCrossing.addIf(ofClient && crosses, bytes)
}

// TakeTraffic returns the traffic since it was last called. The cluster must have Config.Zoned.
func (n *Network) TakeTraffic() (t Traffic) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.proxies {
		p.meter.all.moveTo(&t.All)
		p.meter.crossing.moveTo(&t.Crossing)
		p.meter.clients.moveTo(&t.Clients)
		p.meter.clientsCrossing.moveTo(&t.ClientsCrossing)
	}
	t.Lateness = n.zones.relay.takeLateness()
	return t
}

// RelayCPU returns how much of this process's CPU time has gone to carrying datagrams between and within zones.
func (c *Cluster) RelayCPU() (total time.Duration) {
	if !c.config.Zoned {
		return 0
	}
	for _, t := range c.network.zones.relay.threads {
		total += t.cpuTime()
	}
	return total
}
