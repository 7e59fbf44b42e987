package rig

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

// These binaries have clocks and disks that a test can tamper with. Each is built when first needed.
var FaultyBinary, faultyAsker = buildFaulty("../../cmd/tso"), buildFaulty("../asker")

func buildFaulty(pkg string) func() (string, error) {
	return func() (string, error) {
		return BuildOnce("faulty-"+filepath.Base(pkg), func(path string) error { return faulty.Build(pkg, path) })
	}
}

// FaultyRig is a rig in which each process has a machine of its own, with a clock and a disk.
type FaultyRig struct {
	*Rig
	Machines map[*cluster.Process]*faulty.Machine
}

func StartFaulty(t *testing.T, s Shape) *FaultyRig {
	t.Helper()
	// The builds come first, so that they starve no cluster.
	_, askerErr := faultyAsker()
	tampered, err := FaultyBinary()
	if err := errors.Join(askerErr, err); err != nil {
		t.Fatal(err)
	}
	machines := map[*cluster.Process]*faulty.Machine{}
	s.Binary = tampered
	s.Prepare = func(p *cluster.Process) {
		m := NewMachine(t)
		machines[p], p.Env = m, append(p.Env, m.Env())
		if p.DataDir != "" {
			p.DataDir = filepath.Join(m.Disk(), "data")
			p.Args = append(p.Args, "--data", p.DataDir)
		}
	}
	return &FaultyRig{Start(t, s), machines}
}

func NewMachine(t *testing.T) *faulty.Machine {
	m, err := faulty.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (r *FaultyRig) SetClockRates(rate float64, processes ...*cluster.Process) {
	for _, p := range processes {
		r.Machines[p].SetClockRate(rate)
	}
}

// CutPower stops the processes at one moment, and has their disks forget all that was not synced.
func (r *FaultyRig) CutPower(processes ...*cluster.Process) {
	r.T.Helper()
	for _, p := range processes {
		p.Pause()
	}
	for _, p := range processes {
		p.Kill()
		r.Must(r.Machines[p].CutPower(faulty.AllUnsynced))
	}
}

func (r *FaultyRig) PowerOn(processes ...*cluster.Process) {
	r.T.Helper()
	for _, p := range processes {
		r.Must(p.Start())
	}
}

// FillDisks makes the members' every write to a file fail, which needs no root.
// Before it gives the space back, free waits until each has logged the failure. Do not defer it: the rig would then judge
// the cluster before or after the stuck entries take effect, by chance.
func (r *Rig) FillDisks(members ...*cluster.Process) (free func()) {
	r.T.Helper()
	var frees []func() error
	for _, p := range members {
		free, err := p.FillDisk()
		r.Must(err)
		frees = append(frees, free)
	}
	return func() {
		r.T.Helper()
		for i, p := range members {
			AwaitLog(r.T, p, unix.EFBIG.Error())
			if !p.Running() {
				r.T.Fatalf("%v exited; it should wait for space", p)
			}
			r.Must(frees[i]())
		}
	}
}
