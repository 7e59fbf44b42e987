package owners

import (
	"cmp"
	"slices"
)

// minRadixRows is the length from which a radix sort is quicker than comparisons.
const minRadixRows = 256

// sortByTenant returns rows in order of tenant, and otherwise in the order that they had. It overwrites its argument.
func sortByTenant(rows []Row) []Row {
	byTenant := func(a, b Row) int { return cmp.Compare(a.Tenant, b.Tenant) }
	if len(rows) < minRadixRows || slices.IsSortedFunc(rows, byTenant) {
		slices.SortStableFunc(rows, byTenant)
		return rows
	}
	var differing uint64
	for _, row := range rows {
		differing |= uint64(row.Tenant ^ rows[0].Tenant)
	}
	spare := make([]Row, len(rows))
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var places [256]int
		for _, row := range rows {
			places[byte(row.Tenant>>shift)]++
		}
		next := 0
		for digit, count := range places {
			places[digit], next = next, next+count
		}
		for _, row := range rows {
			place := &places[byte(row.Tenant>>shift)]
			spare[*place] = row
			*place++
		}
		rows, spare = spare, rows
	}
	return rows
}
