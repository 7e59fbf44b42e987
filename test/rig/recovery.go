package rig

import (
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// StateDirOf returns where a server remembers its cluster. It has no flag for that.
func StateDirOf(server *cluster.Process) string {
	return filepath.Join(filepath.Dir(server.LogPath), server.Name, "tso")
}

// AwaitFile returns the path of the one file that a server has written in a directory.
func (r *Rig) AwaitFile(dir string) string {
	var paths []string
	Eventually(r.T, "a server has written its file", func() bool {
		paths = assert.Must(filepath.Glob(filepath.Join(dir, "*.memory")))
		return len(paths) == 1
	})
	return paths[0]
}

// AwaitMemories waits until each server's file holds all that the store has done so far. The next write may not.
func (r *Rig) AwaitMemories() {
	for _, p := range r.Servers() {
		file, seen := r.AwaitFile(StateDirOf(p)), map[string]bool{}
		Eventually(r.T, "a server has written its file twice", func() bool {
			data, _ := os.ReadFile(file)
			seen[string(data)] = true
			return len(seen) > 2
		})
	}
}

// AwaitHalt waits until the store says that every server has signed proof against it, and then for as long as a restart takes.
func (r *Rig) AwaitHalt() {
	Eventually(r.T, "the status names every witness", func() bool {
		said, _ := r.Run(Deadline(r.T, Patience), "status", "--json")
		return len(regexp.MustCompile(`": ?"revision \d+, and has a member's signature`).FindAllString(said, -1)) == len(r.Servers())
	})
	for _, p := range r.Members() {
		AwaitLog(r.T, p, "has a member's signature")
	}
	time.Sleep(Stall) // A restart would be over by now.
}

const RestoreCommand = "restore %s --old-cluster-stopped --advanced-to %v"

func LogOf(member *cluster.Process) string { return filepath.Join(member.DataDir, "raft.log") }

func KillAll(processes []*cluster.Process) {
	for _, p := range processes {
		p.Kill()
	}
}

// ContinuesOn asks a restored cluster for every tenant, with a new client. The history
// goes on, so it holds both clusters to one order.
func (r *Rig) ContinuesOn(restored *cluster.Cluster) {
	library, err := tso.Dial(dial.Unguarded(Deadline(r.T, Patience)), restored.Store())
	r.Must(err)
	defer library.Close()
	r.Library = library
	r.ServesAll()
	r.Tenants = nil // Nothing is left to ask of the old cluster.
}

// Lose stops the load, which has nobody left to ask, and then the whole cluster.
func (r *Rig) Lose() {
	r.Calls, r.Load = r.Stop(), nil
	KillAll(r.Processes())
}

func (r *Rig) TakeBackup() (file string) {
	file = filepath.Join(r.T.TempDir(), "tso.backup")
	r.Operate("backup %s", file)
	return file
}

// ReplaceBy backs the cluster up, cuts its power, and restores it into an empty one.
func (r *Rig) ReplaceBy(empty *cluster.Cluster) *Rig {
	next, file := &Rig{Cluster: empty, T: r.T}, r.TakeBackup()
	KillAll(r.Processes())
	next.Operate(RestoreCommand, file, "none")
	return next
}

// GetsAbove demands that tenant 1's next timestamp exceeds an earlier one.
func (r *Rig) GetsAbove(before uint64) (after uint64) {
	r.T.Helper()
	after = r.Get(1)
	if after <= before {
		r.T.Errorf("tenant 1 had %d, and then %d, which is %v earlier", before, after, tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
	}
	return after
}
