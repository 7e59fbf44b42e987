package share

import (
	"container/list"
	"sync"
)

// Pool has a fixed amount of one resource, such as files or bytes, and is safe for concurrent use. Parties hold the
// resource in places, and a place may grow and shrink.
//
// Nobody is ever refused. If the pool is full, the party that holds the most loses its oldest place. That is so even if the
// same party is asking for more, because its places may have been leaked, or taken by another host behind the same NAT.
type Pool struct {
	mu   sync.Mutex
	free int
	held map[Party]*holding // No holding is empty.
}

// holding is all that one party holds.
type holding struct {
	party  Party
	places list.List // Of *Place, oldest first.
	size   int       // The sum of the places' sizes.
}

// Place is a part of a Pool.
type Place struct {
	pool    *Pool
	holding *holding
	size    int
	evict   func()
	element *list.Element // Nil once the place has been released or lost.
}

// NewPool returns an empty pool, whose size must be at least one.
func NewPool(size int) *Pool { return &Pool{free: size, held: map[Party]*holding{}} }

// Take gives a party a place of size one. If the party later loses the place, the call that needs the room calls evict,
// which must not block.
func (p *Pool) Take(party Party, evict func()) *Place {
	p.mu.Lock()
	p.free--
	lost := p.makeRoom()
	h := p.held[party]
	if h == nil {
		h = &holding{party: party}
		p.held[party] = h
	}
	place := &Place{pool: p, holding: h, size: 1, evict: evict}
	place.element = h.places.PushBack(place)
	h.size++
	p.mu.Unlock()
	evictAll(lost)
	return place
}

// Grow changes the place's size by an amount, which may be negative. Growing may cost the party this very place. Grow
// reports whether the place is still held, and does nothing to one that has been released or lost.
func (place *Place) Grow(amount int) (held bool) {
	p := place.pool
	p.mu.Lock()
	if place.element != nil {
		place.size += amount
		place.holding.size += amount
		p.free -= amount
	}
	lost := p.makeRoom()
	held = place.element != nil
	p.mu.Unlock()
	evictAll(lost)
	return held
}

// makeRoom removes places until the pool is no longer overdrawn, and returns them.
func (p *Pool) makeRoom() (lost []*Place) {
	for p.free < 0 {
		place := p.oldestOfLargestParty()
		p.remove(place)
		lost = append(lost, place)
	}
	return lost
}

func evictAll(lost []*Place) {
	for _, place := range lost {
		place.evict()
	}
}

func (p *Pool) oldestOfLargestParty() *Place {
	var largest *holding
	for _, h := range p.held {
		if largest == nil || h.size > largest.size {
			largest = h
		}
	}
	return largest.places.Front().Value.(*Place)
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
	h.size -= place.size
	p.free += place.size
	if h.places.Len() == 0 {
		delete(p.held, h.party)
	}
}
