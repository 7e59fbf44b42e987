package main

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

// Planting takes minutes and runs apart. This tells at once whoever has changed the code under a marker.
func TestMarkersAgreeWithTheListAndEveryBugCompiles(t *testing.T) {
	p, err := readProduct()
	if err != nil {
		t.Fatal(err)
	}
	for _, bugs := range byBuild(p.bugs) {
		typeCheck(t, mutate(bugs))
	}
}

// typeCheck checks the packages of some changed sources, against their imports as those are with no bug.
func typeCheck(t *testing.T, sources map[string]string) {
	dirs := map[string]bool{}
	for path := range sources {
		dirs[filepath.Dir(path)] = true
	}
	const format = "{{.ImportPath}}\t{{.Export}}\t{{.Dir}}{{range .GoFiles}}\t{{.}}{{end}}"
	list := exec.Command("go", slices.AppendSeq([]string{"list", "-export", "-deps", "-f", format}, maps.Keys(dirs))...)
	list.Stderr = t.Output()
	exports, files := map[string]string{}, token.NewFileSet()
	config := types.Config{
		Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) }),
		Error:    func(err error) { t.Errorf("with a bug planted here: %v", err) },
	}
	var changed [][]string
	for line := range strings.Lines(string(assert.Must(list.Output()))) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		exports[fields[0]] = fields[1]
		if dirs[fields[2]] {
			changed = append(changed, fields)
		}
	}
	for _, fields := range changed {
		var parsed []*ast.File
		for _, name := range fields[3:] {
			path := filepath.Join(fields[2], name)
			text, isChanged := sources[path]
			if !isChanged {
				text = string(assert.Must(os.ReadFile(path)))
			}
			file, err := parser.ParseFile(files, path, text, parser.SkipObjectResolution)
			if err != nil {
				t.Fatalf("with a bug planted here: %v", err)
			}
			parsed = append(parsed, file)
		}
		_, _ = config.Check(fields[0], files, parsed, nil) // Each error has been reported.
	}
}

func TestEveryNamedTestExists(t *testing.T) {
	for _, b := range allBugs() {
		for _, named := range b.tests {
			files, _ := filepath.Glob(filepath.Join("../../..", named.dir, "*_test.go"))
			if !slices.ContainsFunc(files, func(path string) bool {
				source, _ := os.ReadFile(path)
				return strings.Contains(string(source), "func "+named.name+"(")
			}) {
				t.Errorf("%s: %s has no %s", b.name, named.dir, named.name)
			}
		}
	}
}
