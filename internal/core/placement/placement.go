// Package placement is the balancer: from the catalog and the servers' load reports, it plans handovers, splits,
// merges and changes of standbys. The store's leader runs a round of planning once a second. Start with Planner.Plan.
//
// No guarantee depends on this package. The planner asks only for operations that an operator could ask for, and the
// catalog checks each one again, so a stale or poor plan costs an unnecessary transfer at worst.
package placement

import (
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// DefaultGroupSize and DefaultMergeAfter are the defaults of `tso store`.
	DefaultGroupSize  = 20
	DefaultMergeAfter = 10 * time.Minute

	// cooldown is how long a group is left alone after an operator changed it or the planner moved it.
	cooldown = 20 * stamp.Second
	// minReadyTime is how long a server must have been free of trouble before it is given work.
	minReadyTime = 500 * time.Millisecond

	// The most operations of each kind that one round starts. An eager round, for which an operator is waiting, may
	// start eagerRounds times as many.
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

// Mode says how much a round may do. No mode changes a pinned group.
type Mode uint8

const (
	// Routine rounds wait out every grace period, and tolerate a small imbalance.
	Routine Mode = iota
	// Repair rounds only replace groups' missing or badly placed members.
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
	// ReadyFor says for how long, without a break, the leader has heard that a server is ready. Zero means that the
	// server is not ready.
	ReadyFor func(*catalog.Server) time.Duration
}

// Plan is one round's operations. No two operations have the same source group.
type Plan struct {
	Operations []catalog.Operation
	Uneven     bool // The round could not finish evening primaries, so the next must go on.
}

// Planner remembers what the catalog does not: loads, and the planner's own recent moves. A new leader starts with a
// new Planner, which has measured enough to continue after a few seconds.
type Planner struct {
	config Config
	groups []*group // Sorted by ID, so that no round has to sort them.
	byID   map[ids.GroupID]*group
	newest ids.GroupID
	uneven bool

	capacities map[ids.Address]capacity
}

// New returns a planner that has measured nothing.
func New(config Config) *Planner {
	return &Planner{config: config, byID: map[ids.GroupID]*group{}, capacities: map[ids.Address]capacity{}}
}

// Plan plans one round. The plan does not affect later rounds unless it is passed to NoteStarted.
func (p *Planner) Plan(in Input) Plan {
	r := p.survey(in)
	r.plan.Uneven = p.uneven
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
	p.uneven = plan.Uneven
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
