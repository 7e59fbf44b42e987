package placement

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// A group is brought to a zone that sends followShare of its requests, and is kept in one that sends keepShare. The gap
	// between the two keeps noise from moving it to and fro.
	followShare = 0.9
	keepShare   = 0.8
	// leastEvidence is how many requests it takes to bring a group anywhere.
	leastEvidence = 32

	// At each report, earlier requests keep so much of their weight: little while there are plenty, and otherwise
	// enough to last a minute or two.
	busyMemory  = 0.75
	quietMemory = 0.99

	// maxZones is how many of a group's zones are told apart. A further one displaces the zone with the fewest requests.
	maxZones = 4
)

// origins says where a group's recent requests came from. Older requests count for less.
type origins struct {
	total    float32 // Includes those whose zone is unknown.
	zones    [maxZones]uint16
	requests [maxZones]float32 // From each of zones.
}

// cutGroup parts a list after the rates of one group, which are at its front.
func cutGroup(rates []msg.ZoneRate, group ids.GroupID) (ofGroup, rest []msg.ZoneRate) {
	n := 0
	for n < len(rates) && rates[n].Group == group {
		n++
	}
	return rates[:n], rates[n:]
}

// add takes in one report, which has the group's whole rate, and its rates from the known zones.
func (o *origins) add(rate uint32, known []msg.ZoneRate) {
	var memory float32 = quietMemory
	switch {
	case o.total > 2*leastEvidence:
		memory = busyMemory
	case o.total < 1:
		memory = 0
	}
	o.total = memory*o.total + float32(rate)
	for i := range o.requests {
		o.requests[i] *= memory
	}
	for _, k := range known {
		at := slices.Index(o.zones[:], k.Zone)
		if at < 0 {
			at = slices.Index(o.requests[:], slices.Min(o.requests[:]))
			o.zones[at], o.requests[at] = k.Zone, 0
		}
		o.requests[at] += float32(k.Rate)
	}
}

// share returns the share of the requests that came from a zone.
func (o *origins) share(zone uint16) float64 {
	at := slices.Index(o.zones[:], zone)
	if at < 0 {
		return 0
	}
	return float64(min(o.requests[at]/max(o.total, 1), 1))
}

// home returns the zone to which the group should be brought, or zero.
func (o *origins) home() uint16 {
	enough := max(followShare*o.total, leastEvidence)
	for i, requests := range o.requests {
		if requests >= enough {
			return o.zones[i]
		}
	}
	return 0
}

// forget drops the requests from a zone, whose tenants are leaving the group.
func (o *origins) forget(zone uint16) {
	if at := slices.Index(o.zones[:], zone); at >= 0 {
		o.total, o.requests[at] = max(o.total-o.requests[at], 0), 0
	}
}
