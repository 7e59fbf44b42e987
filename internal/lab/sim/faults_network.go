package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

// These faults drop, stall, delay or repeat messages.

// hideDismissal keeps catalog updates and news of dismissal from a primary. The store dismisses the primary in
// mid-lease for falling behind, while the members restart one after another.
func (r *SeededRun) hideDismissal(m *Machine) func() {
	news := func(m *msg.Message) bool {
		return Connections(m) || m != nil && m.Grant != nil && m.Grant.Dismissing
	}
	r.later(5*time.Second, r.Disturb(r.Members, []*Machine{m}, Noise{Loss: 1, Only: news}))
	r.later(5*time.Second, r.Cut(Some(r.Rand, r.Clients), []*Machine{m})) // These clients will find the successor.
	r.operate()
	r.extendForLongFault(6 * time.Second)
	for i, member := range Shuffled(r.Rand, r.Members) {
		r.later(2*time.Second+time.Duration(i)*300*Milli+r.About(100*Milli), func() { r.bounce(member) })
	}
	return func() {}
}

// sever cuts two sides apart, in one direction or both, and either drops or stalls their messages.
func (r *SeededRun) sever(a, b []*Machine) func() { return r.severOnly(nil, a, b) }

func (r *SeededRun) severOnly(only func(*msg.Message) bool, a, b []*Machine) func() {
	noise := Pick(r.Rand, Noise{Loss: 1}, Noise{Loss: 1}, Noise{Stall: true})
	noise.Only = only
	switch r.Rand.IntN(4) {
	case 0:
		return r.Disturb(a, b, noise)
	case 1:
		return r.Disturb(b, a, noise)
	}
	return r.DisturbBoth(a, b, noise)
}

func (r *SeededRun) isolate(m *Machine) func() { return r.sever([]*Machine{m}, r.Others(m)) }

// strand cuts a machine off together with some clients, and perhaps a minority of the store.
func (r *SeededRun) strand(m *Machine) func() {
	side := slices.Concat([]*Machine{m}, Some(r.Rand, r.Clients), Shuffled(r.Rand, r.Members)[:r.Rand.IntN(r.Majority())])
	return r.sever(side, r.Others(side...))
}

func (r *SeededRun) partition(*Machine) func() {
	side := Some(r.Rand, r.Machines)
	return r.sever(side, r.Others(side...))
}

func (r *SeededRun) cutLinks(m *Machine) func() {
	return r.sever([]*Machine{m}, Pick(r.Rand, r.Members, Some(r.Rand, r.Members), Some(r.Rand, r.Machines)))
}

// firewall stops connections or datagrams between a machine and some of the store, and lets the other kind pass.
func (r *SeededRun) firewall(m *Machine) func() {
	return r.severOnly(Pick(r.Rand, Connections, Connections, Datagrams), []*Machine{m}, Some(r.Rand, r.Members))
}

// cutFromClients lets a primary keep its lease while its clients, and perhaps its standbys, cannot reach it.
func (r *SeededRun) cutFromClients(m *Machine) func() {
	return r.sever([]*Machine{m}, Pick(r.Rand, r.Clients, slices.Concat(r.Clients, r.Servers)))
}

// blockClientsTransport drops either the datagrams or the streams between some clients and one machine, or all machines.
func (r *SeededRun) blockClientsTransport(m *Machine) func() {
	return r.severOnly(Pick(r.Rand, ClientDatagrams, ClientDatagrams, streams), Some(r.Rand, r.Clients), Pick(r.Rand, []*Machine{m}, slices.Concat(r.Members, r.Servers)))
}

func streams(m *msg.Message) bool { return m == Stream }

func ClientDatagrams(m *msg.Message) bool { return m == nil }

func Datagrams(m *msg.Message) bool { return m != nil && m.Urgent() }

func Connections(m *msg.Message) bool { return m != nil && !m.Urgent() }

// Selections are the kinds of message that blockMessageKind can block. A real network can tell only datagrams from
// connections, so no service is owed while another kind is blocked, but answers must still be right.
var Selections = []func(*msg.Message) bool{
	Datagrams, Connections,
	func(m *msg.Message) bool { return m != nil && m.Forward != nil },
	func(m *msg.Message) bool { return m != nil && m.Raft != nil },
	func(m *msg.Message) bool { return m != nil && m.Deltas != nil },
	func(m *msg.Message) bool { return m != nil && m.Grant != nil },
	func(m *msg.Message) bool { return m != nil && m.Proposal != nil },
	func(m *msg.Message) bool { return m != nil && (m.Join != nil || m.JoinReply != nil) },
}

// blockMessageKind blocks one kind of message to and from a machine, as when a connection is stuck while datagrams
// pass.
func (r *SeededRun) blockMessageKind(m *Machine) func() {
	noise := Noise{Loss: 1, Stall: r.Chance(0.5), Only: Pick(r.Rand, Selections...)}
	return r.DisturbBoth([]*Machine{m}, r.Others(m), noise)
}

func (r *SeededRun) noise(m *Machine) func() {
	noise := Noise{
		Loss: Pick(r.Rand, 0, 0.02, 0.3), Repeat: Pick(r.Rand, 0, 0.1),
		Late: Pick(r.Rand, 0, 0.1, 1), Delay: r.Between(time.Millisecond, 3*r.Setup.leaseCap()),
	}
	if r.Chance(0.5) {
		return r.Disturb(r.Machines, r.Machines, noise)
	}
	return r.DisturbBoth([]*Machine{m}, r.Others(m), noise)
}

// degradeLinks makes a machine's links lose any share of their messages, and delay any share by up to a second.
func (r *SeededRun) degradeLinks(m *Machine) func() {
	noise := Noise{Loss: r.Rand.Float64(), Late: r.Rand.Float64(), Delay: r.Between(time.Millisecond, time.Second)}
	return r.DisturbBoth([]*Machine{m}, r.Others(m), noise)
}

// replayLate delivers duplicates of a machine's messages up to 20 s late.
func (r *SeededRun) replayLate(m *Machine) func() {
	return r.DisturbBoth([]*Machine{m}, r.Others(m), Noise{Repeat: 0.5, Delay: 20 * time.Second})
}
