package store

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

func TestCommitteeConfirmsNeitherAMoveNorTheSequelOfAnEntryThatWasAppliedLate(t *testing.T) {
	const dawn = 1_800_000_000 * stamp.Second
	for name, second := range map[string]struct {
		made     stamp.Timestamp
		result   catalog.Result
		inStream bool
	}{
		"a routine command":                {made: dawn + stamp.Millisecond, inStream: true},
		"one whose entry decides a move":   {made: dawn + stamp.Millisecond, result: catalog.Result{DecidesMove: true}},
		"one that was made a minute later": {made: dawn + 60*stamp.Second},
	} {
		m := &Member{catalog: catalog.New(), now: clock.Instant(time.Hour)}
		c := &m.duties.confirmations
		apply := func(made stamp.Timestamp, result catalog.Result) {
			m.now = m.now.Add(time.Millisecond)
			m.catalog.Applied.Revision++
			m.catalog.Trail.Command.Revision++
			m.noteCommand(&catalog.Command{Time: made, Submit: &catalog.Submit{Operations: []catalog.Operation{{Kind: catalog.Create}}}}, &result)
		}
		apply(dawn, catalog.Result{})
		c.fleet.saved, c.committee.servers = c.latest, []ids.Address{"s1"}
		apply(second.made, second.result)
		if got := c.inStream(&heldOutcome{loggedCommand: c.latest, stream: c.stream}); got != second.inStream {
			t.Errorf("%s: the committee is enough: %v", name, got)
		}
	}
}
