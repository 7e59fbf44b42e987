package share

import (
	"container/list"
	"sync"
)

// Pool has a fixed number of places, and is safe for concurrent use.
//
// A newcomer is never refused. If the pool is full, the party with the most places loses its oldest. That is so even if the
// newcomer belongs to the same party, because the places may have been leaked, or taken by another host behind the same NAT.
type Pool struct {
	mu   sync.Mutex
	free int
	held map[Party]*list.List // Of *Place, oldest first. No list is empty.
}

// Place is one place in a Pool.
type Place struct {
	pool    *Pool
	party   Party
	evict   func()
	element *list.Element // Nil once the place has been released or lost.
}

// NewPool returns an empty pool, which must have at least one place.
func NewPool(places int) *Pool { return &Pool{free: places, held: map[Party]*list.List{}} }

// Take gives a party a place. If the party later loses the place, the Take that needs it calls evict, which must not block.
func (p *Pool) Take(party Party, evict func()) *Place {
	place := &Place{pool: p, party: party, evict: evict}
	p.mu.Lock()
	var lost *Place
	if p.free == 0 {
		lost = p.oldestOfLargestParty()
		p.remove(lost)
	}
	if p.held[party] == nil {
		p.held[party] = list.New()
	}
	place.element = p.held[party].PushBack(place)
	p.free--
	p.mu.Unlock()
	if lost != nil {
		lost.evict()
	}
	return place
}

func (p *Pool) oldestOfLargestParty() *Place {
	var largest *list.List
	for _, places := range p.held {
		if largest == nil || places.Len() > largest.Len() {
			largest = places
		}
	}
	return largest.Front().Value.(*Place)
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
	places := p.held[place.party]
	places.Remove(place.element)
	place.element = nil
	if places.Len() == 0 {
		delete(p.held, place.party)
	}
	p.free++
}
