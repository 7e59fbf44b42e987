package owners

import (
	"slices"
	"sort"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A list is never changed in place. If each change copied all of it, a log of small commands on large groups would take many
// seconds to replay. So a changed list is cut into parts, and the next change copies only those that it touches, and their index.

// partLength is how many tenants a part is cut to. It may grow to twice that.
const partLength = 512

// part is a stretch of a list. It is not empty, and is not in parts itself.
type part struct {
	*List
	before int // How many tenants come before it.
}

// Changed returns the list with each stretch that some sorted tenants fall into replaced by the sorted result of change. That gets
// the stretch and its share of the tenants, and must not write to either.
func (l List) Changed(tenants []ids.TenantID, change func(stretch, share []ids.TenantID) []ids.TenantID) List {
	if l.count <= partLength || len(tenants) > l.count/partLength { // Most parts would be copied in any case.
		return ListOf(change(l.Slice(), tenants))
	}
	old := l.parts
	if old == nil {
		old = l.cut()
	}
	changed := List{parts: make([]part, 0, len(old)+1)}
	for len(tenants) > 0 {
		at := max(sort.Search(len(old), func(i int) bool { return old[i].At(0) > tenants[0] })-1, 0)
		share := len(tenants)
		if at+1 < len(old) {
			share, _ = slices.BinarySearch(tenants, old[at+1].At(0))
		}
		changed.keep(old[:at])
		changed.keep(ListOf(change(old[at].Slice(), tenants[:share])).cut())
		old, tenants = old[at+1:], tenants[share:]
	}
	changed.keep(old)
	return changed
}

// keep appends some parts to a list that is being built.
func (l *List) keep(parts []part) {
	for _, p := range parts {
		l.parts, l.count = append(l.parts, part{p.List, l.count}), l.count+p.count
	}
}

// cut returns the parts of a list that has none. They copy their tenants, or the last to be changed would keep the whole list alive.
func (l List) cut() (parts []part) {
	if l.count > 0 && l.count < 2*partLength {
		return []part{{List: &l}}
	}
	for from := 0; from < l.count; from += partLength {
		count := min(partLength, l.count-from)
		stretch := Spaced(l.At(from), l.step, count)
		if l.listed != nil {
			stretch = ListOf(slices.Clone(l.listed[from : from+count]))
		}
		parts = append(parts, part{&stretch, from})
	}
	return parts
}
