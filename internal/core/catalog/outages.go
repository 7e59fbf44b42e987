package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A cluster that serves saves ceilings every few seconds, so a long gap between two entries shows that it was stopped. The
// catalog keeps such gaps, to tell a restore that has replaced it from one that was made beside it: see store/witness/successors.go.

const (
	maxOutages = 16
	// shortestOutage is below RestoreWait, for all of which a replaced cluster is stopped, and far above Lead.
	shortestOutage = RestoreSlack
)

// Outage is a time in which the store committed nothing.
type Outage struct {
	_        struct{} `cbor:",toarray"`
	From, To stamp.Timestamp
}

// IsOutAt reports whether an entry of some time would end an outage, in which the cluster could have been replaced.
func (c *Catalog) IsOutAt(next stamp.Timestamp) bool {
	return c.Version >= version.Witnesses && len(c.Groups) > 0 && next.Past(c.Time) >= shortestOutage
}

// noteOutage records the gap before an entry of some time, if it is long.
func (c *Catalog) noteOutage(next stamp.Timestamp) {
	if c.IsOutAt(next) {
		c.Outages = slices.Concat(c.Outages[max(0, len(c.Outages)+1-maxOutages):], []Outage{{From: c.Time, To: next}})
	}
}

// EndsBeforeRestore reports whether the last entry may be older than a restore that began at some time, by another cluster's clocks.
func (c *Catalog) EndsBeforeRestore(began stamp.Timestamp) bool {
	return c.Time.Past(began) <= RestoreSlack
}

// WasOutDuringRestore reports whether an outage spans the wait of a restore that began at some time, by another cluster's clocks.
func (c *Catalog) WasOutDuringRestore(began stamp.Timestamp) bool {
	return slices.ContainsFunc(c.Outages, func(o Outage) bool {
		return o.From.Past(began) <= RestoreSlack && (o.To+RestoreSlack).Past(began) >= RestoreWait
	})
}
