package catalog

import (
	"math"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Spread picks standbys: across zones first, then evenly, and then so that any
// one server's groups fail over to as many different servers as possible.
type Spread struct {
	servers     []*Server // The servers that may be picked.
	zones       [][]int   // Indexes into servers, one list for each zone.
	index       map[ids.Address]int
	memberships []int
	pairs       map[ids.Address][]int // For each primary, in how many of its groups each server is a standby.
	view        *View
}

// NewSpread returns a Spread that starts from the memberships in v, and picks only eligible servers. A Spread never
// changes v.
func NewSpread(v *View, eligible func(*Server) bool) *Spread {
	s := &Spread{servers: v.ServersWhere(eligible), index: map[ids.Address]int{}, pairs: map[ids.Address][]int{}, view: v}
	s.memberships = make([]int, len(s.servers))
	for i, server := range s.servers {
		s.index[server.Address] = i
		z := slices.IndexFunc(s.zones, func(zone []int) bool { return s.servers[zone[0]].Zone == server.Zone })
		if z < 0 {
			z, s.zones = len(s.zones), append(s.zones, nil)
		}
		s.zones[z] = append(s.zones[z], i)
	}
	for _, g := range v.Groups {
		s.count(g.Members[0], g.Members...)
	}
	return s
}

// Fill returns members, of which the first is the primary, with standbys added up to GroupSize or until servers run
// out. Later calls take the added standbys into account.
func (s *Spread) Fill(members []ids.Address) []ids.Address {
	members = slices.Clone(members)
	for len(members) < ids.GroupSize {
		next := s.best(members)
		if next == nil {
			break
		}
		members = append(members, next.Address)
		s.count(members[0], next.Address)
	}
	return members
}

// best returns the next standby for a group: the least loaded server in the zones that hold the fewest of the group's
// members.
func (s *Spread) best(members []ids.Address) *Server {
	taken := make([]string, 0, ids.GroupSize)
	for _, member := range members {
		if server := s.view.Servers[member]; server != nil {
			taken = append(taken, server.Zone)
		}
	}
	pairs := s.pairsOf(members[0])
	for sharing := range len(members) + 1 {
		best, least := -1, math.MaxInt
		for _, zone := range s.zones {
			if occurrences(taken, s.servers[zone[0]].Zone) != sharing {
				continue
			}
			for _, i := range zone {
				cost := s.memberships[i] + pairs[i]
				if (cost < least || cost == least && i < best) && !slices.Contains(members, s.servers[i].Address) {
					best, least = i, cost
				}
			}
		}
		if best >= 0 {
			return s.servers[best]
		}
	}
	return nil
}

func occurrences(zones []string, zone string) (count int) {
	for _, z := range zones {
		if z == zone {
			count++
		}
	}
	return count
}

func (s *Spread) count(primary ids.Address, members ...ids.Address) {
	pairs := s.pairsOf(primary)
	for _, member := range members {
		if i, ok := s.index[member]; ok {
			s.memberships[i]++
			pairs[i]++
		}
	}
}

func (s *Spread) pairsOf(primary ids.Address) []int {
	pairs, ok := s.pairs[primary]
	if !ok {
		pairs = make([]int, len(s.servers))
		s.pairs[primary] = pairs
	}
	return pairs
}
