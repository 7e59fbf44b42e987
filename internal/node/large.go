package node

import (
	"maps"
	"sync"
	"weak"

	"github.com/ledgerline/tso/internal/core/msg"
)

// largeEncoder encodes large messages for the links, outside the core's lock. A whole fleet may be sent one view, so the links share
// its bytes. But those are as large as the catalog, and are kept only while some link is using them.
type largeEncoder struct {
	mu      sync.Mutex
	encoded map[weak.Pointer[msg.Message]]weak.Pointer[[]byte]
}

func (e *largeEncoder) encode(m *msg.Message) *[]byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.encoded, func(_ weak.Pointer[msg.Message], payload weak.Pointer[[]byte]) bool { return payload.Value() == nil })
	if payload := e.encoded[weak.Make(m)].Value(); payload != nil {
		return payload
	}
	if e.encoded == nil {
		e.encoded = map[weak.Pointer[msg.Message]]weak.Pointer[[]byte]{}
	}
	payload := new(m.Encode())
	e.encoded[weak.Make(m)] = weak.Make(payload)
	return payload
}
