package disks

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// A write and a sync still succeed on a file that no new process would read.
func TestCommandsOutlastARestartThoughEveryLogWasLostWhileItsMemberRan(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	harms := []func(log string, old []byte) error{
		func(log string, _ []byte) error { return os.Rename(filepath.Dir(log), filepath.Dir(log)+".moved") },
		func(log string, _ []byte) error { return os.Remove(log) },
		func(log string, old []byte) error { return os.WriteFile(log, old, 0o600) },
		func(log string, old []byte) error {
			return errors.Join(os.WriteFile(log+".copy", old, 0o600), os.Rename(log+".copy", log))
		},
	}
	for i, p := range r.Members() {
		old := rig.ReadFile(t, rig.LogOf(p))
		r.Operate("tenant create %d", 5000+i)
		r.Must(harms[i](rig.LogOf(p), []byte(old)))
	}
	r.Operate("tenant create 6000")
	r.PushGroupAhead(1)
	r.Outage(func() {
		rig.KillAll(r.Members())
		r.Restart(r.Members()...)
	})
	r.Get(6000)
	r.ServesAll()
}

func TestEveryStatusNamesAMemberThatHasLostItsLog(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	p := rig.Without(r.Members(), r.Leader())[0]
	r.Must(os.Remove(rig.LogOf(p)))
	r.EveryMemberReports("the lost log", func(s report.Status) bool {
		return !slices.ContainsFunc(s.Store.Members, func(m report.Member) bool { return m.LostLog != (string(m.Address) == p.Address) })
	})
	r.StatusSays("Log lost while running")
}

// With no majority nothing is saved, so no save can meet the loss.
func TestMemberThatRunsAlonePutsItsFilesBack(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true, Config: cluster.Config{Secure: true}})
	p := r.Members()[0]
	secrets := filepath.Join(p.DataDir, "secrets")
	written := func(path string) func() bool {
		return func() bool { data, _ := os.ReadFile(path); return len(bytes.Trim(data, "\x00")) > 0 }
	}
	rig.Eventually(t, "the tickets' secrets are saved", written(secrets))
	rig.KillAll(r.Members()[1:])
	rig.Eventually(t, "the member has no leader", func() bool { return rig.TryHTTP(t, nil, p.Address, "GET /readyz") == http.StatusServiceUnavailable })
	r.Must(os.Rename(p.DataDir, p.DataDir+".moved"))
	rig.Eventually(t, "the log is back", written(rig.LogOf(p)))
	rig.Eventually(t, "the secrets are back", written(secrets))
	p.Kill()
	if len(rig.ReplayDisk(t, p.DataDir).Groups) == 0 {
		t.Error("the new log has no groups")
	}
	r.Restart(r.Members()...)
}

// The members start on bare mount points, and form an empty cluster there.
func TestVolumesThatAppearAfterTheirMembersStartedKeepTheirLogs(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	all := slices.Concat(r.Members(), r.Servers())
	rig.KillAll(all)
	for _, p := range r.Members() {
		r.Must(errors.Join(os.Rename(p.DataDir, p.DataDir+".volume"), os.Symlink(t.TempDir(), p.DataDir), p.Start()))
	}
	for _, p := range r.Members() {
		r.Must(p.WaitReady(rig.Deadline(t, rig.Patience)))
	}
	for _, p := range r.Members() {
		r.Must(errors.Join(os.Symlink(p.DataDir+".volume", p.DataDir+".link"), os.Rename(p.DataDir+".link", p.DataDir)))
		rig.AwaitLog(t, p, "deleted, moved or replaced; this member has locked it again")
	}
	for _, p := range r.Members() {
		rig.AwaitLog(t, p, "restart this member to use that log")
	}
	rig.KillAll(r.Members())
	r.Restart(all...)
	r.ServesAll()
}
