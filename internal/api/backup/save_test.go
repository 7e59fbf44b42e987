package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/trail"
)

func fileAt(cluster ids.ClusterID, term uint64, revision ids.Revision) []byte {
	return Encode(&catalog.Backup{Cluster: cluster, Term: term, Revision: revision})
}

func save(path string, file []byte) error {
	_, err := Save(path, file)
	return err
}

func holds(path string, file []byte) bool {
	held, _ := os.ReadFile(path)
	return bytes.Equal(held, file)
}

func TestSaveReplacesOnlyWhatTheNewBackupSupersedes(t *testing.T) {
	successor := func(from ids.Revision) []byte {
		return Encode(&catalog.Backup{Cluster: 2, RestoredFrom: trail.BackupID{Cluster: 1, At: ids.Position{Term: 5, Revision: from}}})
	}
	held := fileAt(1, 5, 50)
	for name, c := range map[string]struct {
		held, next []byte
		replaces   bool
	}{
		"a later one":                      {held, fileAt(1, 6, 51), true},
		"the same again":                   {held, held, true},
		"an earlier one":                   {held, fileAt(1, 5, 49), false},
		"a deposed leader's long log":      {held, fileAt(1, 4, 60), false},
		"a store that has lost entries":    {held, fileAt(1, 6, 40), false},
		"a cluster that was made by init":  {held, fileAt(2, 6, 60), false},
		"its successor":                    {held, successor(50), true},
		"the successor of an earlier file": {held, successor(49), false},
		"the predecessor":                  {successor(50), held, false},
		"over a damaged file":              {held[:len(held)-1], fileAt(2, 1, 1), true},
		"over another format":              {frame(version+1, nil), held, false},
	} {
		path := filepath.Join(t.TempDir(), "tso.backup")
		if err := save(path, c.held); err != nil {
			t.Fatal(err)
		}
		if err := save(path, c.next); (err == nil) != c.replaces || holds(path, c.next) != c.replaces {
			t.Errorf("%s: Save = %v; want it to replace the file: %v", name, err, c.replaces)
		}
	}
}

// An operator who is told that the file is later restores it, and assumes that it has every advance.
func TestSaveCallsTheHeldBackupLaterOnlyIfItIs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tso.backup")
	if err := save(path, fileAt(1, 5, 50)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		next []byte
		want string
	}{{fileAt(1, 5, 49), "holds a later backup"}, {fileAt(1, 6, 40), "--advanced-to"}, {fileAt(1, 4, 60), "--advanced-to"}} {
		if err := save(path, c.next); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("Save = %v; want %q in it", err, c.want)
		}
	}
}

func TestLatestOfManySavesAtOnceIsKept(t *testing.T) {
	const latest = 32
	path := filepath.Join(t.TempDir(), "tso.backup")
	var saves sync.WaitGroup
	for i := range ids.Revision(latest) {
		saves.Go(func() { save(path, fileAt(1, 1, latest-i)) })
	}
	saves.Wait()
	if !holds(path, fileAt(1, 1, latest)) {
		t.Error("an earlier backup was kept")
	}
}

func TestSaveFollowsLinksToAFileThatDoesNotExistYet(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("volume", 0o700), os.Symlink("volume/link", "link"), os.Symlink("file", "volume/link")); err != nil {
		t.Fatal(err)
	}
	if err := save("link", fileAt(1, 1, 1)); err != nil || !holds("volume/file", fileAt(1, 1, 1)) {
		t.Errorf("Save = %v; want the backup in volume/file", err)
	}
}

func TestSaveHarmsNoOtherFile(t *testing.T) {
	t.Chdir(t.TempDir())
	names := []string{"ca.key", "tso.backup.PREUPGRADE"} // The second looks like a temporary file.
	for _, name := range names {
		assert.NoError(os.WriteFile(name, []byte(name), 0o600))
	}
	assert.NoError(save("tso.backup", fileAt(1, 1, 1)))
	if err := save("ca.key", fileAt(1, 1, 1)); err == nil || !strings.Contains(err.Error(), "is not a backup") {
		t.Errorf("Save over a key = %v", err)
	}
	for _, name := range names {
		if !holds(name, []byte(name)) {
			t.Errorf("%s is lost", name)
		}
	}
}

func TestSaveKeepsBothBackupsIfItCannotCompareThem(t *testing.T) {
	earlier, restarted := fileAt(1, ids.Era(1).FirstTerm(), 50), fileAt(1, ids.Era(2).FirstTerm(), 60)
	for name, held := range map[string][]byte{"of an earlier era, with no lineage": earlier, "damaged": earlier[:len(earlier)-1]} {
		path := filepath.Join(t.TempDir(), "tso.backup")
		assert.NoError(save(path, held))
		if kept, err := Save(path, restarted); err != nil || !holds(kept, held) || !holds(path, restarted) {
			t.Errorf("%s: Save = %q, %v; want both backups kept", name, kept, err)
		}
		if kept, err := Save(path, restarted); err != nil || kept != "" {
			t.Errorf("%s: the next Save = %q, %v; want no further copy", name, kept, err)
		}
	}
}
