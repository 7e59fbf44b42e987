package catalog

import (
	"cmp"
	"slices"
)

// Spread picks standbys: across zones first, then evenly, and then so that any
// one server's groups fail over to as many different servers as possible.
type Spread struct {
	servers     []*Server // Those eligible.
	index       map[Address]int
	memberships []int
	pairs       map[Address][]int // By primary: how many of its groups each server stands by for.
	view        *View
}

// NewSpread starts from the memberships that v has, and picks only eligible servers. It never changes v.
func NewSpread(v *View, eligible func(*Server) bool) *Spread {
	s := &Spread{servers: v.ServersWhere(eligible), index: map[Address]int{}, pairs: map[Address][]int{}, view: v}
	s.memberships = make([]int, len(s.servers))
	for i, server := range s.servers {
		s.index[server.Address] = i
	}
	for _, g := range v.Groups {
		s.count(g.Members[0], g.Members...)
	}
	return s
}

// Fill returns members, of which the first is the primary, with standbys added
// up to GroupSize or until servers run out. It counts those that it adds.
func (s *Spread) Fill(members []Address) []Address {
	members = slices.Clone(members)
	for len(members) < GroupSize {
		next := s.best(members)
		if next == nil {
			break
		}
		members = append(members, next.Address)
		s.count(members[0], next.Address)
	}
	return members
}

func (s *Spread) best(members []Address) *Server {
	var zones []string
	for _, member := range members {
		if server := s.view.Servers[member]; server != nil {
			zones = append(zones, server.Zone)
		}
	}
	pairs := s.pairsOf(members[0])
	var best *Server
	var least [3]int
	for i, server := range s.servers {
		cost := [3]int{0, s.memberships[i], pairs[i]}
		for _, zone := range zones {
			if zone == server.Zone {
				cost[0]++
			}
		}
		better := best == nil || cmp.Or(cost[0]-least[0], cost[1]+cost[2]-least[1]-least[2]) < 0
		if better && !slices.Contains(members, server.Address) {
			best, least = server, cost
		}
	}
	return best
}

func (s *Spread) count(primary Address, members ...Address) {
	pairs := s.pairsOf(primary)
	for _, member := range members {
		if i, ok := s.index[member]; ok {
			s.memberships[i]++
			pairs[i]++
		}
	}
}

func (s *Spread) pairsOf(primary Address) []int {
	pairs, ok := s.pairs[primary]
	if !ok {
		pairs = make([]int, len(s.servers))
		s.pairs[primary] = pairs
	}
	return pairs
}
