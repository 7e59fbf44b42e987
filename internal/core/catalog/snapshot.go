package catalog

import (
	"errors"
	"fmt"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
)

type snapshot struct {
	View   Delta   `cbor:"1,keyasint"`
	Ledger *Ledger `cbor:"2,keyasint"`
}

// Snapshot encodes the whole catalog. Equal catalogs give equal bytes.
func (c *Catalog) Snapshot() []byte {
	return codec.Encode(snapshot{View: *c.Whole(), Ledger: &c.Ledger})
}

// Load is the inverse of Snapshot. It refuses a catalog whose version this build cannot run.
func Load(data []byte) (*Catalog, error) {
	c := New()
	s := snapshot{Ledger: &c.Ledger}
	if err := codec.Decode(data, &s); err != nil {
		return nil, fmt.Errorf("catalog snapshot: %w", err)
	}
	if err := s.View.Version.Check(); err != nil {
		return nil, err
	}
	c.Follow(&s.View)
	for _, owned := range s.View.Owners {
		c.tenants[owned.Group] = owned.Tenants
	}
	for tenant, record := range c.Offsets {
		if record.Announced != 0 {
			c.announced[tenant] = true
		}
	}
	for _, g := range c.Groups {
		if len(g.Members) > 0 { // Verify rejects a group with no members.
			c.indexPrimary(g)
		}
	}
	if err := c.Verify(); err != nil {
		return nil, fmt.Errorf("catalog snapshot: %w", err)
	}
	return c, nil
}

// ApproximateBytes is about the size of a snapshot or a whole view, if IDs and names are of usual lengths.
func (c *Catalog) ApproximateBytes() int { return 5*len(c.Owners) + 128*(len(c.Groups)+len(c.Servers)) }

// Verify checks the invariants that Apply keeps and relies on.
func (c *Catalog) Verify() error {
	if c.Boots == nil {
		return errors.New("a table is missing")
	}
	if len(c.Groups) > MaxGroups || len(c.Owners) > MaxTenants || len(c.Offsets) > MaxOffsets || len(c.Limits) > MaxLimits || len(c.Servers) > ids.MaxServers {
		return errors.New("a table is over its limit")
	}
	seals := map[ids.GroupID]ids.Revision{}
	for _, t := range c.Transfers {
		if t == nil || t.Sealed != 0 && (c.Groups[t.Source] == nil || seals[t.Source] != 0) {
			return errors.New("a transfer has no source of its own")
		}
		if t.Sealed != 0 {
			seals[t.Source] = t.Sealed
		}
	}
	listed := 0
	for _, g := range c.GroupsWhere(nil) {
		if err := c.verifyGroup(g, seals[g.ID]); err != nil {
			return fmt.Errorf("group %d: %w", g.ID, err)
		}
		listed += len(c.tenants[g.ID])
	}
	if listed != len(c.Owners) {
		return errors.New("a tenant is in no group, or in two")
	}
	return c.History.verify()
}

func (c *Catalog) verifyGroup(g *Group, sealed ids.Revision) error {
	tenants, primary := c.tenants[g.ID], c.Servers[g.Primary]
	switch {
	case g.ID == 0 || g.ID > c.LastGroup:
		return errors.New("its ID was never given out")
	case g.Floor >= g.Ceiling:
		return errors.New("its floor has reached its ceiling")
	case len(g.Members) == 0 || len(g.Members) > ids.GroupSize:
		return fmt.Errorf("it has %d members", len(g.Members))
	case g.Primary != "" && (primary == nil || primary.State == Dismissed || g.Members[0] != g.Primary):
		return errors.New("its primary is dismissed, or is not its first member")
	case !c.led[g.Members[0]][g.ID]:
		return errors.New("its first member does not list it")
	case len(tenants) > MaxGroupTenants:
		return fmt.Errorf("it has %d tenants", len(tenants))
	case g.Seal.Revision != sealed:
		return errors.New("its seal is not its transfer's")
	}
	for i, tenant := range tenants {
		if c.Owners[tenant] != g.ID || i > 0 && tenant <= tenants[i-1] {
			return errors.New("its tenants are out of order, or one is another's")
		}
	}
	return nil
}
