// Package flow decides which source port a sender uses for one destination. Clients, servers and members all use it.
//
// Switches choose among equal paths by a hash of a packet's addresses and ports (ECMP). So a flow that keeps its ports
// keeps a bad path too, while its neighbours are well. A flow that goes on losing datagrams therefore moves to another
// source port. See journal/decisions/source-ports.md.
package flow

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// Port is one of a sender's source ports. Zero is its usual one, and the others are spares.
type Port uint8

// Spares is how many spare ports a sender may open. If one path in four is bad, one flow in a thousand finds no good one.
const Spares = 4

const (
	// A flow moves once it has lost leastLosses datagrams, and one in lossyPart or more, over a time longer than lasting.
	// A stall or a failover is over sooner.
	leastLosses, lossyPart = 3, 20
	lasting                = time.Second
	// memory is for how long a loss counts, if no other follows.
	memory = time.Minute
)

// Flow is what a sender knows of its datagrams to one destination. The zero Flow uses the usual port.
type Flow struct {
	moves uint8
	moved clock.Instant

	// The present run of losses, and how many datagrams have arrived during it.
	first, latest clock.Instant
	lost, arrived int
}

// Port returns the port to send from. Every second move leads back to the usual port, which may be the only one that a
// firewall lets through.
func (f *Flow) Port() Port {
	if f.moves%2 == 0 {
		return 0
	}
	return Port(1 + f.moves/2%Spares)
}

// Note takes in whether a datagram was lost, or its answer was. One that was sent from an earlier port does not count.
func (f *Flow) Note(now, sent clock.Instant, lost bool) {
	switch {
	case sent < f.moved:
	case lost:
		f.noteLoss(now, sent)
	case f.lost > 0:
		f.arrived++
		if f.lost+f.arrived > lossyPart*f.lost {
			f.lost = 0
		}
	}
}

func (f *Flow) noteLoss(now, sent clock.Instant) {
	if f.lost == 0 || !f.latest.Within(memory, sent) {
		f.first, f.lost, f.arrived = sent, 0, 0
	}
	f.latest, f.lost = sent, f.lost+1
	if f.lost >= leastLosses && !f.first.Within(lasting, sent) {
		*f = Flow{moves: f.moves + 1, moved: now}
	}
}
