package main

import (
	"fmt"
	"slices"
	"strings"
)

// A shape is how a cluster is set up.
type shape struct {
	Members    int  // Three or five are what is left of four or six after a removal.
	TLS, Lease bool // Lease means `--lease 3s`.
}

// seats is the size of the store that some members sit in. It is even, and a vacant seat counts as a dead member.
func seats(members int) int { return members + members%2 }

// usualShapes returns those that an episode runs in by default. Where it runs in only some, the turn says which.
func usualShapes(e episode, turn uint64) []shape {
	// pair is a small store and a large one, at least one of them under TLS.
	pair := func(small int, turn uint64, lease bool) []shape {
		return []shape{{small, e.needsTLS || turn%2 == 0, lease}, {small + 2, e.needsTLS || turn%2 == 1, lease}}
	}
	chosen := pair(4, turn, false)
	if !e.routine && !e.needsTLS {
		chosen = slices.Concat(chosen, pair(4, turn+1, false))
	}
	if !e.routine || turn%2 == 0 {
		chosen = append(chosen, pair(4, turn, true)[turn/2%2])
	}
	if e.vacantSeat {
		chosen = slices.Concat(chosen, pair(3, turn, false))
	}
	return chosen
}

func (s shape) String() string {
	return fmt.Sprint(s.Members) + map[bool]string{true: "+tls"}[s.TLS] + map[bool]string{true: "+lease"}[s.Lease]
}

func parseShape(text string) shape {
	s := shape{3, strings.Contains(text, "+tls"), strings.Contains(text, "+lease")}
	fmt.Sscanf(text, "%d", &s.Members)
	if s.String() != text || s.Members < 3 || s.Members > mostMembers {
		usage("a shape is 3, 4, 5 or 6, then perhaps +tls, then perhaps +lease")
	}
	return s
}
