package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestBugsLeaveNothingInTheUsersBuildCache(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the simulator from nothing")
	}
	planted, cache, temporary := filepath.Join(t.TempDir(), "planted"), t.TempDir(), t.TempDir()
	assert.NoError(exec.Command("go", "build", "-o", planted, self).Run())
	cmd := exec.Command(planted, "-name", "a carry drops the floor")
	cmd.Env = append(os.Environ(), "GOCACHE="+cache, "TMPDIR="+temporary)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, pattern := range []string{filepath.Join(cache, "*", "*-d"), filepath.Join(temporary, "*")} {
		if left := assert.Must(filepath.Glob(pattern)); len(left) > 0 {
			t.Errorf("%d files are left, such as %s", len(left), left[0])
		}
	}
}
