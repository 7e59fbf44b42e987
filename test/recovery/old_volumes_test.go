package recovery

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// line is a cluster and those that are restored in its place, at the same addresses and with the same servers.
type line struct {
	*rig.Rig
	file string
}

func startLine(t *testing.T, config cluster.Config) line {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 2 --tenants 4")
	return line{r, r.TakeBackup()}
}

// unmount stops some members, and puts their volumes aside under a name. A volume that is moved is no copy.
func (l line) unmount(name string, members ...*cluster.Process) {
	rig.KillAll(members)
	for _, p := range members {
		l.Must(os.Rename(p.DataDir, p.DataDir+"-"+name))
	}
}

func (l line) mount(name string, members ...*cluster.Process) {
	for _, p := range members {
		l.Must(os.Rename(p.DataDir+"-"+name, p.DataDir))
	}
}

func (l line) start(processes ...*cluster.Process) {
	for _, p := range processes {
		l.Must(p.Start())
	}
}

// replace puts the volumes aside, and restores the backup on empty ones.
func (l line) replace(name, flags string) {
	time.Sleep(time.Second) // The servers save their files.
	rig.KillAll(l.Servers())
	l.unmount(name, l.Members()...)
	formAgain(l.Rig, l.Servers()...)
	l.Operate("restore %s %s --advanced-to none", l.file, flags)
}

// advance takes tenant 1 an hour ahead, and returns its timestamp.
func (l line) advance() uint64 {
	l.Operate("tenant advance 1 --to %d", l.Get(1)+rig.Hour)
	return l.Get(1)
}

// refusesToServe returns the witnesses of a store that must give no timestamp.
func (l line) refusesToServe() []string {
	l.T.Helper()
	if said, err := l.Run(rig.Deadline(l.T, rig.Patience), "get", "1", "--timeout", "6s"); err == nil {
		l.T.Fatalf("the replaced cluster gave %s", said)
	}
	l.Prints("status", "was restored in place of this one")
	witnesses := slices.Sorted(maps.Keys(rig.Printed[report.Status](l.Rig, "status").Store.Witnesses))
	return strings.Fields(strings.Trim(fmt.Sprint(witnesses), "[]"))
}

func TestOldVolumesServeNothingThroughServersThatRememberTheirSuccessor(t *testing.T) {
	for name, c := range map[string]struct {
		config             cluster.Config
		volumes, restarted int
	}{
		"all of them":            {cluster.Config{}, 4, 3},
		"three, under TLS":       {cluster.Config{Secure: true}, 3, 3},
		"beside running servers": {cluster.Config{}, 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "all of them" {
				rig.LongTest(t)
			}
			l := startLine(t, c.config)
			l.replace("old", "--old-cluster-stopped")
			before, swapped, restarted := l.advance(), l.Members()[:c.volumes], l.Servers()[:c.restarted]
			rig.KillAll(slices.Concat(l.Members(), restarted))
			if c.restarted == 1 { // Only those that run know better.
				l.Must(os.RemoveAll(rig.StateDirOf(restarted[0])))
			}
			l.unmount("new", swapped...)
			l.mount("old", swapped...)
			l.start(slices.Concat(restarted, swapped)...)
			l.refusesToServe()

			rig.KillAll(restarted[:1])
			l.unmount("old", swapped...)
			l.mount("new", swapped...)
			l.start(slices.Concat(l.Members(), restarted[:1])...)
			l.GetsAbove(before)
			rig.Eventually(t, "every server has joined", func() bool {
				return !slices.ContainsFunc(l.StatusNow().Servers, func(s cluster.Server) bool { return !s.Alive })
			})
		})
	}
}

// swap starts everything again, on other volumes.
func (l line) swap(out, in string) {
	time.Sleep(time.Second) // The servers save their files.
	rig.KillAll(l.Servers())
	l.unmount(out, l.Members()...)
	l.mount(in, l.Members()...)
	l.start(l.Processes()...)
}

func TestAnOperatorCanReturnToAReplacedClusterWhichThenReplacesTheLaterOnes(t *testing.T) {
	rig.LongTest(t)
	l := startLine(t, cluster.Config{})
	l.replace("first", "--old-cluster-stopped")
	l.replace("second", "--old-cluster-stopped")
	l.swap("third", "second")
	l.refusesToServe()
	l.swap("second", "first")
	overrule := "member overrule " + strings.Join(l.refusesToServe(), " ")
	l.Prints("status", overrule)
	l.Operate("%s", overrule)
	before := l.advance()
	l.swap("first", "third")
	l.refusesToServe()
	l.swap("third", "first")
	l.GetsAbove(before)
}

func TestServersReturnFromADrillToTheLiveCluster(t *testing.T) {
	l := startLine(t, cluster.Config{})
	before := l.Get(1)
	l.replace("live", "--drill")
	l.swap("drill", "live")
	l.GetsAbove(before)
}
