package msg

import (
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// A delta goes to every server, alone or together with others. It is encoded once, and after that only copied.

// FrozenDelta returns a message of one delta, already encoded.
func FrozenDelta(d *view.Delta) *Message {
	m := &Message{Cluster: d.Cluster, Deltas: []view.Delta{*d}, encodedDeltas: []codec.Part{codec.EncodePart(d)}}
	m.assemble()
	return m
}

// JoinDeltas returns one message with the deltas of several that FrozenDelta made.
func JoinDeltas(parts []*Message) *Message {
	m := &Message{Cluster: parts[0].Cluster, Deltas: make([]view.Delta, 0, len(parts)), encodedDeltas: make([]codec.Part, 0, len(parts))}
	for _, part := range parts {
		m.Deltas, m.encodedDeltas = append(m.Deltas, part.Deltas...), append(m.encodedDeltas, part.encodedDeltas...)
	}
	m.assemble()
	return m
}

// assemble makes m's bytes from those of its deltas. The keys are those of the same fields in Message.
func (m *Message) assemble() {
	m.encoded = codec.EncodeWithParts(struct {
		Cluster ids.ClusterID `cbor:"1,keyasint"`
		Deltas  []codec.Part  `cbor:"10,keyasint"`
	}{m.Cluster, []codec.Part{}}, m.encodedDeltas)
}
