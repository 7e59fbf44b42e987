package disks

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/test/rig"
)

func TestShippedBinaryHasNoFaultyClockOrDisk(t *testing.T) {
	tampered, err := rig.FaultyBinary()
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]bool{rig.Binary: false, tampered: true} {
		program, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, trace := range []string{faulty.ImportPath, faulty.Variable} {
			if got := bytes.Contains(program, []byte(trace)); got != want {
				t.Errorf("%s holds %q: %t; want %t", filepath.Base(path), trace, got, want)
			}
		}
	}
}
