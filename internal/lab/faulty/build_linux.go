package faulty

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// ImportPath is the import path of this package.
const ImportPath = "github.com/ledgerline/tso/internal/lab/faulty"

// Build compiles a program of this module so that it can run on a Machine. It uses
// the race detector if the caller does, and puts the rewritten sources beside the binary.
func Build(pkg, binary string) error { return compile(pkg, binary, "build") }

// Inside moves a test onto a machine, so that the test can call the code under test directly.
// It builds the test's package as Build would, runs the test again in that binary, and returns nil.
// In that second run it returns the machine.
func Inside(t *testing.T) *Machine {
	t.Helper()
	if own != nil {
		return own
	}
	binary := filepath.Join(t.TempDir(), "test")
	if err := compile(".", binary, "test", "-c", "-vet=off"); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(binary, "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), Variable+"="+t.TempDir())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s%v", bytes.TrimPrefix(out, []byte("--- FAIL: ")), err)
	}
	return nil
}

func compile(pkg, binary string, command ...string) error {
	overlay, err := writeOverlay(pkg, binary+".overlay")
	if err != nil {
		return err
	}
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	_, err = goCommand(append(command, fmt.Sprint("-race=", race), "-overlay", overlay, "-o", binary, pkg)...)
	return err
}

func goCommand(args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.Command("go", args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &stderr)
	}
	return string(out), nil
}

// overlay tells the go command to read other files in place of some sources.
type overlay struct{ Replace map[string]string }

// inheritedOverlay returns the overlay that GOFLAGS names, which is how a planted bug reaches a test's own builds.
func inheritedOverlay() (overlay, error) {
	o := overlay{Replace: map[string]string{}}
	for flag := range strings.FieldsSeq(os.Getenv("GOFLAGS")) {
		if path, found := strings.CutPrefix(flag, "-overlay="); found {
			data, err := os.ReadFile(path)
			if err != nil {
				return o, err
			}
			return o, json.Unmarshal(data, &o)
		}
	}
	return o, nil
}

// writeOverlay redirects all the sources of this module that pkg is built from, and returns the overlay's path.
func writeOverlay(pkg, dir string) (string, error) {
	const sourcesOfThisModule = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	sources, err := goCommand("list", "-deps", "-f", sourcesOfThisModule, pkg)
	if err != nil {
		return "", err
	}
	o, err := inheritedOverlay()
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return "", err
	}
	for i, path := range strings.FieldsFunc(sources, func(r rune) bool { return r == '\n' }) {
		source, err := redirect(cmp.Or(o.Replace[path], path))
		if err != nil {
			return "", err
		}
		if source == nil {
			continue
		}
		o.Replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(o.Replace[path], source, 0o600); err != nil {
			return "", err
		}
	}
	data, err := json.Marshal(o)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, data, 0o600)
}

// redirect returns a source file in which every reading of a clock and every sync
// calls this package, or nil if it has none. Each line keeps its number.
func redirect(path string) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	text := func(n ast.Node) string { return string(source[n.Pos()-file.FileStart : n.End()-file.FileStart]) }
	var out, unused []byte
	copied := file.FileStart
	replace := func(n ast.Node, with string) {
		out = append(append(out, source[copied-file.FileStart:n.Pos()-file.FileStart]...), with...)
		copied = n.End()
	}
	standIn := func(function ast.Node, name string) {
		replace(function, "faulty."+name)
		unused = fmt.Appendf(unused, "var _ = %s\n", text(function)) // The replaced call may have been the only use of an import.
	}

	replace(file.Name, fmt.Sprintf("%s; import %q", file.Name.Name, ImportPath))
	for node := range ast.Preorder(file) {
		switch n := node.(type) {
		case *ast.SelectorExpr:
			if name := text(n); name == "time.Now" || name == "unix.ClockGettime" || name == "durable.SyncData" {
				standIn(n, n.Sel.Name)
			}
		case *ast.CallExpr:
			if method, ok := n.Fun.(*ast.SelectorExpr); ok && method.Sel.Name == "Sync" && len(n.Args) == 0 {
				replace(n, "faulty.Sync("+text(method.X)+")")
			} else if strings.HasPrefix(text(n), "unix.RawSyscall(unix.SYS_CLOCK_GETTIME,") {
				standIn(n.Fun, "RawClockGettime")
			}
		}
	}
	if copied == file.Name.End() {
		return nil, nil
	}
	return slices.Concat(out, source[copied-file.FileStart:], unused), nil
}
