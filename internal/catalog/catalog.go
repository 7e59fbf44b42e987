// Package catalog is the metadata store's replicated state machine: servers,
// groups, tenants, ceilings and the transfers between them.
//
// Its part in the proof is the rule "fence, then carry". A tenant gets a new
// issuer in only two places, promote and carry, and both lift the new issuer's
// floor to the old ceiling as it stands at that entry.
package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/stamp"
)

const (
	// Lead is how far ahead of real time ceilings are kept.
	Lead = 3 * stamp.Second

	// MinReserve is the least room to count in that a group is given: two million
	// values. Every transfer between groups that are ahead of real time adds it to
	// their lead, so it is small.
	MinReserve = 8 * stamp.Millisecond

	// restartSlack covers the difference between the clocks that stamped lost
	// entries and the clocks that stamp the restart.
	restartSlack = 2 * stamp.Second
)

// Catalog is the state at one position of the log. Only Apply changes it.
type Catalog struct {
	View
	Ledger

	tenants map[GroupID][]TenantID // Sorted, and replaced rather than changed: the inverse of Owners.
	change  change                 // What the entry being applied has done so far.
}

// Ledger is the part of the catalog that servers have no need of.
type Ledger struct {
	Applied Position          `cbor:"1,keyasint"`
	Time    stamp.Timestamp   `cbor:"2,keyasint"` // Of the last command. It steps with the store's clocks.
	Era     Era               `cbor:"3,keyasint"` // Of the last Restart.
	Boots   map[Address]Nonce `cbor:"5,keyasint"`

	Initial   Initial     `cbor:"6,keyasint"`
	LastGroup GroupID     `cbor:"7,keyasint"`
	Transfers []*Transfer `cbor:"8,keyasint"` // Oldest first.
	Merges    []Merged    `cbor:"9,keyasint"` // The latest maxMerges, so that a repeated merge is recognised.

	// Graves hold the ceilings of deleted tenants. Once real time has passed a
	// grave it is folded into Buried, which every new tenant starts above.
	Graves map[TenantID]stamp.Timestamp `cbor:"10,keyasint"`
	Buried stamp.Timestamp              `cbor:"11,keyasint"`

	Forgotten      Revision `cbor:"12,keyasint"` // When a revoked server's record was last dropped.
	BalancerPaused bool     `cbor:"13,keyasint"`
}

// New returns the catalog of a cluster that has not formed.
func New() *Catalog {
	return &Catalog{
		View:    NewView(),
		Ledger:  Ledger{Boots: map[Address]Nonce{}, Graves: map[TenantID]stamp.Timestamp{}},
		tenants: map[GroupID][]TenantID{},
	}
}

// Tenants returns a group's tenants in order. The caller must not change the slice.
func (c *Catalog) Tenants(group GroupID) []TenantID { return c.tenants[group] }

// Restarting reports whether the log has entered an era that no Restart has opened yet.
// Until one does, the catalog may lack writes and nothing may be built on it.
func (c *Catalog) Restarting() bool { return c.Cluster == 0 || EraOf(c.Applied.Term) != c.Era }

// Result is what others must learn from one entry.
type Result struct {
	Delta    *Delta    // Nil if the view did not change.
	Raised   []Raise   // For the petitioner alone.
	Outcomes []Outcome // Of submissions that ended.
}

// Apply takes the catalog to the next position. The zero Command only moves it there.
func (c *Catalog) Apply(at Position, cmd *Command) Result {
	c.Applied = at
	if c.Restarting() != (cmd.Restart != nil) {
		return Result{}
	}
	switch {
	case cmd.Restart != nil:
		c.restart(cmd.Restart, cmd.Time)
	case cmd.Time == 0:
		return Result{}
	}
	c.Time = min(cmd.Time, stamp.Max)
	switch {
	case cmd.Boot != nil && slices.Contains(c.Peers, cmd.Boot.Member):
		c.Boots[cmd.Boot.Member] = cmd.Boot.Nonce
	case cmd.Revoking != nil:
		c.beginRevoking(cmd.Revoking.Incarnations)
	case cmd.Revoked != nil:
		c.finishRevoking(cmd.Revoked.Incarnations)
	case cmd.Adopt != nil:
		c.elect(c.Vacant(), anyServer)
	case cmd.Held != nil:
		c.hold(cmd.Held.Revision)
	case cmd.Petition != nil:
		c.petition(cmd.Petition)
	case cmd.Submit != nil:
		c.submit(cmd.Submit)
	}
	c.advanceTransfers()
	return c.finishChange()
}

// restart assumes the worst of the entries that old disks may have lost: that
// they raised ceilings until just now and, unless every log was compared, that
// they moved any tenant to the group that was furthest ahead.
//
// It can revoke every incarnation at once: a majority stopped promising when it
// entered the era, and the leader has waited out the longest lease since.
func (c *Catalog) restart(r *Restart, now stamp.Timestamp) {
	c.Era, c.change.notable = EraOf(c.Applied.Term), true
	if c.Cluster == 0 {
		c.Cluster, c.Peers = r.Cluster, r.Peers
		return
	}
	now = min(now, stamp.Max)
	elapsed := now.Past(c.Time)
	c.Time = now
	var highest stamp.Timestamp
	if !r.Complete {
		highest = c.Highest()
	}
	beyond := func(ceiling stamp.Timestamp) stamp.Timestamp {
		return max(max(ceiling, highest)+elapsed, now+Lead) + restartSlack
	}
	for _, s := range c.ServersWhere(func(s *Server) bool { return s.State != Revoked }) {
		c.revoke(s)
	}
	for _, g := range c.GroupsWhere(nil) {
		g.Primary = ""
		c.lift(g, beyond(g.Ceiling))
	}
	c.Buried = max(c.Buried, beyond(0))
}

// Highest bounds every timestamp that this catalog has allowed, or has been asked to allow.
func (c *Catalog) Highest() stamp.Timestamp {
	highest := c.Buried
	for _, g := range c.Groups {
		highest = max(highest, g.Ceiling)
	}
	for _, grave := range c.Graves {
		highest = max(highest, grave)
	}
	for _, t := range c.Transfers {
		highest = max(highest, t.To+MinReserve)
	}
	return highest
}

// lift raises a group's floor, and its ceiling with it so that it can serve at once.
func (c *Catalog) lift(g *Group, floor stamp.Timestamp) {
	g.Floor = max(g.Floor, floor)
	g.Ceiling = max(g.Ceiling, g.Floor+MinReserve, c.Time+Lead)
	c.changedGroup(g)
}
