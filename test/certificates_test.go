package test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// certDir returns the directory in which the cluster's certificates are issued.
func (r *rig) certDir() string { return filepath.Dir(r.Credentials().Dir()) }

// issueOperator issues or renews an operator's certificate, and returns a copy that no renewal overwrites.
func (r *rig) issueOperator(name string) *trust.Credentials {
	return r.steal(strings.TrimSpace(r.run("cert --dir %s --operator %s", r.certDir(), name)))
}

// awaitRefusal requires every process to refuse each of the credentials.
func (r *rig) awaitRefusal(revoked ...*trust.Credentials) {
	r.t.Helper()
	for _, as := range revoked {
		for _, p := range r.Processes() {
			eventually(r.t, p.Name+" refuses the revoked key", func() bool { return tryHTTP(r.t, as, p.Address, "GET /metrics") == http.StatusForbidden })
		}
	}
}

func (r *rig) loseEveryDisk() {
	for _, p := range r.Processes() {
		p.Kill()
		r.must(os.RemoveAll(p.DataDir))
	}
	r.restart(r.Processes()...)
}

func TestKeyThatARenewalReplacedStaysListedAndCanBeRevoked(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startCluster(t, secure), t: t}
	first, second, third := r.issueOperator("bob"), r.issueOperator("bob"), r.issueOperator("bob")
	keyOf := func(c *trust.Credentials) string { return assert.Must(c.Self()).Key.String() }
	expectStates := func(states ...string) {
		t.Helper()
		var list struct{ Certificates []map[string]string }
		r.must(json.Unmarshal([]byte(r.run("cert list --json --dir %s", r.certDir())), &list))
		bobs := slices.DeleteFunc(list.Certificates, func(c map[string]string) bool { return c["name"] != "bob" || c["role"] != "operator" })
		for i, c := range []*trust.Credentials{first, second, third} {
			if len(bobs) != 3 || bobs[i]["key_id"] != keyOf(c) || bobs[i]["state"] != states[i] {
				t.Fatalf("the list has %v; want %v", bobs, states)
			}
		}
	}

	rejects(t, r.Cluster, "cert revoke "+certificateIn(filepath.Join(r.certDir(), "operator-bob")), keyOf(first))
	rejects(t, r.Cluster, "cert revoke "+filepath.Join(r.certDir(), trust.IssuedFile), "only the one")
	rejects(t, r.Cluster, "cert revoke bobby", "tso cert list")
	rejects(t, r.Cluster, "cert revoke local", "lock you out")
	r.run("cert revoke bob --dry-run")
	expectStates("replaced", "replaced", "current")

	r.run("cert revoke %s", keyOf(second))
	r.awaitRefusal(second)
	r.run("status --tls %s", first.Dir())
	expectStates("replaced", "revoked", "current")

	// The same name in another cluster, or in another role, is another holder's.
	elsewhere := t.TempDir()
	r.run("cert --dir %s --operator bob", elsewhere)
	rejects(t, r.Cluster, "cert revoke bob --dir "+elsewhere, "another cluster")
	r.run("cert revoke bob")
	r.awaitRefusal(first, third)
	r.run("cert --dir %s --client bob", r.certDir())
	rejects(t, r.Cluster, "cert revoke bob", "operator-bob or client-bob")
	r.run("cert revoke operator-bob")
	expectStates("revoked", "revoked", "revoked")
}

// A new store has no revoked key on its disks until the restore, and the first `tso init` would win.
func TestRevokedOperatorCannotUseTheClusterThatAwaitsARestore(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startCluster(t, secure), t: t}
	r.run("init --groups 2 --tenants 4")
	r.run("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.run("get 1")
	thief, backup := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"})), filepath.Join(t.TempDir(), "backup")
	r.run("cert revoke %s", certificateIn(thief))
	r.run("backup %s", backup)
	rejects(t, r.Cluster, "status --tls "+thief, "revoked")

	r.loseEveryDisk()

	if _, err := r.Run(deadline(t, promise), words("init --groups 2 --tenants 4 --tls %s", thief)...); err == nil {
		_, restored := r.Run(deadline(t, promise), words("restore %s --old-cluster-stopped --advanced-to none", backup)...)
		t.Errorf("the revoked operator made the groups. Tenant 1 had %s and now gets %s and the restore says: %v", before, r.run("get 1"), restored)
	}
}

func TestRestoreBringsBackNoKeyThatWasRevokedAfterTheBackup(t *testing.T) {
	longTest(t)
	t.Parallel()
	for _, keeper := range []string{"the operator", "the members"} {
		t.Run("revoked.crt is only with "+keeper, func(t *testing.T) {
			t.Parallel()
			r := &rig{Cluster: startCluster(t, secure), t: t}
			r.run("init --groups 2 --tenants 4")
			thief, operator, backup := r.issueOperator("thief"), r.issueOperator("restorer"), filepath.Join(t.TempDir(), "backup")
			r.run("backup %s", backup)
			r.run("cert revoke %s", certificateIn(thief.Dir()))
			if keeper == "the operator" {
				withholdRevokedFiles(r.Cluster)
				operator = r.issueOperator("newcomer")
			}
			r.loseEveryDisk()
			r.prints(fmt.Sprintf("restore %s --old-cluster-stopped --advanced-to none --tls %s", backup, operator.Dir()), "revoke again")
			r.awaitRefusal(thief)

			// The revocation is in the new store's log, and no longer depends on any file.
			withholdRevokedFiles(r.Cluster)
			for _, p := range r.Processes() {
				p.Kill()
			}
			r.restart(r.Processes()...)
			r.awaitRefusal(thief)
		})
	}
}

func TestMemberDoesNotStartWithADamagedListOfRevokedKeys(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: startCluster(t, secure), t: t}
	r.run("cert revoke %s", certificateIn(r.issueOperator("thief").Dir()))
	member := r.Members()[0]
	member.Kill()
	r.must(os.Truncate(filepath.Join(certificatesOf(member), trust.RevokedFile), 100))
	rejects(t, r.Cluster, strings.Join(member.Args, " "), trust.RevokedFile+" is damaged")
}

// A process hears no peer until a member has told it which keys are revoked, and this one knows of no living member.
func TestEmptyMemberRejoinsMembersThatItsCommandLineDoesNotNameUnderTLS(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure, idle: true})
	first := r.Members()
	for _, p := range first[1:] {
		r.must(r.ReplaceMember(deadline(t, patience), p))
	}
	first[0].Kill()
	r.must(os.RemoveAll(first[0].DataDir))
	r.must(first[0].Start())
	if err := first[0].WaitReady(deadline(t, 3*promise)); err != nil {
		t.Errorf("%v\n%s", err, first[0].LogTail(2))
	}
}

// The operator may give the holder a new key before repeating the command, and the name would revoke that one too.
func TestFailedRevocationByNameSaysWhichKeysToRepeatItWith(t *testing.T) {
	r := &rig{Cluster: startCluster(t, secure), t: t}
	key := assert.Must(r.issueOperator("bob").Self()).Key.String()
	killAll(r.Members()[:2])
	rejects(t, r.Cluster, "cert revoke bob --timeout 2s", "once with each of these key IDs: "+key)
}

func TestRunningClientIsServedForATenantThatItsRenewedCertificateAdds(t *testing.T) {
	renewForAnotherTenant(t, tso.WithCertificates)
}

func TestRunningClientIsServedForATenantThatItsProgramsNewCertificateAdds(t *testing.T) {
	renewForAnotherTenant(t, func(dir string) tso.Option {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(assert.Must(os.ReadFile(filepath.Join(dir, trust.AuthorityFile))))
		return tso.WithTLS(&tls.Config{RootCAs: roots, GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			own, err := tls.LoadX509KeyPair(filepath.Join(dir, trust.CertificateFile), filepath.Join(dir, trust.KeyFile))
			if err != nil {
				return nil, err
			}
			return &own, request.SupportsCertificate(&own)
		}})
	})
}

func renewForAnotherTenant(t *testing.T, secured func(dir string) tso.Option) {
	r := start(t, shape{Config: secure, idle: true})
	billing := trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: 1}}}
	files := secured(assert.Must(r.Certify(billing)))
	clients := []*tso.Client{r.dial(files), r.dial(files, tso.WithStreamsOnly())}
	expect := func(tenant tso.TenantID, want error) {
		t.Helper()
		for i, client := range clients {
			if _, err := client.Next(deadline(t, promise), tenant); !errors.Is(err, want) {
				t.Errorf("client %d, tenant %d: %v; want %v", i, tenant, err, want)
			}
		}
	}
	expect(1, nil)
	expect(2, tso.ErrForbidden)

	billing.Tenants[0].Last = 2
	assert.Must(r.Certify(billing))
	time.Sleep(time.Second) // The files are read again once a second.
	expect(2, nil)
	expect(3, tso.ErrForbidden)
}
