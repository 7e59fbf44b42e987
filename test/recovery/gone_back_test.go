package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/test/rig"
)

// undo gives a command, and then starts every member from a copy of its disk that lacks it. The servers start once that store runs.
func undo(r *rig.Rig, command string, args ...any) {
	copies := r.T.TempDir()
	rig.KillAll(r.Members())
	for _, p := range r.Members() {
		r.Must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.DataDir)))
	}
	r.Restart(r.Members()...)
	r.Operate(command, args...)
	r.ServesAll()
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
		r.Must(os.CopyFS(p.DataDir, os.DirFS(filepath.Join(copies, p.Name))))
		passForOriginal(r, p)
	}
	r.ExpectSilence(func() {
		for _, p := range r.Members() {
			r.Must(p.Start())
		}
		r.Leader()
		for _, p := range r.Servers() {
			r.Must(p.Start())
		}
		r.AwaitHalt()
	})
}

func TestStoreThatHasGoneBackHaltsUntilItsWitnessesAreOverruled(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	r.Outage(func() {
		undo(r, "tenant create 1000")
		for _, p := range r.Servers() {
			r.Operate("member overrule %s", p.Address)
		}
	})
	r.Operate("tenant create 1000")
	r.Tenants = append(r.Tenants, 1000)
}

func TestStoreThatHasLostAnAdvanceIsRestoredAboveIt(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	file, target := filepath.Join(t.TempDir(), "tso.backup"), r.Get(1)+rig.Hour
	undo(r, "tenant advance 1 --to %d --force", target)
	r.Lose()
	r.Operate("backup %s --from-data %s", file, r.Members()[0].DataDir)
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	r.Restart(r.Processes()...) // The servers keep their files, which are of another cluster now.
	r.Operate(rig.RestoreCommand, file, target)
	r.ContinuesOn(r.Cluster)
}

func TestServerServesWhateverBecameOfItsFile(t *testing.T) {
	rig.LongTest(t)
	dir := filepath.Join(t.TempDir(), "data")
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 1, ServerFlags: []string{"--data", dir}}})
	server, file := r.Servers()[0], r.AwaitFile(dir)
	for logged, harm := range map[string]func() error{
		"it is damaged":                func() error { return os.WriteFile(file, []byte("not what was written"), 0o600) },
		"in time; starting without it": func() error { return syscall.Mkfifo(file, 0o600) }, // Opening it hangs.
		"serving all the same":         func() error { r.Must(os.Remove(dir)); return os.WriteFile(dir, nil, 0o600) },
	} {
		r.Outage(func() {
			server.Kill()
			r.Must(os.RemoveAll(dir))
			r.Must(os.Mkdir(dir, 0o700))
			r.Must(harm())
			r.Must(server.Start())
		})
		r.ServesAll()
		rig.AwaitLog(t, server, logged)
	}
}

func TestServerRemembersRevokedKeysThoughTheStoreHasLostEveryDisk(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	thief := r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"})))
	honest := r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "honest"})))
	r.Operate("cert revoke %s", rig.CertificateIn(thief.Dir()))
	r.AwaitMemories()
	rig.WithholdRevokedFiles(r.Cluster)
	rig.KillAll(r.Processes())
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
	}
	r.Restart(r.Processes()...)
	r.Operate("init --groups 1 --tenants 1")
	for _, p := range r.Servers() {
		served := func(as *trust.Credentials) bool {
			return rig.FetchJSON(cluster.HTTPTransport(as, trust.Server), p.Address, "/v1/tenants/1/timestamps", new(any))
		}
		rig.Eventually(t, "an honest client is served", func() bool { return served(honest) })
		if served(thief) {
			t.Errorf("%v serves the revoked client", p)
		}
	}
}

// The thief gets true marks from the members, and shows each again with one thing changed.
func TestStolenServerKeyHaltsNoStore(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	s.Server.Kill()
	id := s.OwnCluster()
	var answer atomic.Pointer[msg.NextMark]
	thief := rig.SpeakAs(t, s.Key, s.Server.Address, func(_ *transport.Endpoint, a transport.Arrival) {
		if m, err := msg.Decode(bytes.Clone(a.Payload)); err == nil && m.NextMark != nil {
			answer.Store(m.NextMark)
		}
	})
	show := func(mark trail.Mark) trail.Mark {
		rig.Eventually(t, "a member that serves has answered the thief", func() bool {
			for _, p := range s.Members() {
				thief.Send(p.Address, (&msg.Message{Cluster: id, Mark: &mark}).Encode())
			}
			last := answer.Load()
			return last != nil && last.Shown == mark
		})
		return answer.Load().Mark
	}
	mark := show(trail.Mark{})
	for _, forge := range []func(){
		func() { mark.Position = rig.EndOfTime },
		func() { mark.Digest++ },
		func() { mark.Command.Revision += 1000 },
		func() { mark.Settled++ },
	} {
		forge()
		mark = show(mark)
		s.ExpectServed(1)
	}
	for _, p := range s.Members() {
		if strings.Contains(p.Log(), "has halted") {
			t.Errorf("%v has halted", p)
		}
	}
}

func TestShippedServersHaveAPlaceToRememberIn(t *testing.T) {
	for file, lines := range map[string][]string{
		"systemd/tso-serve.service": {"\nStateDirectory=tso-serve\n", "\nEnvironment=TSO_DATA=/var/lib/tso-serve\n"},
		"Dockerfile":                {"\nENV XDG_STATE_HOME=/var/lib\n", " /var/lib/tso\n"},
		"kubernetes/server.yaml":    {"{name: TSO_DATA, value: /var/lib/tso}", "{name: data, mountPath: /var/lib/tso}"},
	} {
		for _, line := range lines {
			if !strings.Contains(rig.ReadFile(t, "../../deploy/"+file), line) {
				t.Errorf("%s lacks %q", file, line)
			}
		}
	}
}
