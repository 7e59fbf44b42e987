package upgrades

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

func TestDirectoriesThatWereMovedAfterARollbackCountAsOriginals(t *testing.T) {
	if knownbug.ExpectSlow(t, `the store waits on its copies`) {
		return
	}
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	later, _ := rig.BuildRelease(t, thirdRelease)
	r := rig.StartBare(t, cluster.Config{Binary: released})
	for _, p := range r.Members() {
		r.RestartAs(later, p)
		rig.Eventually(t, "the member has recorded its origin", func() bool {
			origin, _ := os.ReadFile(filepath.Join(p.DataDir, "origin"))
			return len(origin) > 0
		})
		p.Kill()
		r.Must(os.Rename(p.DataDir, p.DataDir+".old"))
		r.Must(os.CopyFS(p.DataDir, os.DirFS(p.DataDir+".old")))
		r.RestartAs(released, p)
	}
	rig.KillAll(r.Processes())
	for _, p := range r.Servers() {
		r.Must(os.RemoveAll(rig.StateDirOf(p)))
	}
	for _, p := range r.Processes() {
		p.Binary = rig.Binary
		r.Must(p.Start())
	}
	if _, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1"); err != nil {
		rig.AwaitLog(t, r.Members()[0], "are copies")
		t.Fatalf("the store waits on its copies: %v", err)
	}
}
