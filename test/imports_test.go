package test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const (
	module   = "github.com/ledgerline/tso"
	internal = module + "/internal/"
)

// layers are the folders under internal/, lowest first. A package may import only from its own layer and from lower ones.
var layers = []string{"base", "core", "auth", "net", "api", "node", "lab"}

func TestImportsPointOneWay(t *testing.T) {
	folders, err := os.ReadDir("../internal")
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range folders {
		if !slices.Contains(layers, folder.Name()) {
			t.Errorf("internal/%s is not one of the layers %v", folder.Name(), layers)
		}
	}
	for pkg, imports := range goList(t, "Imports", internal+"...") {
		for _, imported := range imports {
			if layerOf(imported) > layerOf(pkg) || imported == module && !within(pkg, internal+"lab") && pkg != internal+"node/agent" {
				t.Errorf("%s imports %s, which lies above it", pkg, imported)
			}
		}
	}
}

// layerOf returns a package's place in layers, or -1 if it is not under internal/.
func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return within(pkg, internal+layer) })
}

// impure are the packages, with all below them, that reach the world or other goroutines.
// A core may write to the logger that its shell gives it, since nothing is decided by that.
var impure = []string{"net", "os", "sync", "syscall", "crypto/rand", "golang.org/x/sys", "google.golang.org/grpc",
	internal + "base/dial", internal + "base/durable", internal + "base/entropy", internal + "base/logs", internal + "base/share", internal + "base/tunnel"}

func TestCoresTouchNeitherTheWorldNorOtherGoroutines(t *testing.T) {
	forbid(t, "Imports", internal+"core/...", "leave that to its shell", impure...)
}

func TestTheCheckerSharesNoCodeWithWhatItJudges(t *testing.T) {
	forbid(t, "Imports", internal+"lab/history", "a bug there could hide itself", module)
}

func TestTheClientLibraryLinksNoServerCode(t *testing.T) {
	forbid(t, "Deps", module, "every database node would carry it",
		internal+"core/catalog", internal+"core/msg", internal+"api", internal+"node", internal+"lab", "go.etcd.io/raft", "github.com/prometheus")
}

func TestTheShippedBinaryLinksNoSimulatorAndNoChaos(t *testing.T) {
	forbid(t, "Deps", module+"/cmd/tso", "that belongs in tso-lab", internal+"lab/sim", internal+"lab/chaos", internal+"lab/faulty")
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
	pattern = strings.Replace(pattern, module, "..", 1) // To match an import path, Go would fetch modules that no build needs.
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
