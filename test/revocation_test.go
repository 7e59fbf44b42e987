package test

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// filesReloaded is longer than a process goes on using certificates that have been replaced.
const filesReloaded = 1200 * time.Millisecond

// A thief has the keys of a client, a server and a store member. The operator does what docs/security.md says.
func TestReplacingTheAuthorityAndRestartingInTurnEndsAllThatAThiefGot(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	next := assert.Must(trust.OpenAuthority(t.TempDir()))
	renewed := map[string]string{} // From a directory of credentials to the one that will replace its files.
	renew := func(dir string) {
		renewed[dir] = assert.Must(next.Issue(assert.Must(load(dir, nil).Self())))
	}
	renew(r.Credentials().Dir())
	for _, p := range r.Processes() {
		renew(certificatesOf(p))
	}
	install := func(name string, keepOld bool) {
		for dir, from := range renewed {
			data := assert.Must(os.ReadFile(filepath.Join(from, name)))
			if keepOld {
				data = append(data, assert.Must(os.ReadFile(filepath.Join(dir, name)))...)
			}
			r.must(os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
	}

	install(trust.AuthorityFile, true)
	time.Sleep(filesReloaded)
	thief := r.dial(tso.WithCertificates(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))))
	_, err := thief.Next(deadline(t, promise), 1)
	r.must(err)
	asServer := load(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"})).Transport(trust.Store)
	defer asServer.CloseIdleConnections()
	stolen := r.secrets(asServer)
	if len(stolen) == 0 {
		t.Fatal("a server's key fetched no secret")
	}
	// It claims to have been made under the new authority alone.
	planted := stolen[0]
	planted.ID, planted.Authorities = planted.ID+1, load(renewed[r.Credentials().Dir()], nil).Authorities()
	r.plant(planted, r.Members()[2])
	stolen = append(stolen, planted)

	install(trust.CertificateFile, false)
	install(trust.KeyFile, false)
	time.Sleep(filesReloaded)
	install(trust.AuthorityFile, false)
	time.Sleep(filesReloaded)
	for _, p := range r.Processes() {
		r.terminate(p)
		r.restart(p)
		r.servesAll()
		stolen = append(stolen, r.secrets(asServer)...) // Over the connections that it has kept open.
	}

	if ts, err := thief.Next(deadline(t, 3*time.Second), 1); err == nil {
		t.Errorf("the thief's ticket got the timestamp %d", ts)
	}
	inUse := r.secrets(load(certificatesOf(r.Servers()[0]), nil).Transport(trust.Store))
	if len(inUse) == 0 {
		t.Error("the members give a server no secret")
	}
	for _, secret := range inUse {
		if slices.ContainsFunc(stolen, func(s ticket.Secret) bool { return s.ID == secret.ID }) {
			t.Errorf("a member still gives servers secret %d, which the thief knows", secret.ID)
		}
	}
}

func certificatesOf(p *cluster.Process) string { return p.Args[slices.Index(p.Args, "--tls")+1] }

// secrets returns all that the members hand out over a transport. It skips a member that refuses.
func (r *rig) secrets(via http.RoundTripper) (all []ticket.Secret) {
	client := &http.Client{Transport: via, Timeout: patience}
	for _, member := range r.Store() {
		response, err := client.Post("https://"+member+ticket.SecretsPath, "", nil)
		if err != nil {
			continue
		}
		var some []ticket.Secret
		if response.StatusCode == http.StatusOK {
			r.must(json.Unmarshal(assert.Must(io.ReadAll(response.Body)), &some))
		}
		response.Body.Close()
		all = append(all, some...)
	}
	return all
}

// plant takes a member's place until another member has fetched a secret from it.
func (r *rig) plant(secret ticket.Secret, as *cluster.Process) {
	as.Kill()
	victim := without(r.Members(), as)[0]
	var fetched atomic.Bool
	impostor := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if from, _ := trust.Peer(*request.TLS); from.Name == victim.Address {
			fetched.Store(true)
		}
		json.NewEncoder(w).Encode([]ticket.Secret{secret})
	})}
	config := load(certificatesOf(as), nil).Accepting()
	config.NextProtos = []string{"http/1.1"}
	go impostor.Serve(tls.NewListener(assert.Must(net.Listen("tcp", as.Address)), config))

	// A process fetches secrets when it starts.
	r.outage(func() {
		victim.Kill()
		r.must(victim.Start())
		eventually(r.t, "a member has fetched the planted secret", fetched.Load)
		r.must(impostor.Shutdown(deadline(r.t, patience)))
		r.restart(as)
	})
}
