package path

import "slices"

// MaxStakes is how many of a path's retries can get their tokens back. It outlasts a run of bad luck where three in four are lost.
const MaxStakes = 32

// Stakes are a path's datagrams that have cost a token and have had no reply. One that was lost is no waste: no server
// did any work for it. As in RFC 9002, it counts as lost once a later one has been acknowledged.
type Stakes struct {
	numbers []uint64 // Rising.
	repaid  uint64   // The tokens of those before this number have been given back.
}

// Add takes in a datagram that has cost a token.
func (s *Stakes) Add(number uint64) {
	s.numbers = append(slices.Delete(s.numbers, 0, max(len(s.numbers)+1-MaxStakes, 0)), number)
}

// Answer takes in the first reply to such a datagram, and returns whether its token was wrongly given back.
func (s *Stakes) Answer(number uint64) (owed bool) {
	i, found := slices.BinarySearch(s.numbers, number)
	if found {
		s.numbers = slices.Delete(s.numbers, i, i+1)
	}
	return !found && number < s.repaid
}

// Before returns how many are lost, if a datagram has been acknowledged.
func (s *Stakes) Before(acknowledged uint64) int {
	lost, _ := slices.BinarySearch(s.numbers, acknowledged)
	return lost
}

// Settle forgets those, and records whether their tokens were given back.
func (s *Stakes) Settle(acknowledged uint64, repaid bool) {
	s.numbers = slices.Delete(s.numbers, 0, s.Before(acknowledged))
	if repaid {
		s.repaid = acknowledged
	}
}
