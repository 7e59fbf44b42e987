package security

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
	"github.com/ledgerline/tso/test/rig"
)

// issueOperator issues or renews an operator's certificate, and returns a copy that no renewal overwrites.
func issueOperator(r *rig.Rig, name string) *trust.Credentials {
	return r.Steal(strings.TrimSpace(r.Operate("cert --dir %s --operator %s", r.CertDir(), name)))
}

// awaitRefusal requires every process to refuse each of the credentials.
func awaitRefusal(r *rig.Rig, revoked ...*trust.Credentials) {
	r.T.Helper()
	for _, as := range revoked {
		for _, p := range r.Processes() {
			rig.Eventually(r.T, p.Name+" refuses the revoked key", func() bool { return rig.TryHTTP(r.T, as, p.Address, "GET /metrics") == http.StatusForbidden })
		}
	}
}

func loseEveryDisk(r *rig.Rig) {
	for _, p := range r.Processes() {
		p.Kill()
		r.Must(os.RemoveAll(p.DataDir))
	}
	for _, p := range r.Servers() {
		r.Must(os.RemoveAll(rig.StateDirOf(p)))
	}
	r.Restart(r.Processes()...)
}

func TestKeyThatARenewalReplacedStaysListedAndCanBeRevoked(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	first, second, third := issueOperator(r, "bob"), issueOperator(r, "bob"), issueOperator(r, "bob")
	keyOf := func(c *trust.Credentials) string { return assert.Must(c.Self()).Key.String() }
	expectStates := func(states ...string) {
		t.Helper()
		var list struct{ Certificates []map[string]string }
		r.Must(json.Unmarshal([]byte(r.Operate("cert list --json --dir %s", r.CertDir())), &list))
		bobs := slices.DeleteFunc(list.Certificates, func(c map[string]string) bool { return c["name"] != "bob" || c["role"] != "operator" })
		for i, c := range []*trust.Credentials{first, second, third} {
			if len(bobs) != 3 || bobs[i]["key_id"] != keyOf(c) || bobs[i]["state"] != states[i] {
				t.Fatalf("the list has %v; want %v", bobs, states)
			}
		}
	}

	rig.Rejects(t, r.Cluster, "cert revoke "+rig.CertificateIn(filepath.Join(r.CertDir(), "operator-bob")), keyOf(first))
	rig.Rejects(t, r.Cluster, "cert revoke "+filepath.Join(r.CertDir(), trust.IssuedFile), "only the one")
	rig.Rejects(t, r.Cluster, "cert revoke bobby", "tso cert list")
	rig.Rejects(t, r.Cluster, "cert revoke local", "lock you out")
	r.Operate("cert revoke bob --dry-run")
	expectStates("replaced", "replaced", "current")

	r.Operate("cert revoke %s", keyOf(second))
	awaitRefusal(r, second)
	r.Operate("status --tls %s", first.Dir())
	expectStates("replaced", "revoked", "current")

	// The same name in another cluster, or in another role, is another holder's.
	elsewhere := t.TempDir()
	r.Operate("cert --dir %s --operator bob", elsewhere)
	rig.Rejects(t, r.Cluster, "cert revoke bob --dir "+elsewhere, "another cluster")
	r.Operate("cert revoke bob")
	awaitRefusal(r, first, third)
	r.Operate("cert --dir %s --client bob", r.CertDir())
	rig.Rejects(t, r.Cluster, "cert revoke bob", "operator-bob or client-bob")
	r.Operate("cert revoke operator-bob")
	expectStates("revoked", "revoked", "revoked")
}

// A new store has no revoked key on its disks until the restore, and the first `tso init` would win.
func TestRevokedOperatorCannotUseTheClusterThatAwaitsARestore(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 2 --tenants 4")
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	before := r.Operate("get 1")
	thief, backup := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"})), filepath.Join(t.TempDir(), "backup")
	r.Operate("cert revoke %s", rig.CertificateIn(thief))
	r.Operate("backup %s", backup)
	rig.Rejects(t, r.Cluster, "status --tls "+thief, "revoked")

	loseEveryDisk(r)

	if _, err := r.Run(rig.Deadline(t, rig.Promise), rig.Words("init --groups 2 --tenants 4 --tls %s", thief)...); err == nil {
		_, restored := r.Run(rig.Deadline(t, rig.Promise), rig.Words("restore %s --old-cluster-stopped --advanced-to none", backup)...)
		t.Errorf("the revoked operator made the groups. Tenant 1 had %s and now gets %s and the restore says: %v", before, r.Operate("get 1"), restored)
	}
	rig.Rejects(t, r.Cluster, "status --tls "+thief, "revoked")
}

func TestRestoreBringsBackNoKeyThatWasRevokedAfterTheBackup(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for _, keeper := range []string{"the operator", "the members"} {
		t.Run("revoked.crt is only with "+keeper, func(t *testing.T) {
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
			r.Operate("init --groups 2 --tenants 4")
			thief, operator, backup := issueOperator(r, "thief"), issueOperator(r, "restorer"), filepath.Join(t.TempDir(), "backup")
			r.Operate("backup %s", backup)
			r.Operate("cert revoke %s", rig.CertificateIn(thief.Dir()))
			if keeper == "the operator" {
				rig.WithholdRevokedFiles(r.Cluster)
				operator = issueOperator(r, "newcomer")
			}
			loseEveryDisk(r)
			r.Prints(fmt.Sprintf("restore %s --old-cluster-stopped --advanced-to none --tls %s", backup, operator.Dir()), "revoke again")
			awaitRefusal(r, thief)

			// The revocation is in the new store's log, and no longer depends on any file.
			rig.WithholdRevokedFiles(r.Cluster)
			for _, p := range r.Processes() {
				p.Kill()
			}
			r.Restart(r.Processes()...)
			awaitRefusal(r, thief)
		})
	}
}

func TestMemberDoesNotStartWithADamagedListOfRevokedKeys(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("cert revoke %s", rig.CertificateIn(issueOperator(r, "thief").Dir()))
	member := r.Members()[0]
	member.Kill()
	r.Must(os.Truncate(filepath.Join(rig.CertificatesOf(member), trust.RevokedFile), 100))
	rig.Rejects(t, r.Cluster, strings.Join(member.Args, " "), trust.RevokedFile+" is damaged")
}

// A process hears no peer until a member has told it which keys are revoked, and this one knows of no living member.
func TestEmptyMemberRejoinsMembersThatItsCommandLineDoesNotNameUnderTLS(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	first := r.Members()
	for _, p := range first[1:] {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), p))
	}
	first[0].Kill()
	r.Must(os.RemoveAll(first[0].DataDir))
	r.Must(first[0].Start())
	if err := first[0].WaitReady(rig.Deadline(t, 3*rig.Promise)); err != nil {
		t.Errorf("%v\n%s", err, first[0].LogTail(2))
	}
}

// The operator may give the holder a new key before repeating the command, and the name would revoke that one too.
func TestFailedRevocationByNameSaysWhichKeysToRepeatItWith(t *testing.T) {
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	key := assert.Must(issueOperator(r, "bob").Self()).Key.String()
	rig.KillAll(r.Members()[:2])
	rig.Rejects(t, r.Cluster, "cert revoke bob --timeout 2s", "once with each of these key IDs: "+key)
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
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	billing := trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: 1}}}
	files := secured(assert.Must(r.Certify(billing)))
	clients := []*tso.Client{r.Dial(files), r.Dial(files, tso.WithStreamsOnly())}
	expect := func(tenant tso.TenantID, want error) {
		t.Helper()
		for i, client := range clients {
			if _, err := client.Next(rig.Deadline(t, rig.Promise), tenant); !errors.Is(err, want) {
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
