package wire

import "github.com/ledgerline/tso/internal/catalog"

// Outbox is what a core wants sent. Its shell empties it after every event.
type Outbox struct {
	Messages []Addressed
	Answers  []Answer
}

// Addressed is a message and its destination.
type Addressed struct {
	To      catalog.Address
	Message *Message
}

// Asker is a shell's note of where a request came from. A core only hands it back.
type Asker any

// Answer is a reply and its destination. Every request gets exactly one, within a second or so.
type Answer struct {
	Asker Asker
	Reply Reply
}

// Relayer is the Asker of a request that came from another process as a Relay.
type Relayer catalog.Address

// Send queues a message.
func (o *Outbox) Send(to catalog.Address, m *Message) {
	o.Messages = append(o.Messages, Addressed{to, m})
}

// Answer queues a reply, to go back the way that its request came.
func (o *Outbox) Answer(asker Asker, reply Reply) {
	if relayer, ok := asker.(Relayer); ok {
		o.Send(catalog.Address(relayer), &Message{Cluster: reply.Cluster, Relayed: new(reply)})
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
