package security

import (
	"errors"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// toldWhy requires every kind of client, with the certificates in dir or with none, to fail with a mention of the reason.
// Each has time to spare, so none can pass by running out of it.
func toldWhy(r *rig.Rig, dir, mention string) {
	var asking sync.WaitGroup
	defer asking.Wait()
	var options []tso.Option
	flags := []string{"--store", r.StoreFlag()}
	if dir != "" {
		options, flags = append(options, tso.WithCertificates(dir)), append(flags, "--tls", dir)
	}
	check := func(who string, ask func() string) {
		asking.Go(func() {
			began := time.Now()
			said := ask()
			r.T.Logf("%s was told in %v: %s", who, time.Since(began).Round(time.Millisecond), said)
			if !strings.Contains(said, mention) || strings.Contains(said, "No store member") || time.Since(began) > rig.Promise {
				r.T.Errorf("%s: want a prompt mention of %q, and no false trail", who, mention)
			}
		})
	}
	for who, client := range map[string]*tso.Client{"the Go client": r.Dial(options...), "a stream": r.Dial(append(options, tso.WithStreamsOnly())...)} {
		check(who, func() string {
			if _, err := client.Next(rig.Deadline(r.T, rig.Patience), 1); errors.Is(err, tso.ErrRejected) {
				return err.Error()
			}
			return ""
		})
	}
	for _, command := range []string{"get 1", "status", "top", "tenant create 7777", "backup " + filepath.Join(r.T.TempDir(), "backup")} {
		check(command, func() string {
			said, _ := exec.CommandContext(rig.Deadline(r.T, rig.Patience), rig.Binary, append(strings.Fields(command), flags...)...).CombinedOutput()
			return string(said)
		})
	}
	agent := assert.Must(r.NewAgent())
	agent.Args = append([]string{"agent", "--listen", agent.Address}, flags...)
	r.Must(agent.Start())
	rig.AwaitLog(r.T, agent, "agent started")
	check("the agent", func() string { return r.AskAgent(agent, 1).Error })
}

// One member is down, so no client can count on an answer from all.
func TestEveryClientIsToldThatItsCertificateIsRevokedExpiredOrMissing(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	revoked := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"}))
	r.Operate("cert revoke %s", rig.CertificateIn(revoked))
	expired := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "rip", Expires: time.Now().Add(-time.Minute)}))
	rig.Without(r.Members(), r.Leader())[0].Kill()

	toldWhy(r, revoked, "revoked")
	toldWhy(r, expired, "expired")
	toldWhy(r, "", "pass --tls")
}

func TestEveryClientIsToldThatTheClusterHasNoTLS(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	toldWhy(r, assert.Must(authority.Issue(trust.Identity{Role: trust.Operator, Name: "alice", Expires: time.Now().Add(time.Hour)})), "without TLS")
}

// While the store is down, someone with no certificate takes all of its addresses, and claims that it has no TLS.
func TestForgedRejectionsDoNotOutlastTheForger(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Idle: true})
	rig.KillAll(r.Processes())
	var forgers []net.Listener
	for _, address := range r.Store() {
		forger := assert.Must(net.Listen("tcp", address))
		forgers = append(forgers, forger)
		go func() {
			for conn, err := forger.Accept(); err == nil; conn, err = forger.Accept() {
				io.WriteString(conn, "HTTP/1.0 400 No TLS here\r\n\r\n")
				io.Copy(io.Discard, conn)
				conn.Close()
			}
		}()
	}
	if _, err := r.Library.Next(rig.Deadline(t, rig.Patience), 1); !errors.Is(err, tso.ErrRejected) {
		t.Fatalf("Next: %v; the forgery did not work, so this test proves nothing", err)
	}
	for _, forger := range forgers {
		forger.Close()
	}
	r.Restart(r.Processes()...)
	r.ServesAll()
}
