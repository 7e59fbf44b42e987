package store

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/notice"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// maxLoggedTargets is how many tenants one line can list. A line for more lists none, since a part could pass for the whole.
const maxLoggedTargets = 100

// logOffsets logs how far an entry has advanced tenants, which an operator needs to know for a restore.
// Every member logs this, since the leader's machine may be the one that is lost.
func (m *Member) logOffsets(result *catalog.Result) {
	m.logAdvance("an advance took effect", m.catalog.OffsetsRaisedBy(result.Delta, result.Reannounced...), m.catalog.Horizon.Time)
}

// logMissedOffsets is like logOffsets, for a catalog that takes the place of this member's without the entries between them.
func (m *Member) logMissedOffsets(next *catalog.Catalog) {
	m.logAdvance("an advance took effect at some earlier time", next.OffsetsAbove(cmp.Or(m.catalog, catalog.New())), next.Horizon.Time)
}

// logAdvance gives both forms of `tso restore --advanced-to`: the highest target, and each tenant's own.
func (m *Member) logAdvance(message string, offsets iter.Seq2[ids.TenantID, stamp.Timestamp], now stamp.Timestamp) {
	var furthest ids.TenantID
	var highest stamp.Timestamp
	count, listed := 0, map[ids.TenantID]uint64{}
	for tenant, offset := range offsets {
		count++
		if count <= maxLoggedTargets {
			listed[tenant] = uint64(now + offset)
		}
		if count == 1 || offset > highest || offset == highest && tenant < furthest {
			furthest, highest = tenant, offset
		}
	}
	if count == 0 {
		return
	}
	fields := []any{"tenants", count, "furthest", furthest, "advanced_to", uint64(now + highest)}
	if count <= maxLoggedTargets {
		targets := report.List(slices.Sorted(maps.Keys(listed)), func(t ids.TenantID) string { return fmt.Sprintf("%d=%d", t, listed[t]) })
		fields = append(fields, "targets", strings.Join(targets, ","))
	}
	notice.Log(m.config.Log, message, fields...)
}
