package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

// A restart from several old disks may undo an advance, which sends its tenant back (R5 in docs/known-issues.md). This file strikes
// out the values that the tenant got by the lost offset, once they have been judged against all others from before the restart.

// offsetUse says when the store began to use an offset for a tenant.
type offsetUse struct {
	offset stamp.Timestamp
	since  time.Duration
	above  stamp.Timestamp // Every value that bears the offset is larger.
}

// noteOffsets follows the offsets in the latest catalog. Only a restart that was allowed to lose entries may lower one.
func (w *World) noteOffsets(c *catalog.Catalog, formerEra ids.Era) {
	j := &w.Judge
	lossy := ids.EraOf(j.lossy.Term) > formerEra
	if j.losing(c) {
		return
	}
	for _, tenant := range slices.Sorted(maps.Keys(j.Advances)) {
		a := j.Advances[tenant]
		offset, _ := c.OffsetOf(tenant)
		if lost := slices.IndexFunc(a.offsets, func(u offsetUse) bool { return u.offset > offset }); lost >= 0 && lossy {
			since := a.offsets[lost].since
			w.strikeOut(tenant, a.offsets[lost])
			a.offsets = a.offsets[:lost]
			a.confirmed = slices.DeleteFunc(a.confirmed, func(c confirmedAdvance) bool { return c.confirmed >= since })
		}
		if n := len(a.offsets); n == 0 || offset > a.offsets[n-1].offset {
			use := offsetUse{offset, w.now, offset}
			if g := c.GroupOf(tenant); g != nil {
				use.above += g.Floor
			}
			a.offsets = append(a.offsets, use)
		}
		j.Advances[tenant] = a
	}
}

func (w *World) strikeOut(tenant ids.TenantID, lost offsetUse) {
	w.Tracef("the restart has undone the advance of tenant %d at %v", tenant, lost.since)
	w.Failure = w.Verdict()
	w.Judge.undone++
	for i, call := range w.Judge.Calls {
		if ids.TenantID(call.Tenant) == tenant && call.Outcome == history.Issued && call.Received >= lost.since && stamp.Timestamp(call.First) > lost.above {
			w.Judge.Calls[i].Outcome, w.Judge.Calls[i].First = history.GaveUp, 0
		}
	}
}
