package test

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/ledgerline/tso"

// cores are the state machines that both the real shells and the simulator run.
var cores = []string{"allocator", "caller", "catalog", "fallback", "lease", "placement", "server", "shed", "store", "wire"}

// impure are the packages, with all below them, that reach the world or other goroutines.
// A core may write to the logger that its shell gives it, since nothing is decided by that.
var impure = []string{"net", "os", "sync", "syscall", "crypto/rand", module + "/internal/entropy", "golang.org/x/sys", "google.golang.org/grpc"}

func TestCoresTouchNeitherTheWorldNorOtherGoroutines(t *testing.T) {
	for _, core := range cores {
		for _, imported := range importsOf(t, core) {
			if slices.ContainsFunc(impure, func(root string) bool { return within(imported, root) }) {
				t.Errorf("the core internal/%s imports %s; leave that to its shell", core, imported)
			}
		}
	}
}

func TestTheCheckerSharesNoCodeWithWhatItJudges(t *testing.T) {
	for _, imported := range importsOf(t, "history") {
		if within(imported, module) {
			t.Errorf("internal/history imports %s; a bug there could hide itself", imported)
		}
	}
}

func importsOf(t *testing.T, name string) []string {
	t.Helper()
	pkg, err := build.ImportDir(filepath.Join("..", "internal", name), 0)
	if err != nil {
		t.Error(err)
	}
	return pkg.Imports
}

func within(path, root string) bool { return path == root || strings.HasPrefix(path, root+"/") }
