package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

// Catalog is the state at one position of the log. Only Apply changes it.
type Catalog struct {
	view.View
	Ledger

	tenants   map[ids.GroupID]owners.List                 // The inverse of Owners.
	inOrder   []*view.Group                               // The values of Groups, by ID.
	bySize    sizeHeap                                    // See room.go.
	accepted  acceptedIndex                               // See accepted.go.
	deletions deletionIndex                               // See deletions_index.go.
	led       map[ids.Address]map[ids.GroupID]*view.Group // The groups that each server leads, or led last: the inverse of Members[0].
	announced map[ids.TenantID]bool                       // The tenants whose Offsets have an announcement.
	archive   archive                                     // The offsets of deleted tenants; see archive.go.
	change    change                                      // What the entry being applied has done so far.
	lull      lull                                        // See advanceTransfers.

	highestOffset stamp.Timestamp // Of those that are in use.
	advancedIDs   ids.Span        // Holds every tenant in Offsets or the archive.
}

// Ledger is the part of the catalog that servers have no need of.
type Ledger struct {
	Applied ids.Position `cbor:"1,keyasint"`
	// The store's time in the last command. Time can go back if the store's clocks do.
	Time  stamp.Timestamp           `cbor:"2,keyasint"`
	Era   ids.Era                   `cbor:"3,keyasint"` // The era that the last Restart opened.
	Boots map[ids.Address]ids.Nonce `cbor:"5,keyasint"` // The nonce with which each store member last joined.

	Initial   Initial     `cbor:"6,keyasint"`
	Origin    uint64      `cbor:"14,keyasint,omitempty"` // See originOf.
	LastGroup ids.GroupID `cbor:"7,keyasint"`
	Transfers []*Transfer `cbor:"8,keyasint"` // Oldest first.
	Merges    []Merged    `cbor:"9,keyasint"` // The latest maxMerges, so that a repeated merge is recognised.

	// Initialized is the time of Init, and so the Touched of each group that no operator has changed since.
	Initialized stamp.Timestamp `cbor:"90,keyasint,omitempty" since:"3"`

	Creations map[ids.TenantID]Creation `cbor:"26,keyasint,omitempty"`           // See creations.go.
	Deletions []Deletion                `cbor:"80,keyasint,omitempty" since:"3"` // The latest maxDeletions, oldest first.

	List ListPart `cbor:"230,keyasint,omitzero" since:"6"` // All that has come of the latest list; see lists.go.

	Staging      Staging        `cbor:"29,keyasint,omitzero" since:"3"` // Empty once there are groups.
	RestoredFrom trail.BackupID `cbor:"25,keyasint,omitzero"`           // Zero unless the cluster began with a Restore.
	// Predecessors is never changed in place. See predecessors.go.
	Predecessors []Predecessor `cbor:"81,keyasint,omitempty" since:"3"`
	Outages      []Outage      `cbor:"82,keyasint,omitempty" since:"3"` // The latest maxOutages, oldest first.
	// RestoredUntil is the CompleteUntil of the backup that was restored. The catalog may lack the old cluster's later commands.
	RestoredUntil stamp.Timestamp `cbor:"111,keyasint,omitempty" since:"4"`
	// Founder is the first cluster of the line of restores that led to this one. It is zero if there is no such line, as in a drill.
	Founder ids.ClusterID `cbor:"110,keyasint,omitempty" since:"4"`
	// LineIsLonger says that Founder is only the first on record. A restore below version 4 may have forgotten earlier ones.
	LineIsLonger bool `cbor:"119,keyasint,omitempty" since:"4"`

	// Accepted holds operators' latest commands, oldest first. LastDropped is when the one before them was accepted.
	Accepted    []Accepted   `cbor:"16,keyasint,omitempty"`
	LastDropped ids.Position `cbor:"17,keyasint,omitzero"`
	// Uncompared is never changed in place. See noteUncompared.
	Uncompared []uint64 `cbor:"83,keyasint,omitempty" since:"3"`

	// Watermark is at or above every group value that a deleted tenant was given, unless that tenant is in Deletions.
	// Every new tenant starts above the watermark. See watermark.go.
	Watermark   stamp.Timestamp `cbor:"11,keyasint"`
	HighestPast stamp.Timestamp `cbor:"27,keyasint,omitempty" since:"3"` // Of all the Deletions so far.
	Horizon     Horizon         `cbor:"4,keyasint"`
	// Unrecorded, unless it is zero, is the watermark without the rises that have forgotten no tenant. See liftWatermark.
	Unrecorded stamp.Timestamp `cbor:"179,keyasint,omitempty" since:"6"`

	Forgotten      ids.Revision `cbor:"12,keyasint"` // When a revoked server's record was last dropped.
	BalancerPaused bool         `cbor:"13,keyasint"`

	// FormerMembers are the addresses of the latest maxFormerMembers to leave the store, oldest first. See package identity.
	FormerMembers []ids.Address `cbor:"60,keyasint,omitempty"`

	Diskless Diskless `cbor:"130,keyasint,omitzero" since:"4"`

	MilestoneKey ids.MilestoneKey `cbor:"61,keyasint,omitzero"` // Never sent to a server, nor put in a backup.

	Trail trail.Trail `cbor:"70,keyasint,omitzero" since:"3"` // See marks.go.

	History History `cbor:"50,keyasint"` // See events.go.
	// Slowdowns is like the history: no decision rests on it, and a backup leaves it out.
	Slowdowns slowdown.Log `cbor:"162,keyasint,omitempty" since:"5"`

	// Cells holds the other cells, and where the tenants that have moved are. Its Find says what to tell their callers.
	Cells cells.State `cbor:"170,keyasint,omitzero" since:"5"`
}

// New returns the catalog of a cluster that has not formed.
func New() *Catalog {
	return &Catalog{
		View:      view.New(),
		Ledger:    Ledger{Boots: map[ids.Address]ids.Nonce{}},
		tenants:   map[ids.GroupID]owners.List{},
		led:       map[ids.Address]map[ids.GroupID]*view.Group{},
		announced: map[ids.TenantID]bool{},
	}
}

// Tenants returns a group's tenants in order. The caller must not change the slice.
func (c *Catalog) Tenants(group ids.GroupID) []ids.TenantID { return c.tenants[group].Slice() }

// TenantList is Tenants for a caller that may need only their number, or needs them later. It takes no time.
func (c *Catalog) TenantList(group ids.GroupID) owners.List { return c.tenants[group] }

// GroupsWhere returns the groups that match, by ID. A nil match takes all.
func (c *Catalog) GroupsWhere(match func(*view.Group) bool) (found []*view.Group) {
	if match == nil {
		return slices.Clone(c.inOrder)
	}
	for _, g := range c.inOrder {
		if match(g) {
			found = append(found, g)
		}
	}
	return found
}

// addGroup takes in an empty group, whose ID must be above all others.
func (c *Catalog) addGroup(g *view.Group) {
	c.Groups[g.ID], c.inOrder = g, append(c.inOrder, g)
	c.bySize.set(g.ID, 0)
	c.change.rerouted = true
	c.indexPrimary(g)
}

func (c *Catalog) dropGroup(g *view.Group) {
	c.unindexPrimary(g)
	delete(c.Groups, g.ID)
	delete(c.tenants, g.ID)
	at, _ := slices.BinarySearchFunc(c.inOrder, g.ID, func(g *view.Group, id ids.GroupID) int { return cmp.Compare(g.ID, id) })
	c.inOrder = slices.Delete(c.inOrder, at, at+1)
	c.bySize.remove(g.ID)
}

func (c *Catalog) setTenants(group ids.GroupID, tenants owners.List) {
	c.tenants[group] = tenants
	c.bySize.set(group, tenants.Len())
}

// Restarting reports whether the log has entered an era that no Restart command has opened yet. Until then the catalog
// may lack committed writes, so Apply ignores every other command.
func (c *Catalog) Restarting() bool { return c.Cluster == 0 || ids.EraOf(c.Applied.Term) != c.Era }

// Result is what servers and operators must be told about one entry.
type Result struct {
	Delta    *view.Delta       // Nil if the view did not change.
	Ceilings                   // For the entry's Proposal.
	Sharers  []Ceilings        // For each of its Sharers.
	Shared   []ids.Incarnation // The servers that a SharedRaise has given that Blanket.
	Outcomes []Outcome         // One for each submission that ended in this entry.

	// Transfers wait until some servers have the Delta. A server may be listed many times.
	Sealed   []ids.Address // The primaries of the groups that it seals.
	Unsealed []ids.Address // The old and the new primaries of the tenants whose seals it ends.

	// Reannounced are the tenants whose offsets have come into use, though their records in the Delta announce higher ones.
	Reannounced []ids.TenantID `cbor:",omitempty"`

	DecidesMove bool // A tenant has left for another cell. To lose the entry would be as bad as to lose a command.
}

// Ceilings is what a raise has saved. It is sent only to the server that asked.
type Ceilings struct {
	Raised  []Raise
	Blanket stamp.Timestamp // No group that the server leads has a lower ceiling.
}

// Apply applies the log entry at a position. The zero Command advances the position and changes nothing else.
func (c *Catalog) Apply(at ids.Position, cmd *Command) Result {
	if c.VoidsDiskless(at) && c.Diskless.Member != "" {
		c.Diskless = c.Diskless.Withdrawal().To
	}
	c.Applied = at
	if c.Restarting() != (cmd.Restart != nil) || cmd.Time == 0 {
		return Result{}
	}
	c.noteOutage(min(cmd.Time, maxTime))
	c.Time = min(cmd.Time, maxTime)
	c.change = change{Delta: view.Delta{Offsets: map[ids.TenantID]view.Offset{}, Limits: map[ids.TenantID]view.Rates{}}, degraded: cmd.Degraded, busy: cmd.Busy, sick: cmd.Sick}
	c.Horizon.moveTo(c.Time, min(cmd.Elapsed, maxTime.Past(c.Horizon.Limit)))
	onlyCeilings := false // By the part that takes effect, if a command has several.
	switch {
	case cmd.Restart != nil:
		c.waive(cmd.Restart.Waiver)
		c.restart(cmd.Restart)
		//plant:cells-waiver-asks-nobody cond = false
		if cmd.Restart.Waiver.Commands {
			c.withholdAgain()
		}
	case cmd.Boot != nil && c.Membership.Follows(cmd.Boot.Member):
		c.Boots[cmd.Boot.Member] = cmd.Boot.Nonce
	case c.AcceptsDiskless(cmd.Diskless):
		c.Diskless = cmd.Diskless.To
	case cmd.Dismissing != nil:
		c.beginDismissing(cmd.Dismissing.Incarnations)
	case cmd.Dismissed != nil:
		c.finishDismissing(cmd.Dismissed)
	case cmd.Adopt != nil:
		c.adoptVacant()
	case cmd.Note != nil:
		c.record(*cmd.Note)
		onlyCeilings = true
	case cmd.Saved != nil:
		c.useSaved(cmd.Saved)
		if cmd.Saved.Withdraw {
			c.withdraw()
		}
		c.finishCreations()
	case cmd.Membership != nil:
		c.updateMembership(*cmd.Membership)
	case cmd.SharedRaise != nil:
		c.raiseShared(cmd.SharedRaise)
		onlyCeilings = true
	case cmd.Reinstate != nil:
		c.reinstate(cmd.Reinstate)
	case cmd.Proposal != nil:
		c.change.result.Ceilings = c.applyProposal(cmd.Proposal)
		c.applySharers(cmd)
		onlyCeilings = cmd.Routine()
	case cmd.List != nil:
		c.extendList(cmd.List)
		onlyCeilings = true
	case cmd.Submit != nil && cmd.Submit.List != ListID{}:
		c.submitListed(cmd.Submit)
	case cmd.Submit != nil:
		c.submit(cmd.Submit)
		for _, more := range cmd.Submit.More {
			c.submit(&Submit{Request: more.Request, Operations: []Operation{more.Operation}})
		}
	}
	c.recordSlowdowns(cmd.Slowdowns)
	c.advanceTransfers(onlyCeilings)
	c.archiveOffsets()
	return c.finishChange()
}
