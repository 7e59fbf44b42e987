package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The hunt takes minutes and runs apart. This tells at once whoever has changed a line that a bug is planted in.
func TestEveryEditStillMatches(t *testing.T) {
	for _, b := range allBugs() {
		if _, err := b.apply(); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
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
