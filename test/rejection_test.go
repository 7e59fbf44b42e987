package test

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
)

// toldWhy requires every kind of client, with the certificates in dir or with none, to fail with a mention of the reason.
// Each has time to spare, so none can pass by running out of it.
func (r *rig) toldWhy(dir, mention string) {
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
			r.t.Logf("%s was told in %v: %s", who, time.Since(began).Round(time.Millisecond), said)
			if !strings.Contains(said, mention) || strings.Contains(said, "No store member") || time.Since(began) > promise {
				r.t.Errorf("%s: want a prompt mention of %q, and no false trail", who, mention)
			}
		})
	}
	for who, client := range map[string]*tso.Client{"the Go client": r.dial(options...), "a stream": r.dial(append(options, tso.WithStreamsOnly())...)} {
		check(who, func() string {
			if _, err := client.Next(deadline(r.t, patience), 1); errors.Is(err, tso.ErrRejected) {
				return err.Error()
			}
			return ""
		})
	}
	for _, command := range []string{"get 1", "status", "top", "tenant create 7777", "backup " + filepath.Join(r.t.TempDir(), "backup")} {
		check(command, func() string {
			said, _ := exec.CommandContext(deadline(r.t, patience), binary, append(strings.Fields(command), flags...)...).CombinedOutput()
			return string(said)
		})
	}
	agent := assert.Must(r.NewAgent())
	agent.Args = append([]string{"agent", "--listen", agent.Address}, flags...)
	r.must(agent.Start())
	awaitLog(r.t, agent, "agent started")
	check("the agent", func() string { return r.askAgent(agent, 1).Error })
}

// One member is down, so no client can count on an answer from all.
func TestEveryClientIsToldThatItsCertificateIsRevokedExpiredOrMissing(t *testing.T) {
	r := start(t, shape{Config: secure, idle: true})
	revoked := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"}))
	r.run("cert revoke %s", certificateIn(revoked))
	expired := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "rip", Expires: time.Now().Add(-time.Minute)}))
	without(r.Members(), r.leader())[0].Kill()

	r.toldWhy(revoked, "revoked")
	r.toldWhy(expired, "expired")
	r.toldWhy("", "pass --tls")
}

func TestEveryClientIsToldThatTheClusterHasNoTLS(t *testing.T) {
	r := start(t, shape{idle: true})
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	r.toldWhy(assert.Must(authority.Issue(trust.Identity{Role: trust.Operator, Name: "alice", Expires: time.Now().Add(time.Hour)})), "without TLS")
}

// While the store is down, someone with no certificate takes all of its addresses, and claims that it has no TLS.
func TestForgedRejectionsDoNotOutlastTheForger(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Secure: true}, idle: true})
	killAll(r.Processes())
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
	if _, err := r.library.Next(deadline(t, patience), 1); !errors.Is(err, tso.ErrRejected) {
		t.Fatalf("Next: %v; the forgery did not work, so this test proves nothing", err)
	}
	for _, forger := range forgers {
		forger.Close()
	}
	r.restart(r.Processes()...)
	r.servesAll()
}
