package catalog

import (
	"maps"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Leads says how far ahead of the clock a cluster's tenants are, beyond what every restore allows for. A restore sends no
// tenant back if it gives each at least the lead that it has had, so this is the form in which restores are compared.
type Leads struct {
	// Groups is the lead of the groups' values, which only wrong clocks leave. It adds to each tenant's offset, and a cluster
	// works it off at half the speed of the clock: see Horizon.
	Groups  stamp.Timestamp                  `cbor:"1,keyasint,omitempty"`
	Least   stamp.Timestamp                  `cbor:"2,keyasint,omitempty"` // The offset of every tenant that is not listed.
	Tenants map[ids.TenantID]stamp.Timestamp `cbor:"3,keyasint,omitempty"` // Greater offsets, those of deleted tenants included.
}

// OffsetOf returns any tenant's offset.
func (l Leads) OffsetOf(tenant ids.TenantID) stamp.Timestamp { return max(l.Least, l.Tenants[tenant]) }

// Of returns any tenant's whole lead.
func (l Leads) Of(tenant ids.TenantID) stamp.Timestamp { return l.Groups + l.OffsetOf(tenant) }

// Furthest returns the greatest lead of any tenant.
func (l Leads) Furthest() stamp.Timestamp {
	furthest := l.Least
	for _, offset := range l.Tenants {
		furthest = max(furthest, offset)
	}
	return l.Groups + furthest
}

// usualLimit is the furthest that the groups' values can be ahead of right clocks.
const usualLimit = Lead + burst + ClockSkew + restartReserve

// LeadOfLimit returns how much further a limit on the groups' values lies beyond some time than it can under right clocks.
func LeadOfLimit(limit, at stamp.Timestamp) stamp.Timestamp { return limit.Past(at + usualLimit) }

// countedFrom returns the time from which Floor lets b's limit move on, in a restore that begins at now.
func (b *Backup) countedFrom(now stamp.Timestamp) stamp.Timestamp {
	return min(b.Time, now+RestoreSlack)
}

// WithGroupsLead returns a backup whose restore, if it begins at now, gives the groups at least some lead.
func (b *Backup) WithGroupsLead(lead, now stamp.Timestamp) *Backup {
	raised := *b
	if lead > 0 {
		raised.Limit = max(b.Limit, b.countedFrom(now)+usualLimit+lead)
	}
	return &raised
}

// Leads returns the leads that a restore of b gives, if its To is advancedTo and it begins at now.
func (b *Backup) Leads(advancedTo, now stamp.Timestamp) Leads {
	l := Leads{
		Groups: LeadOfLimit(b.Limit, b.countedFrom(now)), Least: b.raise(b.LeastOffset, advancedTo),
		Tenants: map[ids.TenantID]stamp.Timestamp{},
	}
	add := func(tenant ids.TenantID, offset stamp.Timestamp) {
		if raised := b.raise(offset, advancedTo); raised > l.OffsetOf(tenant) {
			l.Tenants[tenant] = raised
		}
	}
	for tenant, milliseconds := range b.archive().All() {
		add(tenant, offsetIn(milliseconds))
	}
	for tenant, offset := range b.Offsets {
		add(tenant, offset)
	}
	return l
}

// CompleteUntil returns the earliest time of an advance that b may lack.
func (b *Backup) CompleteUntil() stamp.Timestamp {
	if b.InDoubtSince == 0 {
		return b.Time
	}
	return min(b.Time, b.InDoubtSince)
}

// OffsetFor returns an offset that covers any advance to a target that b lacks, however early that came.
func (b *Backup) OffsetFor(target stamp.Timestamp) stamp.Timestamp {
	return offsetFor(target, b.CompleteUntil())
}

// WithAdvances returns the Backup and the To of a Restore that covers some advances which b lacks: one of any tenant, and
// those of some that are named. A named tenant need not be in b: its offset then waits for it to be created again.
// The result means the same to members of every build.
func (b *Backup) WithAdvances(ofAny stamp.Timestamp, targets map[ids.TenantID]stamp.Timestamp) (_ *Backup, to stamp.Timestamp, _ *Error) {
	advanced := *b
	advanced.Offsets = map[ids.TenantID]stamp.Timestamp{}
	maps.Copy(advanced.Offsets, b.Offsets)
	for tenant, target := range targets {
		if offset := b.OffsetFor(target); offset > max(b.Offsets[tenant], b.archive().offsetOf(tenant), b.LeastOffset) {
			advanced.Offsets[tenant] = offset
		}
	}
	if len(advanced.Offsets) > max(MaxOffsets, len(b.Offsets)) {
		return nil, 0, refuse("give the highest target without a tenant", "a cluster can advance %d different tenants at most", MaxOffsets)
	}
	if ofAny >= b.CompleteUntil() {
		ofAny += b.Time - b.CompleteUntil() // The store counts from the backup's date.
	}
	return &advanced, ofAny, nil
}

// isRepeatOf reports whether this cluster may have been restored from a backup: from its point in the log, and with every
// tenant at least as far advanced.
func (c *Catalog) isRepeatOf(b *Backup) bool {
	for tenant, saved := range b.Offsets {
		if offset, _ := c.OffsetOf(tenant); offset < saved {
			return false
		}
	}
	return c.RestoredFrom == b.id()
}
