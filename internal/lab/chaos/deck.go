package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxFaults = 3 // In one episode.
	// One episode in longOdds holds its first fault for longer than recoveryLimit, so that service must return while
	// the fault lasts.
	longOdds = 4
	// One episode in quietOdds has no transfers, and also one long episode in longQuietOdds, because a handover can
	// end an outage by luck.
	quietOdds, longQuietOdds = 6, 2
	maxOperators             = 2

	firstFaultDelay = 300 * time.Millisecond
)

// Kinds returns the names of all the faults.
func Kinds() (names []string) {
	for _, k := range slices.Concat(kinds, agentKinds) {
		names = append(names, k.name)
	}
	return names
}

// deck draws each episode's first fault from a shuffled list, so that every kind occurs once before any occurs
// twice.
type deck struct {
	all, left []kind
	extra     []kind // Each episode also gets one of these, in turn.
}

func newDeck(only []string) (*deck, error) {
	d := &deck{}
	for _, name := range only {
		i := slices.Index(Kinds(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; there are %v", name, Kinds())
		}
		d.all = append(d.all, slices.Concat(kinds, agentKinds)[i])
	}
	if d.all == nil {
		d.all, d.extra = kinds, agentKinds
	}
	return d, nil
}

// deal draws an episode's faults. Later ones begin while the cluster is still coping with the first.
func (d *deck) deal(s *stage) (faults []*Fault) {
	random := s.random
	if len(d.left) == 0 {
		d.left = shuffled(random, d.all)
	}
	hand := []kind{d.left[0]}
	d.left = d.left[1:]
	for range random.IntN(maxFaults) {
		hand = append(hand, pick(random, d.all))
	}
	quiet, long := random.IntN(quietOdds) == 0, random.IntN(longOdds) == 0
	if !quiet && long {
		quiet = random.IntN(longQuietOdds) == 0
	}
	if !quiet {
		s.operators = maxOperators
	}
	failover := s.Lease*3/2 + time.Second
	for i, k := range hand {
		// Each fault has its own random generator, so that draws that depend on the cluster's state cannot change the
		// other faults.
		s.random = rand.New(rand.NewPCG(random.Uint64(), 0))
		delay, length := firstFaultDelay+upTo(random, failover)*time.Duration(min(i, 1)), upTo(random, failover)
		f := k.stage(s)
		if f == nil {
			continue
		}
		f.Kind, f.Family, f.delay, f.length = k.name, k.family, delay, length
		switch {
		case i > 0:
		case k.outage || !long:
			f.length = s.Lease + length/2 // Long enough to be noticed.
		default:
			f.length = recoveryLimit + 2*time.Second + length/2
		}
		faults = append(faults, f)
	}
	if d.extra != nil {
		k := d.extra[0]
		d.extra = slices.Concat(d.extra[1:], d.extra[:1])
		f := k.stage(s)
		f.Kind, f.Family, f.delay, f.length = k.name, k.family, upTo(s.random, s.Lease), upTo(s.random, s.Lease)
		faults = append(faults, f)
	}
	return faults
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
