package pdclient

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// replaceAuthority follows docs/security.md as far as the processes' certificates, and restarts each process.
func replaceAuthority(t *testing.T, newClient bool) {
	r := startIdle(t, cluster.Config{Secure: true, Lease: 3 * time.Second})
	dial := func() pd.Client {
		client := r.wrap(pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), securityIn(r.Credentials().Dir()), safepd.Announce()))
		t.Cleanup(client.Close)
		return client
	}
	client, next := dial(), assert.Must(trust.OpenAuthority(t.TempDir()))
	read := func(dir, name string) []byte { return assert.Must(os.ReadFile(filepath.Join(dir, name))) }
	dirOf := func(p *cluster.Process) string { return p.Args[slices.Index(p.Args, "--tls")+1] }
	added := read(assert.Must(next.Issue(trust.Identity{Role: trust.Client, Name: "any"})), trust.AuthorityFile)
	dirs := []string{r.Credentials().Dir()}
	for _, p := range r.Processes() {
		dirs = append(dirs, dirOf(p))
	}
	for _, dir := range dirs {
		r.must(os.WriteFile(filepath.Join(dir, trust.AuthorityFile), append(read(dir, trust.AuthorityFile), added...), 0o600))
	}
	time.Sleep(2 * time.Second) // The processes read their files again.
	if newClient {
		client = dial()
	}
	for role, processes := range map[trust.Role][]*cluster.Process{trust.Server: r.Servers(), trust.Store: r.Members()} {
		for _, p := range processes {
			renewed := assert.Must(next.Issue(trust.Identity{Role: role, Name: p.Address, Expires: time.Now().Add(time.Hour)}))
			for _, name := range []string{trust.CertificateFile, trust.KeyFile} {
				r.must(os.WriteFile(filepath.Join(dirOf(p), name), read(renewed, name), 0o600))
			}
			p.Kill()
			r.must(p.Start())
			r.must(p.WaitReady(r.within(patience)))
		}
	}
	for ctx := r.within(promise); r.ask(ctx, client, 0, 1) != nil; {
		if ctx.Err() != nil {
			t.Fatal("the client is not served under the new authority")
		}
	}
}

func TestClientThatIsMadeAfterAnAuthorityIsAddedOutlivesTheOldOne(t *testing.T) {
	replaceAuthority(t, true)
}

// TiKV's client reads ca.crt only in its constructor.
func TestClientOutlivesTheAuthorityThatItWasMadeUnder(t *testing.T) {
	if knownbug.Expect(t, `not served under the new authority`) {
		return
	}
	replaceAuthority(t, false)
}
