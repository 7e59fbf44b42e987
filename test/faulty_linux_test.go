package test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

// These binaries have clocks and disks that a test can tamper with. Each is built when first needed.
var faultyBinary, faultyAsker = buildFaulty("../cmd/tso"), buildFaulty("./asker")

func buildFaulty(pkg string) func() (string, error) {
	return func() (string, error) {
		return buildOnce("faulty-"+filepath.Base(pkg), func(path string) error { return faulty.Build(pkg, path) })
	}
}

// faultyRig is a rig in which each process has a machine of its own, with a clock and a disk.
type faultyRig struct {
	*rig
	machines map[*cluster.Process]*faulty.Machine
}

func startFaulty(t *testing.T, s shape) *faultyRig {
	t.Helper()
	// The builds come first, so that they starve no cluster.
	_, askerErr := faultyAsker()
	tampered, err := faultyBinary()
	if err := errors.Join(askerErr, err); err != nil {
		t.Fatal(err)
	}
	machines := map[*cluster.Process]*faulty.Machine{}
	s.Binary = tampered
	s.Prepare = func(p *cluster.Process) {
		m := newMachine(t)
		machines[p], p.Env = m, append(p.Env, m.Env())
		if p.DataDir != "" {
			p.DataDir = filepath.Join(m.Disk(), "data")
			p.Args = append(p.Args, "--data", p.DataDir)
		}
	}
	return &faultyRig{start(t, s), machines}
}

func newMachine(t *testing.T) *faulty.Machine {
	m, err := faulty.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (r *faultyRig) setClockRates(rate float64, processes ...*cluster.Process) {
	for _, p := range processes {
		r.machines[p].SetClockRate(rate)
	}
}

// cutPower stops the processes at one moment, and has their disks forget all that was not synced.
func (r *faultyRig) cutPower(processes ...*cluster.Process) {
	r.t.Helper()
	for _, p := range processes {
		p.Pause()
	}
	for _, p := range processes {
		p.Kill()
		r.must(r.machines[p].CutPower(faulty.AllUnsynced))
	}
}

func (r *faultyRig) powerOn(processes ...*cluster.Process) {
	r.t.Helper()
	for _, p := range processes {
		r.must(p.Start())
	}
}

func TestShippedBinaryHasNoFaultyClockOrDisk(t *testing.T) {
	tampered, err := faultyBinary()
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]bool{binary: false, tampered: true} {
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
