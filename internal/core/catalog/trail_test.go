package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/trail"
)

// trailed is a catalog whose entries do nothing but extend its trail.
type trailed struct{ *Catalog }

func newTrailed(v version.Cluster) trailed {
	c := New()
	c.Version, c.Applied.Term = v, 1
	return trailed{c}
}

func (c trailed) write(entries int, cmd Command, data string) trail.Mark {
	for range entries {
		c.ApplyEntry(ids.Position{Term: c.Applied.Term, Revision: c.Applied.Revision + 1}, &cmd, []byte(data))
	}
	return c.Mark()
}

func TestMarkIsAdmittedOnlyByTheHistoryThatMadeIt(t *testing.T) {
	original, restored := newTrailed(version.Witnesses), newTrailed(version.Witnesses)
	shared := original.write(3, Command{}, "shared")
	restored.write(3, Command{}, "shared")
	original.write(1, Command{}, "lost")
	mark := original.write(1, Command{}, "alike")
	if got := restored.Compare(mark); got != Ahead {
		t.Errorf("before the revisions are used again, the mark is %v", got)
	}
	restored.write(2, Command{}, "alike")
	if restored.Admits(mark) || !restored.Admits(shared) || !original.Admits(mark) {
		t.Error("a mark is judged by its last entry alone, or a true one is refused")
	}
}

func TestOnlyServersEntriesPutAMarkBeyondChecking(t *testing.T) {
	mark := newTrailed(version.Witnesses).write(1, Command{}, "lost")
	unused, used := newTrailed(version.Witnesses), newTrailed(version.Witnesses)
	unused.write(trail.MaxDigests, Command{}, "other")
	used.write(trail.MaxDigests, Command{Proposal: &Proposal{}}, "other")
	if unused.Admits(mark) || !used.Admits(mark) {
		t.Errorf("the mark is %v where no server has served, and %v where one has for long", unused.Compare(mark), used.Compare(mark))
	}
	unused.write(10, Command{}, "other")
	if len(used.Trail.Digests) != trail.MinDigests*trail.DigestBytes || len(unused.Trail.Digests) != trail.MaxDigests*trail.DigestBytes {
		t.Errorf("the trails take %d and %d bytes", len(used.Trail.Digests), len(unused.Trail.Digests))
	}
}

func TestEarlierVersionKeepsNoTrailAndAdmitsNoMark(t *testing.T) {
	earlier := newTrailed(version.Witnesses - 1)
	if mark := earlier.write(5, Command{}, "entry"); mark != (trail.Mark{}) || earlier.Trail.Digests != nil {
		t.Errorf("it gives the mark %v", mark)
	}
	if earlier.Admits(newTrailed(version.Witnesses).write(3, Command{}, "entry")) {
		t.Error("it admits a mark, which shows that it has lost the rise of its version")
	}
}

func TestSnapshotKeepsTheTrail(t *testing.T) {
	c := trailed{smallAt(t, version.Witnesses).Catalog}
	mark := c.write(3, Command{Saved: &Saved{}}, "entry")
	if loaded := assert.Must(Load(c.Snapshot())); loaded.Mark() != mark || mark.Command.Revision != c.Applied.Revision {
		t.Errorf("the mark was %v, and is %v", mark, loaded.Mark())
	}
}
