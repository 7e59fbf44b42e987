package wire

import (
	"cmp"
	"iter"
	"sort"
)

const (
	tagBytes = 2
	// maxOusted is the most servers that one datagram names.
	maxOusted = 16
)

// Ousted lists servers that have lost all their groups, as the ZoneTags of their addresses, end to end. It is a hint for
// clients, which no timestamp depends on. It is a string so that all of a server's replies can share one.
type Ousted string

// With returns a list that has a tag too. A list that With has made is in rising order.
func (o Ousted) With(tag uint16) Ousted {
	at, found := o.search(tag)
	if found {
		return o
	}
	return o[:at] + Ousted(be.AppendUint16(nil, tag)) + o[at:]
}

// Without undoes With.
func (o Ousted) Without(tag uint16) Ousted {
	at, found := o.search(tag)
	if !found {
		return o
	}
	return o[:at] + o[at+tagBytes:]
}

// search returns the offset at which a tag is, or belongs.
func (o Ousted) search(tag uint16) (at int, found bool) {
	i, found := sort.Find(len(o)/tagBytes, func(i int) int { return cmp.Compare(tag, o.tagAt(i*tagBytes)) })
	return i * tagBytes, found
}

func (o Ousted) tagAt(at int) uint16 { return uint16(o[at])<<8 | uint16(o[at+1]) }

// Tags yields the list's tags.
func (o Ousted) Tags() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for i := 0; i+tagBytes <= len(o); i += tagBytes {
			if !yield(o.tagAt(i)) {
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
