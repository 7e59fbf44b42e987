package share

import (
	"container/list"
	"sync"
)

// Pool has a fixed number of places, such as open files, and a fixed amount of memory for them to hold. It is safe for
// concurrent use.
//
// Nobody is ever refused. If either runs out, the party that has the most of it loses its oldest place. That is so even if the
// same party is asking for more, because its places may have been leaked, or taken by another host behind the same NAT.
type Pool struct {
	limit Usage

	mu   sync.Mutex
	used Usage
	held map[Party]*holding // No holding is empty.
}

// Usage is an amount of a Pool.
type Usage struct{ Places, Bytes int }

// holding is all that one party holds.
type holding struct {
	party  Party
	places list.List // Of *Place, oldest first.
	bytes  int
}

// Place is a part of a Pool.
type Place struct {
	pool    *Pool
	holding *holding
	bytes   int
	evict   func(forMemory bool)
	element *list.Element // Nil once the place has been released or lost.
}

// NewPool returns an empty pool, which must have at least one place.
func NewPool(limit Usage) *Pool { return &Pool{limit: limit, held: map[Party]*holding{}} }

// Used returns how much of the pool is in use.
func (p *Pool) Used() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Take gives a party a place that holds no memory yet. If the party later loses the place, the call that needs the room
// calls evict, which must neither block nor use the pool.
func (p *Pool) Take(party Party, evict func(forMemory bool)) *Place {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used.Places++
	p.makeRoom()
	h := p.held[party]
	if h == nil {
		h = &holding{party: party}
		p.held[party] = h
	}
	place := &Place{pool: p, holding: h, evict: evict}
	place.element = h.places.PushBack(place)
	return place
}

// Grow changes the place's memory by an amount, which may be negative. Growing may cost the party this very place. Grow
// reports whether the place is still held, and does nothing to one that has been released or lost.
func (place *Place) Grow(bytes int) (held bool) {
	p := place.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if place.element != nil {
		place.bytes += bytes
		place.holding.bytes += bytes
		p.used.Bytes += bytes
		p.makeRoom()
	}
	return place.element != nil
}

// makeRoom evicts places until the pool is no longer overdrawn.
func (p *Pool) makeRoom() {
	for p.used.Places > p.limit.Places || p.used.Bytes > p.limit.Bytes {
		forMemory := p.used.Bytes > p.limit.Bytes
		var largest *holding
		for _, h := range p.held {
			if largest == nil || forMemory && h.bytes > largest.bytes || !forMemory && h.places.Len() > largest.places.Len() {
				largest = h
			}
		}
		oldest := largest.places.Front().Value.(*Place)
		p.remove(oldest)
		oldest.evict(forMemory)
	}
}

// Release frees the place. It does nothing if the place has already been released or lost.
func (place *Place) Release() {
	place.pool.mu.Lock()
	defer place.pool.mu.Unlock()
	if place.element != nil {
		place.pool.remove(place)
	}
}

func (p *Pool) remove(place *Place) {
	h := place.holding
	h.places.Remove(place.element)
	place.element = nil
	h.bytes -= place.bytes
	p.used = Usage{p.used.Places - 1, p.used.Bytes - place.bytes}
	if h.places.Len() == 0 {
		delete(p.held, h.party)
	}
}
