package wire

import "iter"

const (
	tagBytes = 2
	// maxOusted is the most servers that one datagram names.
	maxOusted = 16
)

// Ousted lists servers that have lost all their groups, as the ZoneTags of their addresses, end to end. It is a hint for
// clients, which no timestamp depends on. It is a string so that all of a server's replies can share one.
type Ousted string

// With returns a list that has one more tag.
func (o Ousted) With(tag uint16) Ousted { return o + Ousted(be.AppendUint16(nil, tag)) }

// Tags yields the list's tags.
func (o Ousted) Tags() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for i := 0; i+tagBytes <= len(o); i += tagBytes {
			if !yield(uint16(o[i])<<8 | uint16(o[i+1])) {
				return
			}
		}
	}
}

// appendTo adds as many tags as fit some room. If not all do, a random number says where to begin, so that a client which
// gets several datagrams hears of them all.
func (o Ousted) appendTo(b []byte, room int, random uint32) []byte {
	bytes := min(room/tagBytes, maxOusted) * tagBytes
	if bytes >= len(o) {
		return append(b, o...)
	}
	from := int(random%uint32(len(o)/tagBytes)) * tagBytes
	to := min(from+bytes, len(o))
	return append(append(b, o[from:to]...), o[:bytes-(to-from)]...)
}

// parseOusted reads what follows a datagram's replies.
func parseOusted(b []byte) Ousted { return Ousted(b[:min(len(b)/tagBytes, maxOusted)*tagBytes]) }
