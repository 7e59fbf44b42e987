package detector

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// A server cannot renew while it applies a large change to the catalog. A change's transit time allows for the slowest machines and
// links, so it only limits the excuse. The other servers apply the same change, and show how long that really takes.

// change is a change to the catalog whose transit time has not ended.
type change struct {
	position               ids.Position
	first                  bool // It brings the cluster its first tenants. No caller has been served yet, so haste would gain little.
	published, deliveredBy clock.Instant
	followed               clock.Instant // When most of the live servers had confirmed it, or zero.
}

// NoteChange takes in a change that has just been published, and its transit time.
func (j Judge) NoteChange(d *view.Delta, transit time.Duration) {
	j.forgetDeliveredChanges()
	if !d.Local() || j.rerouted.last != d.Previous {
		j.rerouted.since = d.Position
	}
	j.rerouted.last = d.Position
	j.changes = append(j.changes, change{position: d.Position, first: d.Table != nil, published: j.now, deliveredBy: j.now.Add(transit)})
}

func (j Judge) forgetDeliveredChanges() {
	j.changes = slices.DeleteFunc(j.changes, func(c change) bool { return c.deliveredBy <= j.now })
}

// timeChanges finds the changes that most servers have now confirmed.
func (j Judge) timeChanges() {
	j.forgetDeliveredChanges()
	for i := range j.changes {
		if change := &j.changes[i]; change.followed == 0 && j.mostHave(change.position) {
			change.followed = j.now
		}
	}
}

func (j Judge) mostHave(position ids.Position) bool {
	return j.most(func(c *Server) bool { return !c.View.Before(position) })
}

// most reports whether the views of most live servers match.
func (j Judge) most(match func(*Server) bool) bool {
	live, have := 0, 0
	for _, c := range j.all {
		if s := j.Record(c); s != nil && s.State == view.Live && j.retryRests(c) == 0 { // The rest confirm when they next renew.
			live++
			if match(c) {
				have++
			}
		}
	}
	return 2*have > live
}

// allowForChanges puts off the moment at which a server counts as silent, by the time that most servers took for a change which
// it has not confirmed. A change that came after that moment explains nothing, so a stream of them cannot hide a dead server.
func (j Judge) allowForChanges(c *Server, silent clock.Instant) clock.Instant {
	excused := silent
	for _, change := range j.changes {
		switch {
		case !c.View.Before(change.position) || silent < change.published:
		case change.followed == 0 || change.first:
			excused = max(excused, change.deliveredBy)
		default:
			excused = max(excused, min(change.deliveredBy, silent.Add(change.followed.Sub(change.published))))
		}
	}
	return excused
}
