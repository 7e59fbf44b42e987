package revocation

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

func TestRunningMemberRefusesAKeyThatIsAddedToItsFile(t *testing.T) {
	rig.LongTest(t)
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	member, thief := r.Members()[0], r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"})))
	file := filepath.Join(rig.CertificatesOf(member), trust.RevokedFile)
	r.Must(os.WriteFile(file, []byte(rig.ReadFile(t, rig.CertificateIn(thief.Dir()))), 0o600))
	time.Sleep(rig.Promise)
	for range 5 { // One try can fail on a busy machine.
		if rig.TryHTTP(t, thief, member.Address, "GET /metrics") == http.StatusOK {
			t.Fatalf("%v after the file was written, the key is still served", rig.Promise)
		}
	}
}

// The store has revoked nothing. The clients' file lists all of its members but one, as if a thief were posing as those.
func TestRunningClientRefusesMembersThatAreAddedToItsFile(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	dir := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "honest"}))
	clients := map[string]*tso.Client{"datagrams": r.Dial(tso.WithCertificates(dir)), "streams": r.Dial(tso.WithCertificates(dir), tso.WithStreamsOnly())}
	for _, client := range clients {
		assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
		defer rig.KeepCalling(client)()
	}
	var listed []byte
	for _, p := range r.Members()[1:] {
		listed = append(listed, rig.ReadFile(t, rig.CertificateIn(rig.CertificatesOf(p)))...)
	}
	r.Must(os.WriteFile(filepath.Join(dir, trust.RevokedFile), listed, 0o600))
	time.Sleep(rig.Promise)
	for name, client := range clients {
		if got, err := client.Next(rig.Deadline(t, time.Second), 1); err == nil {
			t.Errorf("on %s, the client got %d on the word of revoked members", name, got)
		}
	}
}

func TestFileThatIsDamagedOrListsItsOwnHolderStopsNoRunningProcess(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	authority := rig.ReadFile(t, filepath.Join(r.Credentials().Dir(), trust.AuthorityFile))
	for _, contents := range []string{authority[:len(authority)/2], authority} {
		for _, p := range r.Processes() {
			r.Must(os.WriteFile(filepath.Join(rig.CertificatesOf(p), trust.RevokedFile), []byte(contents), 0o600))
		}
		time.Sleep(2 * time.Second)
		r.Operate("get 1")
	}
}
