package health

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

// norm is what each server is compared with.
type norm struct {
	msg.Symptoms               // The medians.
	roundTrip    time.Duration // Likewise.
	stalledAwake time.Duration // The median among those that do not rest.
	crowded      bool          // At least half have a queue.
	zones        map[string]*quickest
}

// quickest has the two servers of a zone whose round trips are the shortest.
type quickest struct{ first, second *Server }

// typical returns the servers that are a measure of the others, or all if none is.
func typical(servers []*Server) []*Server {
	if found := slices.DeleteFunc(slices.Clone(servers), func(s *Server) bool { return s.Atypical }); len(found) > 0 {
		return found
	}
	return servers
}

func normOf(servers []*Server) norm {
	n := norm{zones: map[string]*quickest{}}
	n.Stalled = median(servers, func(s *Server) time.Duration { return s.Stalled })
	n.Queue = median(servers, func(s *Server) time.Duration { return s.Queue })
	n.Rate = median(servers, func(s *Server) uint64 { return s.Rate })
	n.roundTrip = median(servers, func(s *Server) time.Duration { return s.RoundTrip })
	queues, awake := 0, make([]time.Duration, 0, len(servers))
	for _, s := range servers {
		if !s.Rests {
			awake = append(awake, s.Stalled)
		}
		if s.Queue > harmlessQueue {
			queues++
		}
		z := n.zones[s.Zone]
		if z == nil {
			z = new(quickest)
			n.zones[s.Zone] = z
		}
		switch {
		case z.first == nil || s.RoundTrip < z.first.RoundTrip:
			*z = quickest{s, z.first}
		case z.second == nil || s.RoundTrip < z.second.RoundTrip:
			z.second = s
		}
	}
	n.crowded, n.stalledAwake = 2*queues >= len(servers), middle(awake)
	return n
}

// StallLimit returns how much time one of some machines may have lost to stalls, given what each has.
func StallLimit(stalled []time.Duration) time.Duration {
	return stallLimitBeside(middle(stalled))
}

func stallLimitBeside(median time.Duration) time.Duration { return harmlessStalls + stallRatio*median }

func (n norm) stallLimit() time.Duration { return stallLimitBeside(n.Stalled) }

// queueLimit allows for a delay that all the other servers of a zone have. That is a longer path, which less load would not shorten.
func (n norm) queueLimit(s *Server) time.Duration {
	zone := cmp.Or(n.zones[s.Zone], new(quickest))
	limit, neighbour := harmlessQueue+queueRatio*n.Queue, zone.first
	if neighbour == s {
		neighbour = zone.second
	}
	if neighbour == nil {
		return limit
	}
	return limit + max(neighbour.RoundTrip-n.roundTrip, 0)
}

// median returns the value that half of the servers keep to.
func median[T cmp.Ordered](servers []*Server, of func(*Server) T) T {
	values := make([]T, len(servers))
	for i, s := range servers {
		values[i] = of(s)
	}
	return middle(values)
}

// middle reorders some values, and returns the lower median, or zero if there are none. It is a quickselect, since a member
// takes four medians of the whole fleet at each tick.
func middle[T cmp.Ordered](values []T) (none T) {
	if len(values) == 0 {
		return none
	}
	wanted := (len(values) - 1) / 2
	for rounds := 2 * bits.Len(uint(len(values))); rounds > 0; rounds-- { // Only an order that defeats every pivot takes more.
		pivot := values[wanted]
		below := moveToFront(values, func(v T) bool { return v < pivot })
		if wanted < below {
			values = values[:below]
			continue
		}
		upTo := below + moveToFront(values[below:], func(v T) bool { return v == pivot })
		if wanted < upTo {
			return pivot
		}
		values, wanted = values[upTo:], wanted-upTo
	}
	slices.Sort(values)
	return values[wanted]
}

// moveToFront moves the values that match before the others, and returns their number.
func moveToFront[T any](values []T, match func(T) bool) (count int) {
	for i, v := range values {
		if match(v) {
			values[i], values[count] = values[count], v
			count++
		}
	}
	return count
}
