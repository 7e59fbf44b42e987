package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	requestsPerTransaction = 2 // A start and a commit.
	maxRate                = 1e8
)

// Workload describes the traffic. Equal workloads offer the same transactions
// at the same moments, whatever the oracle does with them.
type Workload struct {
	Seed       uint64
	Rate       float64 // Requests a second, from all clients together.
	Clients    int
	Tenants    []uint64
	Skew       float64       // Zipf's exponent: tenant shares fall as 1/rank^Skew.
	WorkingSet int           // Tenants drawn for each client; a popular one is drawn repeatedly.
	Hold       time.Duration // From a transaction's start being due to its commit being due.
	Patience   time.Duration // From a request being due to its caller giving up.
	BatchAbove int           // Calls in flight, above which new transactions share calls; 0 means never. See backlog.go.
	Share      Share         // The part of the workload that one generator offers.
	Zones      []Zone        // The clients are in these by turns.
	HomeZones  bool          // All of a tenant's clients are in one of the Zones.
	RawThreads int           // How many threads play raw clients; 0 means as many as the rate needs.
}

// NewWorkload returns the usual traffic for tenants 1..tenants, with a fresh seed.
func NewWorkload(clients, tenants int, rate float64) Workload {
	w := Workload{
		Seed:       uint64(rand.Uint32()), // Short to retype, and exact in JSON.
		Rate:       rate,
		Clients:    clients,
		Skew:       1,
		WorkingSet: 100,
		Hold:       5 * time.Millisecond,
		Patience:   15 * time.Second, // Long enough to see the 10 s promise broken.
	}
	for i := range tenants {
		w.Tenants = append(w.Tenants, uint64(i+1))
	}
	return w
}

func (w Workload) validate() error {
	return errors.Join(
		require(w.Rate >= 1 && w.Rate <= maxRate, "rate", w.Rate, fmt.Sprintf("from 1 to %.0f", maxRate)),
		require(w.Clients > 0, "clients", w.Clients, "at least 1"),
		require(len(w.Tenants) > 0, "tenants", len(w.Tenants), "at least 1"),
		require(w.Skew >= 0, "skew", w.Skew, "0 or more"),
		require(w.WorkingSet > 0, "working-set", w.WorkingSet, "at least 1"),
		require(w.Hold >= 0, "hold", w.Hold, "0 or more"),
		require(w.Patience > 0, "patience", w.Patience, "more than 0"),
		require(w.RawThreads >= 0, "raw-threads", w.RawThreads, "0 or more"),
		require(w.Clients >= w.Share.Of, "clients", w.Clients, "at least one for each share"),
	)
}

func require(ok bool, setting string, value any, want string) error {
	if ok {
		return nil
	}
	return fmt.Errorf("%s is %v, and must be %s", setting, value, want)
}

// arrival is the beginning of a transaction.
type arrival struct {
	at     time.Duration // Since the load began.
	client int
	slot   int // In the client's working set.
	tenant uint64
}

// schedule is a Workload's endless sequence of arrivals.
type schedule struct {
	workingSets [][]uint64 // By client.
	largestSet  int
	random      *rand.Rand
	meanGap     float64 // Nanoseconds.
	clock       float64 // Nanoseconds; a Duration would round every gap down.
}

// rank returns the tenants from the most popular down, and the generator that goes on to draw the schedule.
func (w Workload) rank() ([]uint64, *rand.Rand) {
	random := rand.New(rand.NewPCG(w.Seed, 0))
	ranked := slices.Clone(w.Tenants)
	shuffle(random, ranked)
	return ranked, random
}

func newSchedule(w Workload) *schedule {
	ranked, random := w.rank()
	draws := drawByPopularity(ranked, w.Skew, w.Clients*w.WorkingSet, random.Float64())
	var sets [][]uint64
	if w.HomeZones {
		sets = w.dealAtHome(random, draws)
	} else {
		shuffle(random, draws)
		sets = slices.Collect(slices.Chunk(draws, w.WorkingSet))
	}
	from, to := w.Share.clients(w.Clients)
	if w.Share.Index > 0 { // All shares agree on the working sets, but each has arrivals of its own.
		random = rand.New(rand.NewPCG(w.Seed, uint64(w.Share.Index)))
	}
	return &schedule{
		workingSets: sets[from:to],
		largestSet:  len(slices.MaxFunc(sets, func(a, b []uint64) int { return len(a) - len(b) })),
		random:      random,
		meanGap:     float64(time.Second) * requestsPerTransaction / w.Rate * (float64(w.Clients) / float64(to-from)),
	}
}

// split divides the schedule into schedules that each stay within the given rate, and that together offer the same
// load.
func (s *schedule) split(rate float64) []*schedule {
	count := math.Ceil(float64(time.Second) * requestsPerTransaction / s.meanGap / rate)
	parts := []*schedule{{workingSets: s.workingSets, largestSet: s.largestSet, random: s.random, meanGap: s.meanGap * count}}
	for range int(count) - 1 {
		part := *parts[0]
		part.random = rand.New(rand.NewPCG(s.random.Uint64(), 0))
		parts = append(parts, &part)
	}
	return parts
}

// everyNth returns the schedule of every n'th client from the i'th on, or nil if those have no tenants.
func (s *schedule) everyNth(i, n int) *schedule {
	part := *s
	part.workingSets, part.random = everyNth(s.workingSets, i, n), rand.New(rand.NewPCG(s.random.Uint64(), 0))
	if part.draws() == 0 {
		return nil
	}
	part.meanGap *= float64(s.draws()) / float64(part.draws())
	return &part
}

func (s *schedule) draws() (n int) {
	for _, tenants := range s.workingSets {
		n += len(tenants)
	}
	return n
}

func everyNth[T any](all []T, i, n int) (some []T) {
	for ; i < len(all); i += n {
		some = append(some, all[i])
	}
	return some
}

// next draws the next arrival. Assigning the arrivals of one Poisson process to clients at random gives each
// client an independent Poisson process, without a timer for each.
func (s *schedule) next() arrival {
	s.clock += s.random.ExpFloat64() * s.meanGap
	for { // Every slot is equally likely, so that tenants keep their shares even if the sets differ in size.
		client, slot := s.random.IntN(len(s.workingSets)), s.random.IntN(s.largestSet)
		if tenants := s.workingSets[client]; slot < len(tenants) {
			return arrival{time.Duration(s.clock), client, slot, tenants[slot]}
		}
	}
}

// drawByPopularity takes n evenly spaced samples of the Zipf distribution, so
// each tenant is drawn as often as its share says, to within one.
func drawByPopularity(ranked []uint64, skew float64, n int, offset float64) []uint64 {
	cumulative := make([]float64, len(ranked))
	total := 0.0
	for rank := range ranked {
		total += math.Pow(float64(rank+1), -skew)
		cumulative[rank] = total
	}
	draws := make([]uint64, n)
	for i := range draws {
		rank, _ := slices.BinarySearch(cumulative, (float64(i)+offset)/float64(n)*total)
		draws[i] = ranked[rank]
	}
	return draws
}

func shuffle(random *rand.Rand, tenants []uint64) {
	random.Shuffle(len(tenants), func(i, j int) { tenants[i], tenants[j] = tenants[j], tenants[i] })
}
