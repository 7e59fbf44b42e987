// Package placement decides where groups should be: catalog and load in, the next
// operations out. It runs in the store's leader, one round a second.
//
// No promise rests on it. It asks only for what an operator could, and the catalog
// checks each operation again, so a stale or foolish plan costs a needless transfer at worst.
package placement

import (
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// DefaultGroupSize and DefaultMergeAfter are those of `tso store`.
	DefaultGroupSize  = 20
	DefaultMergeAfter = 10 * time.Minute

	// cooldown is how long a group stays put after an operator touched it, or the planner moved it.
	cooldown = 20 * stamp.Second
	// minReadyTime is how long a server must have been heard well before it is given work.
	minReadyTime = 2 * time.Second

	// The most that one round starts. An operator who is waiting gets eagerRounds' worth.
	maxAssigns   = 256
	maxHandovers = 64
	maxSplits    = 4
	maxMerges    = 16
	eagerRounds  = 4
)

// Config says which groups are merged. The zero value merges none.
type Config struct {
	// GroupSize is the most tenants that merging puts together. A group of under half as many is small.
	GroupSize int
	// MergeAfter is how long a small group is spared after an operator touched it.
	MergeAfter time.Duration
}

// Validate names the setting that is wrong, if one is.
func (c Config) Validate() error {
	if c.GroupSize < 0 || c.MergeAfter < 0 {
		return fmt.Errorf("--group-size %d or --merge-after %v is negative", c.GroupSize, c.MergeAfter)
	}
	return nil
}

// Mode says how much a round may do. In every mode it leaves pinned groups alone.
type Mode uint8

const (
	// Routine rounds wait out every grace period, and put up with a small imbalance.
	Routine Mode = iota
	// Repair rounds only mend groups' members.
	Repair
	// Eager rounds wait for nothing but MergeAfter: a merge cannot be taken back.
	Eager
	// Thorough rounds are eager, and even out the smallest imbalance too.
	Thorough
)

// Input is the cluster as the leader sees it.
type Input struct {
	Catalog *catalog.Catalog
	Now     stamp.Timestamp
	Mode    Mode
	// ReadyFor says how long the leader has steadily heard that a server can serve. Zero if it has not.
	ReadyFor func(*catalog.Server) time.Duration
}

// Plan is one round's operations. No two name the same source.
type Plan struct {
	Operations []catalog.Operation
	uneven     bool // The round could not finish evening primaries, so the next must go on.
}

// Planner remembers what the catalog does not: loads, and its own recent moves. A new
// leader starts afresh, and has measured enough to go on after a few seconds.
type Planner struct {
	config Config
	groups []*group // By ID, which spares every round a sort.
	byID   map[ids.GroupID]*group
	newest ids.GroupID
	uneven bool

	capacities map[ids.Address]capacity
}

// New returns a planner that has measured nothing.
func New(config Config) *Planner {
	return &Planner{config: config, byID: map[ids.GroupID]*group{}, capacities: map[ids.Address]capacity{}}
}

// Plan returns the next round. Until Started, it has no effect on later ones.
func (p *Planner) Plan(in Input) Plan {
	r := p.survey(in)
	r.plan.uneven = p.uneven
	r.repair()
	if in.Mode != Repair {
		r.weigh()
		r.splitBusy()
		r.mergeSmall(p.config)
		r.evenPrimaries(p.uneven || in.Mode == Thorough)
		r.evenMemberships()
	}
	return r.plan
}

// NoteStarted notes that a plan has been submitted.
func (p *Planner) NoteStarted(plan Plan, now stamp.Timestamp) {
	p.uneven = plan.uneven
	for _, op := range plan.Operations {
		switch g := p.byID[op.Groups[0]]; op.Kind {
		case catalog.Handover:
			g.moved = now
		case catalog.Split:
			g.load = load{}
		case catalog.Merge:
			p.byID[op.Target].load = load{}
		}
	}
}
