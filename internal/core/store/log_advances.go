package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/notice"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// maxLoggedTargets is how many tenants one line can list. A line for more lists none, since a part could pass for the whole.
const maxLoggedTargets = 100

// logOffsets logs how far an entry has advanced tenants, which an operator needs to know for a restore.
// Every member logs this, since the leader's machine may be the one that is lost.
func (m *Member) logOffsets(d *catalog.Delta) {
	var advanced []ids.TenantID
	for tenant, record := range d.Offsets {
		if record.Announced == 0 && !record.Withdrawn {
			advanced = append(advanced, tenant)
		}
	}
	m.logAdvance("an advance took effect", advanced, func(t ids.TenantID) uint64 { return uint64(m.catalog.Horizon.Time + d.Offsets[t].InUse) })
}

// logMissedOffsets is like logOffsets, for a catalog that takes the place of this member's without the entries between them.
func (m *Member) logMissedOffsets(next *catalog.Catalog) {
	var before map[ids.TenantID]catalog.Offset
	if m.catalog != nil {
		before = m.catalog.Offsets
	}
	var advanced []ids.TenantID
	for tenant, record := range next.Offsets {
		if record.InUse > before[tenant].InUse {
			advanced = append(advanced, tenant)
		}
	}
	m.logAdvance("an advance took effect at some earlier time", advanced, func(t ids.TenantID) uint64 { return uint64(next.Horizon.Time + next.Offsets[t].InUse) })
}

// logAdvance gives both forms of `tso restore --advanced-to`: the highest target, and each tenant's own.
func (m *Member) logAdvance(message string, tenants []ids.TenantID, target func(ids.TenantID) uint64) {
	if len(tenants) == 0 {
		return
	}
	slices.Sort(tenants)
	furthest := slices.MaxFunc(tenants, func(a, b ids.TenantID) int { return cmp.Compare(target(a), target(b)) })
	fields := []any{"tenants", len(tenants), "furthest", furthest, "advanced_to", target(furthest)}
	if len(tenants) <= maxLoggedTargets {
		targets := report.List(tenants, func(t ids.TenantID) string { return fmt.Sprintf("%d=%d", t, target(t)) })
		fields = append(fields, "targets", strings.Join(targets, ","))
	}
	notice.Log(m.config.Log, message, fields...)
}
