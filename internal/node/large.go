package node

import (
	"maps"
	"sync"
	"unsafe"
	"weak"

	"github.com/ledgerline/tso/internal/core/msg"
)

// largeEncoder encodes large messages for the links, outside the core's lock. A whole fleet may be sent one view, so the links share
// its bytes. But those are as large as the catalog, and are kept only while some link is using them.
type largeEncoder struct {
	mu      sync.Mutex
	encoded map[weak.Pointer[msg.Message]]weakBytes
}

// weakBytes is a slice that does not keep its memory from the collector.
type weakBytes struct {
	first weak.Pointer[byte]
	size  int
}

func (e *largeEncoder) encode(m *msg.Message) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.encoded, func(_ weak.Pointer[msg.Message], b weakBytes) bool { return b.first.Value() == nil })
	known := e.encoded[weak.Make(m)]
	if first := known.first.Value(); first != nil {
		return unsafe.Slice(first, known.size)
	}
	if e.encoded == nil {
		e.encoded = map[weak.Pointer[msg.Message]]weakBytes{}
	}
	payload := m.Encode()
	e.encoded[weak.Make(m)] = weakBytes{weak.Make(&payload[0]), len(payload)}
	return payload
}
