package transport

import (
	"fmt"
	"slices"
	"sync"
)

// A hedge travels as fragments, one to a datagram. All of a message's have one serial, and each one's payload is
//
//	index (1) | count (1) | data
//
// Nothing is acknowledged or repeated. If one fragment is lost, so is the message.
const (
	fragmentHeadBytes = 2
	fragmentBytes     = MaxPostBytes - fragmentHeadBytes
	maxFragments      = 64
	// maxFragmentedBytes has room for a failover of some hundreds of groups, and for the raises of thousands.
	maxFragmentedBytes = maxFragments * fragmentBytes
	// maxIncomplete limits the peers whose fragments are kept. Each one's arrive together, so few are needed.
	maxIncomplete = 64
	// maxInterleaved limits the incomplete messages of one peer. A path with jitter mixes the fragments of several.
	maxInterleaved = 8
)

// postFragments sends a message of at most maxFragmentedBytes in datagrams, if the peer's address and key are known.
func (e *Endpoint) postFragments(to string, payload []byte) {
	batch, serial := e.NewBatch(), nextSerial()
	defer batch.Finish()
	all := slices.Collect(slices.Chunk(payload, fragmentBytes))
	for i, data := range all {
		batch.tryPost(0, to, append(append(batch.Scratch(), byte(i), byte(len(all))), data...), false, serial, flagFragment)
	}
}

// fragments puts messages together again. The zero value is ready.
type fragments struct {
	mu     sync.Mutex
	byPeer map[string][]*incomplete // Oldest first.
}

type incomplete struct {
	serial uint64
	data   [][]byte // Nil for each fragment that is missing.
}

// appendWhole takes in a fragment, and appends its message to a list if that is now complete.
func (f *fragments) appendWhole(list []Arrival, a Arrival) ([]Arrival, error) {
	if len(a.Payload) <= fragmentHeadBytes || a.Payload[0] >= a.Payload[1] || a.Payload[1] > maxFragments {
		return list, fmt.Errorf("%w: a fragment has no place in a message", errMalformed)
	}
	index, count := a.Payload[0], int(a.Payload[1])
	f.mu.Lock()
	defer f.mu.Unlock()
	kept := f.byPeer[a.From]
	if kept == nil && (f.byPeer == nil || len(f.byPeer) >= maxIncomplete) { // Most of these have lost a fragment.
		f.byPeer = map[string][]*incomplete{}
	}
	at := slices.IndexFunc(kept, func(m *incomplete) bool { return m.serial == a.Serial && len(m.data) == count })
	if at < 0 {
		at, kept = len(kept), append(kept, &incomplete{a.Serial, make([][]byte, count)})
	}
	m := kept[at]
	m.data[index] = slices.Clone(a.Payload[fragmentHeadBytes:])
	if slices.ContainsFunc(m.data, func(data []byte) bool { return data == nil }) {
		f.byPeer[a.From] = slices.Delete(kept, 0, max(len(kept)-maxInterleaved, 0))
		return list, nil
	}
	f.byPeer[a.From] = slices.Delete(kept, at, at+1)
	if len(kept) == 1 {
		delete(f.byPeer, a.From)
	}
	a.Payload = slices.Concat(m.data...)
	return append(list, a), nil
}
