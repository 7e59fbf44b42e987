package test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/transport"
)

// stateDirOf returns where a server remembers its cluster. It has no flag for that.
func stateDirOf(server *cluster.Process) string {
	return filepath.Join(filepath.Dir(server.LogPath), server.Name, "tso")
}

// awaitFile returns the path of the one file that a server has written in a directory.
func (r *rig) awaitFile(dir string) string {
	var paths []string
	eventually(r.t, "a server has written its file", func() bool {
		paths = assert.Must(filepath.Glob(filepath.Join(dir, "*.memory")))
		return len(paths) == 1
	})
	return paths[0]
}

// awaitMemories waits until each server's file holds all that the store has done so far. The next write may not.
func (r *rig) awaitMemories() {
	for _, p := range r.Servers() {
		file, seen := r.awaitFile(stateDirOf(p)), map[string]bool{}
		eventually(r.t, "a server has written its file twice", func() bool {
			data, _ := os.ReadFile(file)
			seen[string(data)] = true
			return len(seen) > 2
		})
	}
}

// undo gives a command, and then starts every member from a copy of its disk that lacks it. The servers start once that store runs.
func (r *rig) undo(command string, args ...any) {
	copies := r.t.TempDir()
	killAll(r.Members())
	for _, p := range r.Members() {
		r.must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.DataDir)))
	}
	r.restart(r.Members()...)
	r.run(command, args...)
	r.servesAll()
	r.awaitMemories()
	killAll(r.Processes())
	for _, p := range r.Members() {
		r.must(os.RemoveAll(p.DataDir))
		r.must(os.CopyFS(p.DataDir, os.DirFS(filepath.Join(copies, p.Name))))
	}
	r.expectSilence(func() {
		for _, p := range r.Members() {
			r.must(p.Start())
		}
		r.leader()
		for _, p := range r.Servers() {
			r.must(p.Start())
		}
		r.awaitHalt()
	})
}

// awaitHalt waits until the store says that every server has signed proof against it, and then for as long as a restart takes.
func (r *rig) awaitHalt() {
	eventually(r.t, "the status names every witness", func() bool {
		said, _ := r.Run(deadline(r.t, patience), "status", "--json")
		return len(regexp.MustCompile(`": ?"revision \d+, and has a member's signature`).FindAllString(said, -1)) == len(r.Servers())
	})
	for _, p := range r.Members() {
		awaitLog(r.t, p, "has a member's signature")
	}
	time.Sleep(stall) // A restart would be over by now.
}

func TestStoreThatHasGoneBackHaltsUntilItsWitnessesAreOverruled(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	r.outage(func() {
		r.undo("tenant create 1000")
		for _, p := range r.Servers() {
			r.run("member overrule %s", p.Address)
		}
	})
	r.run("tenant create 1000")
	r.tenants = append(r.tenants, 1000)
}

func TestStoreThatHasLostAnAdvanceIsRestoredAboveIt(t *testing.T) {
	longTest(t)
	r := start(t, shape{idle: true})
	file, target := filepath.Join(t.TempDir(), "tso.backup"), r.get(1)+hour
	r.undo("tenant advance 1 --to %d --force", target)
	r.lose()
	r.run("backup %s --from-data %s", file, r.Members()[0].DataDir)
	for _, member := range r.Members() {
		r.must(os.RemoveAll(member.DataDir))
	}
	r.restart(r.Processes()...) // The servers keep their files, which are of another cluster now.
	r.run(restoreCommand, file, target)
	r.continuesOn(r.Cluster)
}

func TestServerServesWhateverBecameOfItsFile(t *testing.T) {
	longTest(t)
	dir := filepath.Join(t.TempDir(), "data")
	r := start(t, shape{Config: cluster.Config{Servers: 1, ServerFlags: []string{"--data", dir}}})
	server, file := r.Servers()[0], r.awaitFile(dir)
	for logged, harm := range map[string]func() error{
		"it is damaged":                func() error { return os.WriteFile(file, []byte("not what was written"), 0o600) },
		"in time; starting without it": func() error { return syscall.Mkfifo(file, 0o600) }, // Opening it hangs.
		"serving all the same":         func() error { r.must(os.Remove(dir)); return os.WriteFile(dir, nil, 0o600) },
	} {
		r.outage(func() {
			server.Kill()
			r.must(os.RemoveAll(dir))
			r.must(os.Mkdir(dir, 0o700))
			r.must(harm())
			r.must(server.Start())
		})
		r.servesAll()
		awaitLog(t, server, logged)
	}
}

func TestServerRemembersRevokedKeysThoughTheStoreHasLostEveryDisk(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startCluster(t, secure), t: t}
	r.run("init --groups 1 --tenants 1")
	thief := r.steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"})))
	honest := r.steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "honest"})))
	r.run("cert revoke %s", certificateIn(thief.Dir()))
	r.awaitMemories()
	withholdRevokedFiles(r.Cluster)
	killAll(r.Processes())
	for _, p := range r.Members() {
		r.must(os.RemoveAll(p.DataDir))
	}
	r.restart(r.Processes()...)
	r.run("init --groups 1 --tenants 1")
	for _, p := range r.Servers() {
		served := func(as *trust.Credentials) bool {
			return fetchJSON(cluster.HTTPTransport(as, trust.Server), p.Address, "/v1/tenants/1/timestamps", new(any))
		}
		eventually(t, "an honest client is served", func() bool { return served(honest) })
		if served(thief) {
			t.Errorf("%v serves the revoked client", p)
		}
	}
}

// The thief gets true marks from the members, and shows each again with one thing changed.
func TestStolenServerKeyHaltsNoStore(t *testing.T) {
	s := stealServer(t, cluster.Config{})
	s.server.Kill()
	id := s.ownCluster()
	var answer atomic.Pointer[msg.NextMark]
	thief := speakAs(t, s.key, s.server.Address, func(_ *transport.Endpoint, a transport.Arrival) {
		if m, err := msg.Decode(bytes.Clone(a.Payload)); err == nil && m.NextMark != nil {
			answer.Store(m.NextMark)
		}
	})
	show := func(mark catalog.Mark) catalog.Mark {
		eventually(t, "a member that serves has answered the thief", func() bool {
			for _, p := range s.Members() {
				thief.Send(p.Address, (&msg.Message{Cluster: id, Mark: &mark}).Encode())
			}
			last := answer.Load()
			return last != nil && last.Shown == mark
		})
		return answer.Load().Mark
	}
	mark := show(catalog.Mark{})
	for _, forge := range []func(){
		func() { mark.Position = endOfTime },
		func() { mark.Digest++ },
		func() { mark.Command.Revision += 1000 },
		func() { mark.Settled++ },
	} {
		forge()
		mark = show(mark)
		s.expectServed(1)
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
			if !strings.Contains(readFile(t, "../deploy/"+file), line) {
				t.Errorf("%s lacks %q", file, line)
			}
		}
	}
}
