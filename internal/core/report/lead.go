package report

import (
	"fmt"
	"time"
)

// longestLead keeps a lead, and its sum with another, within a time.Duration. An offset can be of many centuries.
const longestLead = 100 * 365 * 24 * time.Hour

func leadOf(offsetMS uint64) time.Duration {
	return time.Duration(min(offsetMS, uint64(longestLead.Milliseconds()))) * time.Millisecond
}

// LastingLead returns how far a restore has set every tenant ahead of real time, up to longestLead. The clock never catches up.
func (r Status) LastingLead() time.Duration { return leadOf(r.LeastOffsetMS) }

// furthestOffset returns the greatest offset. It names no tenant if all have the same.
func (r Status) furthestOffset() Offset {
	furthest := Offset{OffsetMS: r.LeastOffsetMS}
	for _, o := range r.Offsets {
		if o.OffsetMS > furthest.OffsetMS {
			furthest = o
		}
	}
	return furthest
}

func (r Status) lastingLeadSentence() string {
	return fmt.Sprintf("Every tenant is at least %s ahead of real time, for good, since a restore with --advanced-to. "+
		"That is safe, but misleads whatever reads a time out of a timestamp.", Brief(r.LastingLead().Milliseconds()))
}

// leadNotes describes the lasting leads that are not among the problems.
func (r Status) leadNotes() (notes []string) {
	if lead := r.LastingLead(); lead > 0 && lead <= farLead {
		notes = append(notes, r.lastingLeadSentence())
	}
	if o := r.Totals().Furthest; o.Tenant != 0 {
		notes = append(notes, fmt.Sprintf("Advanced tenants stay ahead of real time. The furthest is tenant %d, by at least %s.", o.Tenant, Brief(leadOf(o.OffsetMS).Milliseconds())))
	}
	return notes
}
