package view

import "github.com/ledgerline/tso/internal/base/ids"

// MemberLists lets groups share the memory of their members' addresses, and of whole lists of them, since no list is changed in place.
// A group that has just been decoded is six objects. Among 100,000, each costs a failover a cache miss, and the collector a visit.
// The zero value is ready for use.
type MemberLists struct {
	lists     map[[ids.GroupSize]ids.Address][]ids.Address
	addresses map[ids.Address]ids.Address
}

// Share replaces a group's members and primary with equal ones that other groups have too.
func (l *MemberLists) Share(g *Group) {
	if len(g.Members) != ids.GroupSize {
		return
	}
	if l.lists == nil {
		l.lists, l.addresses = map[[ids.GroupSize]ids.Address][]ids.Address{}, map[ids.Address]ids.Address{}
	}
	key := [ids.GroupSize]ids.Address(g.Members)
	shared := l.lists[key]
	if shared == nil {
		shared = make([]ids.Address, ids.GroupSize)
		for i, address := range key {
			if l.addresses[address] == "" {
				l.addresses[address] = address
			}
			shared[i] = l.addresses[address]
		}
		l.lists[key] = shared
	}
	g.Members = shared
	if g.Primary == shared[0] {
		g.Primary = shared[0]
	}
}
