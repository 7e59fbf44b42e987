package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/view"
)

// These are the two sides of cells/offsets.go, by which restored cells share what they were told of advances.

func (h host) OffsetsFrom(first ids.TenantID, most int) (least stamp.Timestamp, higher []cells.Offset) {
	for tenant, milliseconds := range h.archive.From(first) {
		if len(higher) == most {
			break
		}
		if _, recorded := h.Offsets[tenant]; !recorded {
			higher = append(higher, cells.Offset{Tenant: tenant, Offset: offsetIn(milliseconds)})
		}
	}
	for tenant, record := range h.Offsets {
		if tenant >= first {
			higher = append(higher, cells.Offset{Tenant: tenant, Offset: max(record.InUse, record.Announced)})
		}
	}
	slices.SortFunc(higher, func(a, b cells.Offset) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return h.LeastOffset, higher[:min(len(higher), most)]
}

// Inherit announces nothing. If a restart loses this entry, it loses the end of the withholding too, and the cell asks again.
func (h host) Inherit(from cells.Contact, least stamp.Timestamp, higher []cells.Offset) {
	var raised []ids.TenantID
	for _, o := range higher {
		switch present, _ := h.OffsetOf(o.Tenant); {
		case o.Offset <= max(present, least):
		case h.needsPlace(o.Tenant, o.Offset) && len(h.Offsets) >= MaxOffsets:
			least = o.Offset
		default:
			h.setOffset(o.Tenant, view.Offset{InUse: max(o.Offset, h.Offsets[o.Tenant].Announced)})
			raised = append(raised, o.Tenant)
		}
	}
	whose := "every tenant"
	switch {
	case least > h.LeastOffset:
		h.LeastOffset, h.change.forceDelta = least, true
	case len(raised) > 0:
		whose = someTenants(raised)
	default:
		return
	}
	h.record(Event{
		Kind: MoveEvent, What: fmt.Sprintf("took over the advances of cell %s, for %s", from.Label(), whose), Tenants: raised,
		Reason: "a restore may have brought back tenants that were ahead there",
	})
}
