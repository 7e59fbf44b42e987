package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

func (r Request) with(notes Notes) Request {
	r.notes = notes
	return r
}

// advanceNoted advances a tenant as the commands do.
func (l *life) advanceNoted(notes Notes, tenant ids.TenantID, to stamp.Timestamp) (withdraw func()) {
	store := report.Store{Cluster: l.Cluster.Hex(), Ancestry: report.List(l.Ancestry(), ids.ClusterID.Hex), Time: l.now.Time()}
	withdraw = notes.NoteAdvance(store, []ids.TenantID{tenant}, to)
	l.run(stamp.Second)
	l.must(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}, To: to, Force: true})
	l.serve()
	return withdraw
}

func TestARestoreIsHeldToANotedAdvanceUntilItCoversIt(t *testing.T) {
	l, notes := newLife(t, 0), Notes(t.TempDir())
	l.run(minute)
	to := l.now + hour
	l.advanceNoted(notes, 9, to)
	l.run(2 * hour) // The tenant stays ahead, though real time has passed its target.
	next := l.newCluster()
	next.refuses(stopped("none").with(notes), l.files[0], "tenant 9")
	next.refuses(stopped("8=%d", to).with(notes), l.files[0], "tenant 9")
	said := next.refuses(stopped("9=%d", to-10*minute).with(notes), l.files[0], "tenant 9")
	next.restores(stopped("%s", valueToGive.FindStringSubmatch(said)[1]).with(notes), l.files[0])
	if offset, _ := next.OffsetOf(9); l.now+offset < to+2*hour {
		t.Errorf("the value that the refusal asked for gives an offset of %d s", offset/stamp.Second)
	}
}

func TestAnAdvanceInARestoredClusterBindsAnOlderBackup(t *testing.T) {
	l, notes := newLife(t, 0), Notes(t.TempDir())
	l.restoreFrom(l.files[0])
	l.advanceNoted(notes, 1, l.now+hour)
	l.newCluster().refuses(stopped("none").with(notes), l.files[0], "tenant 1")
}

func TestANotedAdvanceHoldsNoRestoreThatItDoesNotConcern(t *testing.T) {
	for name, story := range map[string]func(*life, Notes) savedFile{
		"the backup has it, and is in doubt since before it": func(l *life, notes Notes) savedFile {
			l.now += hour
			l.restart()
			l.advanceNoted(notes, 1, l.now+hour)
			l.backUp()
			return l.files[1]
		},
		"it was refused": func(l *life, notes Notes) savedFile {
			notes.NoteAdvance(report.Store{Cluster: l.Cluster.Hex(), Time: l.now.Time()}, []ids.TenantID{1}, l.now+hour)()
			return l.files[0]
		},
		"it was another cluster's": func(l *life, notes Notes) savedFile {
			notes.NoteAdvance(report.Store{Cluster: ids.ClusterID(99).Hex(), Time: l.now.Time()}, []ids.TenantID{1}, l.now+hour)
			return l.files[0]
		},
		"it only lifted a group": func(l *life, notes Notes) savedFile {
			l.advanceNoted(notes, 1, l.now+2*stamp.Second)
			return l.files[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, notes := newLife(t, 0), Notes(t.TempDir())
			file := story(l, notes)
			l.newCluster().restores(stopped("none").with(notes), file)
		})
	}
}

func TestNotesThatCannotBeReadHoldTheRestore(t *testing.T) {
	l := newLife(t, 0)
	own, other := l.Cluster.Hex(), ids.ClusterID(99).Hex()
	for _, name := range []string{advancePrefix + other + "-1", linkName(own, other), leadsPrefix(own) + other} {
		notes := Notes(filepath.Join(t.TempDir(), "a [name] with * in it"))
		notes.write(name, []byte("damaged"))
		l.newCluster().refuses(stopped("none").with(notes), l.files[0], name)
	}
	loop := filepath.Join(t.TempDir(), "loop")
	assert.NoError(os.Symlink(loop, loop))
	l.newCluster().refuses(stopped("none").with(Notes(loop)), l.files[0], "cannot be read")
}

// piped returns a pipe that gives a file's contents once.
func (f savedFile) piped(t *testing.T) savedFile {
	pipe, contents := filepath.Join(t.TempDir(), "pipe"), assert.Must(os.ReadFile(f.path))
	assert.NoError(syscall.Mkfifo(pipe, 0o600))
	go os.WriteFile(pipe, contents, 0o600)
	return savedFile{path: pipe}
}

func TestABackupFromAPipeIsHeldToNotesAndReceiptsLikeAFile(t *testing.T) {
	l, notes := newLife(t, 0), Notes(t.TempDir())
	notes.NoteLeads(l.Cluster.Hex(), ids.ClusterID(99).Hex(), "gone", catalog.Leads{Tenants: map[ids.TenantID]stamp.Timestamp{7: hour}})
	l.newCluster().refuses(stopped("none").with(notes), l.files[0].piped(t), "cell gone")

	for _, first := range []savedFile{l.files[0], l.files[0].piped(t)} {
		notes = Notes(t.TempDir())
		if err := l.newCluster().restores(stopped("1=%d", l.now+hour).with(notes), first).Unrecorded; err != nil {
			t.Error(err)
		}
		l.newCluster().refuses(stopped("none").with(notes), l.files[0].piped(t), "was itself an advance")
	}
}

func TestADryRunAgreesWithTheRestoreAtAClusterThatHasGroups(t *testing.T) {
	for _, request := range []Request{stopped("none"), {Drill: true, AdvancedTo: []string{"none"}}} {
		l := newLife(t, 0)
		dry := request
		dry.DryRun = true
		busy := l.newCluster()
		busy.must(catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 1, Tenants: 1}})
		busy.refuses(dry, l.files[0], "has groups already")

		restored := l.newCluster()
		restored.restores(request, l.files[0])
		restored.restores(dry, l.files[0])
		dry.AdvancedTo = []string{fmt.Sprintf("1=%d", l.now+hour)}
		restored.refuses(dry, l.files[0], "has groups already")
	}
}

func TestADryRunFailsWhileAServersFilesAreUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, dry := newLife(t, 0), stopped("none")
		dry.DryRun = true
		next := l.newCluster()
		next.unread = map[ids.Address]string{"s:1": "it is damaged"}
		next.refuses(dry, l.files[0], "overrule --files s:1")
	})
}
