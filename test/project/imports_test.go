package project

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// layers are the folders under internal/, lowest first. A package may import only from its own layer and from lower ones.
var layers = []string{"base", "core", "auth", "net", "api", "node", "lab"}

func TestImportsPointOneWay(t *testing.T) {
	folders, err := os.ReadDir("../../internal")
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range folders {
		if !slices.Contains(layers, folder.Name()) {
			t.Errorf("internal/%s is not one of the layers %v", folder.Name(), layers)
		}
	}
	for pkg, imports := range goList(t, "Imports", rig.Internal+"...") {
		for _, imported := range imports {
			if layerOf(imported) > layerOf(pkg) || imported == rig.Module && !within(pkg, rig.Internal+"lab") && pkg != rig.Internal+"node/agent" {
				t.Errorf("%s imports %s, which lies above it", pkg, imported)
			}
		}
	}
}

// layerOf returns a package's place in layers, or -1 if it is not under internal/.
func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return within(pkg, rig.Internal+layer) })
}

// impure are the packages, with all below them, that reach the world or other goroutines.
// A core may write to the logger that its shell gives it, since nothing is decided by that.
var impure = []string{"net", "os", "sync", "syscall", "crypto/rand", "golang.org/x/sys", "google.golang.org/grpc",
	rig.Internal + "base/dial", rig.Internal + "base/durable", rig.Internal + "base/entropy", rig.Internal + "base/logs", rig.Internal + "base/share", rig.Internal + "base/tunnel"}

func TestCoresTouchNeitherTheWorldNorOtherGoroutines(t *testing.T) {
	forbid(t, "Imports", rig.Internal+"core/...", "leave that to its shell", impure...)
}

func TestTheCheckerSharesNoCodeWithWhatItJudges(t *testing.T) {
	forbid(t, "Imports", rig.Internal+"lab/history", "a bug there could hide itself", rig.Module)
}

func TestTheClientLibraryLinksNoServerCode(t *testing.T) {
	forbid(t, "Deps", rig.Module, "every database node would carry it",
		rig.Internal+"core/catalog", rig.Internal+"core/msg", rig.Internal+"api", rig.Internal+"node", rig.Internal+"lab", "go.etcd.io/raft", "github.com/prometheus")
}

func TestTheShippedBinaryLinksNoSimulatorAndNoChaos(t *testing.T) {
	forbid(t, "Deps", rig.Module+"/cmd/tso", "that belongs in tso-lab", rig.Internal+"lab/sim", rig.Internal+"lab/chaos", rig.Internal+"lab/faulty")
}

// forbid fails if the packages that match a pattern list any of the roots, or a package below one, in a field of `go list`.
func forbid(t *testing.T, field, pattern, why string, roots ...string) {
	t.Helper()
	for pkg, listed := range goList(t, field, pattern) {
		for _, other := range listed {
			if slices.ContainsFunc(roots, func(root string) bool { return within(other, root) }) {
				t.Errorf("%s depends on %s; %s", pkg, other, why)
			}
		}
	}
}

// goList returns the Imports or the Deps of each package that matches a pattern.
func goList(t *testing.T, field, pattern string) map[string][]string {
	t.Helper()
	pattern = strings.Replace(pattern, rig.Module, "../..", 1) // To match an import path, Go would fetch modules that no build needs.
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, pattern).Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list %s found nothing: %v", pattern, err)
	}
	lists := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		words := strings.Fields(line)
		lists[words[0]] = words[1:]
	}
	return lists
}

func within(path, root string) bool { return path == root || strings.HasPrefix(path, root+"/") }
