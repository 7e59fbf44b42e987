package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Clients stands, in a list of addresses, for all that is not a process of the cluster:
// the client library, HTTP requests and operator commands.
const Clients = "clients"

// host is the last byte of a sender's IP. Each process listens on, and sends from, a
// loopback IP of its own. So do each zone's clients. Everyone else sends from 127.0.0.1.
type host byte

const (
	clientHost host = 1
	lastHost   host = 254
)

func (h host) ip() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(h)}) }

func hostOf(sender netip.AddrPort) host { return host(sender.Addr().As4()[3]) }

// Condition is what a path does to packets in one direction. The zero value is a healthy path.
type Condition struct {
	Loss   float64       // The share of packets that vanish; 1 is a cut. TCP repeats them later.
	Delay  time.Duration // Added to every packet.
	Jitter time.Duration // Up to this much more. It reorders datagrams.

	NoDatagrams bool // Every datagram is dropped, as by a firewall that lets only TCP pass.
	NoStreams   bool // TCP delivers nothing, while datagrams pass.
}

func (c Condition) cut() bool      { return c.Loss >= 1 }
func (c Condition) drawLoss() bool { return c.Loss > 0 && rand.Float64() < c.Loss }

func (c Condition) drawLatency() time.Duration {
	if c.Jitter == 0 {
		return c.Delay
	}
	return c.Delay + rand.N(c.Jitter)
}

// and is the effect of both conditions at once.
func (c Condition) and(d Condition) Condition {
	return Condition{
		1 - (1-c.Loss)*(1-d.Loss), c.Delay + d.Delay, c.Jitter + d.Jitter,
		c.NoDatagrams || d.NoDatagrams, c.NoStreams || d.NoStreams,
	}
}

type path struct{ from, to host }

// impairment is one fault. Faults may overlap, and each is healed by itself.
type impairment struct {
	paths     []path
	condition Condition
}

// Network injects faults between a cluster's processes and their clients, without root.
// Each process advertises the address of a proxy, which tells senders apart by their IP.
// Faults are silent: nobody gets a reset or an error. Parties are named by address, or as Clients.
type Network struct {
	conditions atomic.Pointer[map[path]Condition] // The sum of impairments. Replaced, never changed.
	zones      *zones                             // Nil without Config.Zoned.

	mu          sync.Mutex
	impairments []*impairment
	hosts       map[string]host
	proxies     []*proxy
}

func newNetwork() *Network {
	n := &Network{hosts: map[string]host{Clients: clientHost}}
	n.conditions.Store(&map[path]Condition{})
	return n
}

// attach starts a proxy at address, and returns where the process behind it must listen.
func (n *Network) attach(address string) (listen string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.hosts) == int(n.zones.lastProcess()) {
		return "", fmt.Errorf("a simulated network gives each process an IP, and has only %d; start fewer servers", len(n.hosts)-1)
	}
	front := netip.MustParseAddrPort(address)
	h := clientHost + host(len(n.hosts))
	back := netip.AddrPortFrom(h.ip(), front.Port())
	if err := probe(back.String()); err != nil {
		return "", fmt.Errorf("%w: %w", ErrNoNetwork, err)
	}
	p, err := startProxy(n, front, back)
	if err != nil {
		return "", err
	}
	n.hosts[address], n.proxies = h, append(n.proxies, p)
	return back.String(), nil
}

// ErrNoNetwork is why a cluster with Config.Network cannot start on some systems.
var ErrNoNetwork = errors.New("network faults need all of 127.0.0.0/8 on loopback, as Linux has it")

// Impair applies a condition to all that is sent by any of from to any of to, until heal is called.
func (n *Network) Impair(from, to []string, condition Condition) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fault := &impairment{condition: condition}
	for _, a := range from {
		for _, b := range to {
			if a != b {
				fault.paths = append(fault.paths, path{n.host(a), n.host(b)})
			}
		}
	}
	return n.inflict(fault)
}

// CutFromItself keeps a process from reaching the address that it advertises, as some NATs do.
func (n *Network) CutFromItself(party string) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.inflict(&impairment{[]path{{n.host(party), n.host(party)}}, Condition{Loss: 1}})
}

// inflict puts a fault in force. The caller holds n.mu.
func (n *Network) inflict(fault *impairment) (heal func()) {
	n.impairments = append(n.impairments, fault)
	n.publish()
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.impairments = slices.DeleteFunc(n.impairments, func(other *impairment) bool { return other == fault })
		n.publish()
	}
}

// CutOneWay drops every packet that the first parties send to the second. Neither side can then open a TCP
// connection to the other.
func (n *Network) CutOneWay(from, to []string) (heal func()) {
	return n.Impair(from, to, Condition{Loss: 1})
}

// Cut drops all between two sides. A party on neither side still reaches both.
func (n *Network) Cut(a, b []string) (heal func()) {
	there, back := n.CutOneWay(a, b), n.CutOneWay(b, a)
	return func() { there(); back() }
}

// Isolate cuts some parties off from all the others.
func (n *Network) Isolate(parties ...string) (heal func()) {
	return n.Cut(parties, n.Others(parties...))
}

// Others returns every party but these, Clients included, in a fixed order.
func (n *Network) Others(parties ...string) (others []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for party := range n.hosts {
		if !slices.Contains(parties, party) {
			others = append(others, party)
		}
	}
	slices.SortFunc(others, func(a, b string) int { return int(n.hosts[a]) - int(n.hosts[b]) })
	return others
}

func (n *Network) host(party string) host {
	h, known := n.hosts[party]
	if !known {
		panic(fmt.Sprintf("%q is not on the cluster's network", party))
	}
	return h
}

func (n *Network) publish() {
	conditions := map[path]Condition{}
	for _, fault := range n.impairments {
		for _, p := range fault.paths {
			conditions[p] = conditions[p].and(fault.condition)
		}
	}
	n.conditions.Store(&conditions)
	for _, p := range n.proxies {
		p.refilter()
	}
}

func (n *Network) condition(p path) Condition {
	c := (*n.conditions.Load())[path{n.zones.party(p.from), n.zones.party(p.to)}]
	if n.zones.crosses(p) {
		c.Delay += n.zones.oneWay
	}
	return c
}

func (n *Network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.proxies {
		p.close()
	}
	if n.zones != nil {
		n.zones.relay.close()
	}
}
