package msg

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Outbox holds what a core wants sent. The core's shell empties it after every event.
type Outbox struct {
	Messages []Addressed
	Answers  []Answer
}

// Addressed is a message and its destination.
type Addressed struct {
	To      ids.Address
	Message *Message
}

// Asker is a shell's note of where a request came from. A core only hands it back.
type Asker any

// Answer is a reply and its destination. Every request gets exactly one, within a second or so.
type Answer struct {
	Asker Asker
	Reply wire.Reply
}

// Relayer is the Asker of a request that came from another process as a Relay.
type Relayer ids.Address

// Send queues a message.
func (o *Outbox) Send(to ids.Address, m *Message) {
	o.Messages = append(o.Messages, Addressed{to, m})
}

// Answer queues a reply, to go back by the path on which the request came.
func (o *Outbox) Answer(asker Asker, reply wire.Reply) {
	if relayer, ok := asker.(Relayer); ok {
		o.Send(ids.Address(relayer), &Message{Cluster: reply.Cluster, Relayed: new(reply)})
		return
	}
	o.Answers = append(o.Answers, Answer{asker, reply})
}

// Reset empties the outbox, and keeps its memory.
func (o *Outbox) Reset() {
	clear(o.Messages)
	clear(o.Answers)
	o.Messages, o.Answers = o.Messages[:0], o.Answers[:0]
}

// RouteTo returns the route to one of v's groups.
func RouteTo(v *catalog.View, g *catalog.Group) wire.Route {
	return wire.Route{Group: g.ID, Seen: v.Changed, Members: g.Members}
}
