package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func (c trailed) command(name string) trail.Mark { return c.write(1, Command{Saved: &Saved{}}, name) }

func (c trailed) serve(entries int) trail.Mark {
	return c.write(entries, Command{Proposal: &Proposal{}}, "raise")
}

func (c trailed) restartIn(era ids.Era) {
	c.Applied.Term = era.FirstTerm()
	c.Membership.Updated = c.write(1, Command{}, "").Position
}

func (c trailed) changeMembers() {
	m, at := &c.Membership, c.command("change").Position
	m.Changes, m.Since, m.Updated = 1, at, at
}

func (c trailed) saved() *Backup {
	return &Backup{Cluster: 1, Term: c.Applied.Term, Revision: c.Applied.Revision, Lineage: c.Trail.Lineage.Frozen()}
}

// forked returns two catalogs with one past.
func forked(v version.Cluster) (original, restored trailed) {
	original, restored = newTrailed(v), newTrailed(v)
	for _, c := range []trailed{original, restored} {
		c.restartIn(1)
		c.command("init")
		c.serve(10)
	}
	return original, restored
}

func TestMarkOfALostCommandNeverExpires(t *testing.T) {
	for name, story := range map[string]struct {
		from  version.Cluster
		since func(trailed)
	}{
		"servers use the store":      {version.Witnesses, func(c trailed) { c.serve(4 * trail.MinDigests) }},
		"its log stays the shorter":  {version.Witnesses, func(c trailed) { c.restartIn(2); c.serve(trail.MinDigests + 20) }},
		"a restart, and a command":   {version.Witnesses, func(c trailed) { c.restartIn(2); c.serve(4 * trail.MinDigests); c.command("later") }},
		"a command, with no restart": {version.Lineages, func(c trailed) { c.serve(4 * trail.MinDigests); c.command("later") }},
		"its members change":         {version.Witnesses, trailed.changeMembers},
		"more commands than are kept": {version.Lineages, func(c trailed) {
			c.restartIn(2)
			c.write(2*trail.MaxDigests, Command{Saved: &Saved{}}, "")
			c.restartIn(3)
		}},
	} {
		for v := story.from; v <= version.Newest; v++ {
			original, restored := forked(v)
			original.command("advance")
			mark := original.serve(2 * trail.MinDigests)
			story.since(restored)
			if restored.Admits(mark) || restored.HasCommandsOf(mark) || restored.Contains(original.Catalog) != trail.Lacking {
				t.Errorf("%s, at version %d: the loss is not seen", name, v)
			}
		}
	}
}

// Any server may have been down for long, and a thief may show any mark that it ever had.
func TestHistoryContainsAllItsOwnPast(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newTrailed(version.Witnesses)
		var marks []trail.Mark
		var backups []*Backup
		for step := range ids.Era(60) {
			switch random.IntN(12) {
			case 0:
				c.Version = version.Newest
				c.command("finalize")
			case 1:
				c.write(random.IntN(trail.MaxCommands), Command{Saved: &Saved{}}, "many")
			case 2, 3:
				c.restartIn(step + 1)
			case 4, 5:
				c.Applied.Term++
				c.command("one")
			default:
				c.serve(1 + random.IntN(trail.MinDigests))
			}
			marks, backups = append(marks, c.Mark()), append(backups, c.saved())
			for i, mark := range marks {
				if !c.Admits(mark) || !c.HasCommandsOf(mark) || c.saved().Contains(backups[i]) == trail.Lacking {
					t.Fatalf("seed %d: at %v, the history disowns %v", seed, c.Applied, mark)
				}
			}
		}
	}
}

func TestLongerBackupOfALaterTermMayLackACommand(t *testing.T) {
	for v, want := range map[version.Cluster]trail.Containment{version.Witnesses: trail.Undecided, version.Lineages: trail.Lacking} {
		original, restored := forked(v)
		original.command("create")
		restored.restartIn(2)
		restored.serve(100)
		good, bad := original.saved(), restored.saved()
		if got := bad.Contains(good); got != want {
			t.Errorf("at version %d, Contains = %v; want %v", v, got, want)
		}
		good.Offsets = map[ids.TenantID]stamp.Timestamp{42: 1000 * stamp.Millisecond}
		if got := bad.Contains(good); got != trail.Lacking {
			t.Errorf("at version %d, with a lost advance, Contains = %v", v, got)
		}
	}
}

func TestBackupThatKnowsOfAJumpOfTheClocksIsKept(t *testing.T) {
	original, restored := forked(version.Lineages)
	original.serve(1)
	restored.restartIn(2)
	good, later := original.saved(), restored.saved()
	if got := later.Contains(good); got != trail.Contained {
		t.Errorf("with only ceilings lost, Contains = %v", got)
	}
	good.Time = later.Time + 1000*stamp.Millisecond
	if got := later.Contains(good); got != trail.Undecided {
		t.Errorf("with a jump lost, Contains = %v", got)
	}
}

// A backup holds an offset that is only announced, and the store may withdraw that.
func TestWithdrawnAdvanceStopsNoLaterBackup(t *testing.T) {
	for v, want := range map[version.Cluster]trail.Containment{version.Witnesses: trail.Undecided, version.Lineages: trail.Contained} {
		c, _ := forked(v)
		during := c.saved()
		during.Offsets = map[ids.TenantID]stamp.Timestamp{42: 1000 * stamp.Millisecond}
		c.serve(1)
		if got := c.saved().Contains(during); got != want {
			t.Errorf("at version %d, Contains = %v; want %v", v, got, want)
		}
	}
}

// The store resumed from snapshots of memory, so no restart shows where its history parted from the mark's.
func TestLaterCommandHidesNoLossBelowVersion4(t *testing.T) {
	if knownbug.Expect(t, "the loss is not seen") {
		return
	}
	original, restored := forked(version.Lineages - 1)
	mark := original.command("advance")
	restored.serve(4 * trail.MinDigests)
	restored.command("later")
	if restored.Admits(mark) {
		t.Error("the loss is not seen")
	}
}
