package cells

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// MaxRuns is how many separate spans of IDs can be in doubt between two cells. Beyond that, the IDs between the closest are too.
const MaxRuns = 16

// Runs says more closely which IDs of a span are meant. It has spans in order, and then zeros. The zero Runs means the whole span.
type Runs [MaxRuns]ids.Span

// within returns the parts of a span that are meant.
func (r Runs) within(span ids.Span) []ids.Span {
	if r == (Runs{}) {
		r[0] = span
	}
	return slices.DeleteFunc(r[:], func(s ids.Span) bool { return s.First == 0 })
}

// with returns runs that have a span too.
func (r Runs) with(span ids.Span) (joined Runs) {
	all := append(r.within(ids.Span{}), span)
	slices.SortFunc(all, func(a, b ids.Span) int { return cmp.Compare(a.First, b.First) })
	for len(all) > 1 {
		closest, between := 0, idsBetween(all[0], all[1])
		for i := 1; i < len(all)-1; i++ {
			if n := idsBetween(all[i], all[i+1]); n < between {
				closest, between = i, n
			}
		}
		if between > 0 && len(all) <= MaxRuns {
			break
		}
		all = slices.Replace(all, closest, closest+2, all[closest].Join(all[closest+1]))
	}
	copy(joined[:], all)
	return joined
}

func idsBetween(earlier, later ids.Span) uint64 {
	if later.First <= earlier.Last {
		return 0
	}
	return uint64(later.First-earlier.Last) - 1
}
