package cluster

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	datagramBatch     = 32 // For one system call.
	maxDatagramBytes  = 16 << 10
	socketBufferBytes = 4 << 20
	// maxOverdue is how many delayed datagrams may queue for a socket. A real network drops the rest too.
	maxOverdue = 1024
)

// alias returns the loopback IP from which a proxy forwards a sender's datagrams. The IP encodes the sender's host
// and port, so a reply's destination tells the proxy where to forward it, and the proxy needs no socket or state
// for each sender.
func alias(sender netip.AddrPort) net.IP {
	return net.IP{127, byte(hostOf(sender)), byte(sender.Port() >> 8), byte(sender.Port())}
}

func unalias(ip net.IP) netip.AddrPort {
	return netip.AddrPortFrom(host(ip[1]).ip(), uint16(ip[2])<<8|uint16(ip[3]))
}

func (p *proxy) forwardDatagrams(address netip.AddrPort) error {
	if p.network.zones != nil {
		return p.network.zones.relay.attach(p, address)
	}
	front, err := p.listenUDP(net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	back, err := p.listenUDP(nil) // On every IP, so on every alias.
	if err != nil {
		return err
	}
	if err := back.SetControlMessage(ipv4.FlagDst, true); err != nil {
		return err
	}
	process := net.UDPAddrFromAddrPort(p.process)
	go p.forward(front, back, func(in *ipv4.Message) (out ipv4.Message, way path) {
		sender := in.Addr.(*net.UDPAddr).AddrPort()
		out.Addr, out.OOB = process, (&ipv4.ControlMessage{Src: alias(sender)}).Marshal()
		return out, path{hostOf(sender), p.host}
	})
	go p.forward(back, front, func(in *ipv4.Message) (out ipv4.Message, way path) {
		var control ipv4.ControlMessage
		if control.Parse(in.OOB[:in.NN]) != nil || !in.Addr.(*net.UDPAddr).IP.Equal(process.IP) {
			return out, way
		}
		receiver := unalias(control.Dst.To4())
		out.Addr = net.UDPAddrFromAddrPort(receiver)
		return out, path{p.host, hostOf(receiver)}
	})
	return nil
}

func (p *proxy) listenUDP(address *net.UDPAddr) (*ipv4.PacketConn, error) {
	conn, err := net.ListenUDP("udp4", address)
	if err != nil {
		return nil, err
	}
	p.own(conn)
	_ = conn.SetReadBuffer(socketBufferBytes) // A smaller buffer only loses more of a burst.
	return ipv4.NewPacketConn(conn), nil
}

// forward copies datagrams from one socket to another. readdress drops one by leaving its Addr nil.
func (p *proxy) forward(from, to *ipv4.PacketConn, readdress func(*ipv4.Message) (ipv4.Message, path)) {
	inbox := make([]ipv4.Message, datagramBatch)
	for i := range inbox {
		inbox[i] = ipv4.Message{Buffers: [][]byte{make([]byte, maxDatagramBytes)}, OOB: ipv4.NewControlMessage(ipv4.FlagDst)}
	}
	overdue, stop := make(chan ipv4.Message, maxOverdue), make(chan struct{})
	defer close(stop)
	go sendOverdue(to, overdue, stop)
	// The race detector marks every buffer that a read is offered. Whole batches for single datagrams cost a quarter of a test's CPU.
	offered := 1
	for outbox := []ipv4.Message(nil); ; outbox = outbox[:0] {
		n, err := from.ReadBatch(inbox[:offered], 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		offered = min(max(2*n, 1), datagramBatch)
		for i := range max(n, 0) {
			out, way := readdress(&inbox[i])
			out.Buffers = [][]byte{inbox[i].Buffers[0][:inbox[i].N]}
			condition := p.network.condition(way)
			switch latency := condition.drawLatency(); {
			case out.Addr == nil || condition.NoDatagrams || condition.drawLoss():
			case latency > 0:
				sendLater(overdue, out, latency)
			default:
				outbox = append(outbox, out)
			}
		}
		send(to, outbox)
	}
}

func sendLater(overdue chan<- ipv4.Message, datagram ipv4.Message, delay time.Duration) {
	datagram.Buffers[0] = bytes.Clone(datagram.Buffers[0])
	time.AfterFunc(delay, func() {
		select {
		case overdue <- datagram:
		default:
		}
	})
}

func sendOverdue(conn *ipv4.PacketConn, overdue <-chan ipv4.Message, stop <-chan struct{}) {
	for batch := []ipv4.Message(nil); ; batch = batch[:0] {
		select {
		case <-stop:
			return
		case datagram := <-overdue:
			batch = append(batch, datagram)
		}
		for len(overdue) > 0 && len(batch) < datagramBatch {
			batch = append(batch, <-overdue)
		}
		send(conn, batch)
	}
}

// send skips any datagram that the kernel refuses.
func send(conn *ipv4.PacketConn, datagrams []ipv4.Message) {
	for len(datagrams) > 0 {
		n, _ := conn.WriteBatch(datagrams, 0)
		datagrams = datagrams[max(n, 1):]
	}
}
