package test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/cluster"
)

// fillDisk makes every write of p to a file fail, which needs no root, and
// waits until p has said so.
func (r *rig) fillDisk(p *cluster.Process) (free func()) {
	r.t.Helper()
	var before unix.Rlimit
	r.must(unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, nil, &before))
	r.must(unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 0, Max: before.Max}, nil))
	return func() {
		r.t.Helper()
		awaitLog(r.t, p, unix.EFBIG.Error())
		if !p.Running() {
			r.t.Fatalf("%v exited; it should wait for space", p)
		}
		r.must(unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &before, nil))
	}
}

func TestLeaderWithAFullDiskGivesWayAndRecovers(t *testing.T) {
	r := start(t, shape{})
	full := r.leader()
	free := r.fillDisk(full)

	r.pushAhead(1)
	r.primary(1).Kill()
	r.servesAll()

	free()
	r.must(full.WaitReady(deadline(t, patience)))
	without(r.Members(), full)[0].Kill() // Now no entry commits without the recovered member.
	r.pushAhead(1)
}

func TestNothingIsAcknowledgedOrLostWhileEveryDiskIsFull(t *testing.T) {
	r := start(t, shape{})
	r.pushAhead(1)

	r.outage(func() {
		var frees []func()
		for _, p := range r.Members() {
			frees = append(frees, r.fillDisk(p))
		}
		if _, err := r.Run(deadline(t, longLease), "tenant", "create", "1000"); err == nil {
			t.Error("a tenant was created though no disk could hold it")
		}
		for _, free := range frees {
			free()
		}
	})
	r.servesAll()
	r.pushAhead(1)

	r.outage(func() { // What the failed writes left on disk must be readable.
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.must(p.Start())
		}
	})
}
