package simulator

import (
	"reflect"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A server with a certificate may say anything at all.
func FuzzStepFromServer(f *testing.F) {
	fuzzStep(f, func(w *sim.World) *sim.Machine { return w.Primary(1) }, func(*msg.Message) {})
}

// A member is believed about the log and the view, which it could falsify without breaking any
// rule. Their decoders have targets of their own; this one covers all else that it can say.
func FuzzStepFromMember(f *testing.F) {
	fuzzStep(f, func(w *sim.World) *sim.Machine {
		return sim.Where(w.Members, func(m *sim.Machine) bool { return m != w.Leader() })[0]
	},
		withoutLog)
}

func withoutLog(m *msg.Message) {
	m.Raft, m.JoinReply, m.Deltas = nil, nil, nil
	if m.Detour != nil && m.Detour.Message != nil {
		withoutLog(m.Detour.Message)
	}
}

// fuzzStep has one process of a busy cluster send a message to all the others. None may panic.
func fuzzStep(f *testing.F, speaker func(*sim.World) *sim.Machine, censor func(*msg.Message)) {
	for _, message := range overheard(speaker) {
		f.Add(message.Encode())
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		message, err := msg.Decode(data)
		if err != nil {
			return
		}
		censor(message)
		w := smallWorld()
		from := speaker(w)
		stir(w)
		for range 2 {
			for _, to := range w.Others(from, w.Clients[0]) {
				to.Perform(func(now clock.Instant) { to.Process.(sim.Core).Step(now, from.Address, message) })
			}
			w.Run(200 * sim.Milli)
		}
	})
}

// smallWorld is the same every time, so that what was overheard in one is current in the next.
func smallWorld() *sim.World {
	w := sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: 3, Groups: 3, Tenants: 6, Clients: 1},
		Seed: 1, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli,
	})
	w.Form()
	return w
}

func stir(w *sim.World) {
	w.Submit(scene.Move(2, 1), func(catalog.Outcome) {})
	for tenant := range ids.TenantID(8) {
		w.Clients[0].Call(tenant+1, 1, time.Second)
	}
}

// overheard returns one of each kind of message that a process sends, and of the rarer proposals.
func overheard(speaker func(*sim.World) *sim.Machine) (messages []*msg.Message) {
	w := smallWorld()
	server := w.Catalog().Servers[w.Primary(1).Address]
	group := w.Catalog().GroupOf(2)
	for _, p := range []catalog.Proposal{
		{Leave: true}, {Fenced: 99}, {Register: &catalog.Register{Zone: "z"}}, {Claim: []catalog.Claim{{Group: group.ID, Epoch: group.Epoch}}},
	} {
		p.Server, p.Incarnation = server.Address, server.Incarnation
		messages = append(messages, &msg.Message{Proposal: &p}, &msg.Message{Forward: &catalog.Command{Proposal: &p}})
	}
	messages = append(messages,
		&msg.Message{Requests: []wire.Request{{Tenant: 2, Count: 1}}}, &msg.Message{Replies: []wire.Reply{{Verdict: wire.Issued}}},
		&msg.Message{Detour: &msg.Detour{From: sim.AddressesOf(w.Members)[0], To: sim.AddressesOf(w.Members)[1], Message: &msg.Message{Join: &msg.Join{}}}},
		&msg.Message{Join: &msg.Join{Nonce: 7}}, &msg.Message{Forward: &catalog.Command{Boot: &catalog.Boot{Member: sim.AddressesOf(w.Members)[0], Nonce: 7}}})
	heard := map[string]bool{}
	w.Disturb([]*sim.Machine{speaker(w)}, w.Machines, sim.Noise{Only: func(m *msg.Message) bool {
		if m == nil {
			return false
		}
		for field, value := range reflect.ValueOf(m).Elem().Fields() {
			if !value.IsZero() && !heard[field.Name] {
				heard[field.Name], messages = true, append(messages, m)
			}
		}
		return false
	}})
	stir(w)
	w.Run(2 * time.Second)
	return messages
}
