package serve

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/statedir"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

var quiet = slog.New(slog.DiscardHandler)

func expectClusters(t *testing.T, f memoryFiles, want ...ids.ClusterID) {
	t.Helper()
	var got []ids.ClusterID
	loaded, _ := f.load()
	for _, memory := range loaded {
		got = append(got, memory.Cluster)
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("%s remembers the clusters %v; want %v", f.self, got, want)
	}
}

func TestServersThatShareADirectoryEachRememberEveryClusterOfTheirOwn(t *testing.T) {
	dirs := []string{t.TempDir()}
	a, b := memoryFiles{dirs, "[::1]:710", quiet}, memoryFiles{dirs, "[::1]:7101", quiet}
	assert.Must(a.save(server.Memory{Cluster: 1}))
	assert.Must(a.save(server.Memory{Cluster: 3}))
	assert.Must(b.save(server.Memory{Cluster: 5}))
	expectClusters(t, a, 1, 3)
	expectClusters(t, b, 5)
}

func TestDamagedMemoryIsLeftOut(t *testing.T) {
	f := memoryFiles{[]string{t.TempDir()}, "a:1", quiet}
	assert.Must(f.save(server.Memory{Cluster: 1}))
	path := assert.Must(f.save(server.Memory{Cluster: 3}))
	whole := assert.Must(os.ReadFile(path))
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, data := range [][]byte{whole[:i], flipped, make([]byte, i)} {
			assert.NoError(os.WriteFile(path, data, 0o600))
			expectClusters(t, f, 1)
			if _, unread := f.load(); len(unread) != 1 || unread[0].Cluster != 3 {
				t.Fatalf("these are reported as unread: %v", unread)
			}
		}
	}
}

func TestFileThatHangsIsReportedAsUnread(t *testing.T) {
	f := memoryFiles{[]string{t.TempDir()}, "a:1", quiet}
	path := assert.Must(f.save(server.Memory{Cluster: 3}))
	assert.NoError(os.Remove(path))
	assert.NoError(syscall.Mkfifo(path, 0o600))
	if _, unread := f.load(); len(unread) != 1 || unread[0].Cluster != 3 {
		t.Errorf("these are reported as unread: %v", unread)
	}
	assert.NoError(assert.Must(os.OpenFile(path, os.O_RDWR, 0)).Close()) // Ends the read.
}

func TestMemoriesTakeBoundedRoom(t *testing.T) {
	f := memoryFiles{[]string{t.TempDir()}, "a:1", quiet}
	for cluster := range ids.ClusterID(2 * maxMemories) {
		path := assert.Must(f.save(server.Memory{Cluster: cluster}))
		assert.NoError(os.WriteFile(path+".UNFINISHED", nil, 0o600))
	}
	loaded, _ := f.load()
	if left := assert.Must(f.list()); len(loaded) != maxMemories || len(left) != maxMemories {
		t.Errorf("%d are loaded, and %d files are left; want %d", len(loaded), len(left), maxMemories)
	}
}

func TestServerWithoutAHomeRemembersElsewhere(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", os.DevNull)
	dirs := statedir.Defaults()
	if len(dirs) != 2 || dirs[0] != "/dev/null/.local/state/tso" || filepath.Dir(dirs[1]) != "/var/tmp" {
		t.Fatalf("the directories are %v", dirs)
	}
	f := memoryFiles{[]string{dirs[0], filepath.Join(t.TempDir(), "new")}, "a:1", quiet}
	assert.Must(f.save(server.Memory{Cluster: 1}))
	expectClusters(t, f, 1)
}

func TestServerUsesNoDirectoryThatAnotherUserPutInItsWay(t *testing.T) {
	public := t.TempDir()
	assert.NoError(os.Chmod(public, os.ModeSticky|0o777))
	f := memoryFiles{[]string{filepath.Join(public, "tso")}, "a:1", quiet}
	assert.Must(f.save(server.Memory{Cluster: 1}))
	if os.Chown(f.dirs[0], os.Geteuid()+1, -1) != nil {
		lacking.Skip(t, "the right to give a directory away")
	}
	expectClusters(t, f)
	if path, err := f.save(server.Memory{Cluster: 1}); err == nil {
		t.Errorf("it wrote %s", path)
	}
}

func TestServerReadsNoFileThatAnotherUserPutInAPublicDirectory(t *testing.T) {
	f := memoryFiles{[]string{t.TempDir()}, "a:1", quiet}
	assert.NoError(os.Chmod(f.dirs[0], os.ModeSticky|0o777))
	assert.Must(f.save(server.Memory{Cluster: 1}))
	if os.Chown(assert.Must(f.save(server.Memory{Cluster: 3})), os.Geteuid()+1, -1) != nil {
		lacking.Skip(t, "the right to give a file away")
	}
	expectClusters(t, f, 1)
}

// No new mark comes while the store is down, which is when the file matters.
func TestMemoryIsSavedAgainAfterAFailureAndAfterItsFileIsDeleted(t *testing.T) {
	state := filepath.Join(t.TempDir(), "state")
	assert.NoError(os.WriteFile(state, nil, 0o600))
	f := memoryFiles{[]string{filepath.Join(state, "tso")}, "a:1", quiet}
	turns, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		f.keep(t.Context(), func(server.Memory, bool) server.Memory {
			<-turns
			return server.Memory{Cluster: 1, Mark: trail.Mark{Digest: 7}}
		})
	}()
	t.Cleanup(func() { close(turns); <-ended })
	for range 2 { // At first a file is in the directory's way, and then the directory is deleted.
		turns <- struct{}{}
		turns <- struct{}{}
		assert.NoError(os.Rename(state, filepath.Join(t.TempDir(), "gone")))
		turns <- struct{}{}
		turns <- struct{}{}
		expectClusters(t, f, 1)
	}
}
