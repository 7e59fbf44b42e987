package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

// Diskless is the record of the one store member that may vote and acknowledge entries without saving them, because its disk has
// failed. Package replica has the protocol, in its diskless.go.
type Diskless struct {
	Member ids.Address `cbor:"1,keyasint,omitempty"` // Empty if no member may.
	Nonce  ids.Nonce   `cbor:"2,keyasint"`           // Changes whenever the permission is given or withdrawn.
	// Savers, if there are any, must all have saved an entry before the member's acknowledgement of it counts.
	Savers []ids.Address `cbor:"3,keyasint,omitempty"`
}

// DisklessChange replaces one record by another. A late or repeated change finds another nonce in place, and does nothing.
type DisklessChange struct {
	From ids.Nonce `cbor:"1,keyasint"`
	To   Diskless  `cbor:"2,keyasint"`
}

// Withdrawal returns the change after which no member may be diskless.
func (d Diskless) Withdrawal() *DisklessChange {
	return &DisklessChange{From: d.Nonce, To: Diskless{Nonce: d.Nonce + 1}}
}

// AcceptsDiskless reports whether a change, which may be nil, would take effect.
func (c *Catalog) AcceptsDiskless(change *DisklessChange) bool {
	return change != nil && c.Version >= version.DisklessVoters && change.From == c.Diskless.Nonce &&
		(change.To.Member == "" || c.Membership.Has(change.To.Member))
}

// VoidsDiskless reports whether an entry that has yet to be applied ends every earlier era's record. The leader that wrote it was
// elected in spite of those records, so its log holds all that their members acknowledged. spec/voids.pml models this.
func (c *Catalog) VoidsDiskless(at ids.Position) bool {
	return c.Version >= version.ErasVoidDiskless && ids.EraOf(at.Term) > ids.EraOf(c.Applied.Term)
}

// fitDisklessToMembers follows a change of members. The savers were chosen to complete a majority of the old ones.
func (c *Catalog) fitDisklessToMembers() {
	c.Diskless.Savers = nil
	if c.Diskless.Member != "" && !c.Membership.Has(c.Diskless.Member) {
		c.Diskless = c.Diskless.Withdrawal().To
	}
}
