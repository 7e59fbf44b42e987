package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// A cluster that serves saves ceilings every few seconds, so a long gap between two entries shows that it was stopped. The
// catalog keeps such gaps, to tell a restore that has replaced it from one that was made beside it: see store/witness/successors.go.

const (
	maxOutages = 16
	// shortestOutage is below RestoreWait, for all of which a replaced cluster is stopped, and far above Lead.
	shortestOutage = RestoreSlack

	// doubtTime is how long a store must have run after an outage, before its backups vouch that it lost nothing in it.
	// A server with a mark halts such a store in a second. This leaves time for people to notice it if there is none.
	doubtTime = 24 * 3600 * stamp.Second

	// An era's number lies above its EraSpareBits, and counts the wall clock in units of EraGrain: see store/replica/eras.go.
	EraSpareBits = 7
	EraGrain     = 10 * stamp.Millisecond

	storeRestarted = "the store restarted, and dismissed every server" // The words of that event.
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

// LastServers returns the servers that are running or, if none is, that ran last. Those that stopped just before them count too.
func (c *Catalog) LastServers() []*view.Server {
	ranUntil := func(s *view.Server) stamp.Timestamp {
		if s.State == view.Dismissed {
			return min(s.Since, c.Time)
		}
		return c.Time
	}
	var end stamp.Timestamp
	for _, s := range c.Servers {
		end = max(end, ranUntil(s))
	}
	return c.ServersWhere(func(s *view.Server) bool { return end.Past(ranUntil(s)) < shortestOutage })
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

func (c *Catalog) noteGapBeforeRestore(b *Backup) {
	if c.Version >= version.Founders {
		c.RestoredUntil = b.CompleteUntil()
	}
}

// inDoubtSince returns the earliest time from which the catalog may lack commands, or zero. A store that has gone back to old
// disks or snapshots writes new entries before it finds that out. The time that it has lost looks like an outage. So does that
// between a backup and its restore. A drill never has the live cluster's later commands.
func (c *Catalog) inDoubtSince() (since stamp.Timestamp) {
	if c.IsDrill() {
		since = c.RestoredUntil
	}
	ran, until := stamp.Timestamp(0), c.Time
	for _, o := range slices.Backward(c.outagesOfAnyLength()) {
		ran, until = ran+until.Past(o.To), o.From
		if ran >= doubtTime {
			return since
		}
		since = min(cmp.Or(since, o.From), o.From)
	}
	if began := max(c.Initialized, c.Horizon.RestoredAt); len(c.Outages) == maxOutages && began != 0 { // Earlier ones have been dropped.
		return min(since, began)
	}
	return since
}

// outagesOfAnyLength adds to the outages the gap before a restore, and each restart whose gap was too short to be recorded.
func (c *Catalog) outagesOfAnyLength() []Outage {
	all := slices.Clone(c.Outages)
	// A restore below version 4 has not recorded its backup's date. That was after the backup's era began.
	eraBegan := stamp.Timestamp(ids.EraOf(c.RestoredFrom.At.Term)>>EraSpareBits) * EraGrain
	if from := cmp.Or(c.RestoredUntil, eraBegan.Past(RestoreSlack)); from != 0 {
		all = append(all, Outage{From: min(from, c.Horizon.RestoredAt), To: c.Horizon.RestoredAt})
	}
	for _, e := range c.History.ByKind[FailoverEvent] {
		if e.What == storeRestarted {
			all = append(all, Outage{From: e.Time.Past(shortestOutage), To: e.Time})
		}
	}
	slices.SortStableFunc(all, func(a, b Outage) int { return cmp.Compare(a.From, b.From) })
	return all
}
