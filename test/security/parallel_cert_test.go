package security

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// commandsAtOnce is how many holders a script deals with side by side.
const commandsAtOnce = 8

// forEachHolderAtOnce runs one command for each of several holders, all at the same time. Each must succeed.
func forEachHolderAtOnce(t *testing.T, command func(name string) []string) {
	var all sync.WaitGroup
	for i := range commandsAtOnce {
		all.Go(func() {
			args := command(fmt.Sprint("app", i))
			if said, err := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, args...).CombinedOutput(); err != nil {
				t.Errorf("tso %v: %v\n%s", args, err, said)
			}
		})
	}
	all.Wait()
}

func TestFirstCertificatesThatAreMadeAtOnceShareOneAuthority(t *testing.T) {
	t.Parallel()
	for range 10 {
		dir := filepath.Join(t.TempDir(), "certs")
		forEachHolderAtOnce(t, func(name string) []string { return []string{"cert", "--dir", dir, "--client", name} })
		if t.Failed() {
			return
		}
		authority := assert.Must(trust.ReadCertificates(filepath.Join(dir, trust.AuthorityDir, trust.CertificateFile)))[0]
		for _, c := range assert.Must(trust.Register(dir).Issued()) {
			if err := c.X509.CheckSignatureFrom(authority.X509); err != nil {
				t.Fatalf("%v is not of the directory's authority: %v", c.Identity, err)
			}
		}
	}
}

func TestRevocationsThatRunAtOnceAllReachEveryHoldersList(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	for i := range 10 * commandsAtOnce { // Many holders make the commands overlap.
		assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: fmt.Sprint("app", i)}))
	}
	forEachHolderAtOnce(t, func(name string) []string {
		return []string{"cert", "revoke", name, "--store", r.StoreFlag(), "--tls", r.Credentials().Dir()}
	})
	if revoked := assert.Must(trust.RevokedIn(r.CertDir())); len(revoked) != commandsAtOnce {
		t.Fatalf("%d keys are recorded as revoked; want %d", len(revoked), commandsAtOnce)
	}
	want := assert.Must(os.ReadFile(filepath.Join(r.CertDir(), trust.RevokedFile)))
	for _, list := range assert.Must(filepath.Glob(filepath.Join(r.CertDir(), "*", trust.RevokedFile))) {
		if !bytes.Equal(assert.Must(os.ReadFile(list)), want) {
			t.Errorf("%s lacks a revocation", list)
		}
	}
}

func TestStuckCertCommandKeepsNoKeyOfANameFromBeingRevoked(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	older, newer := issueOperator(r, "bob"), issueOperator(r, "bob")
	stuck := assert.Must(os.Open(r.CertDir()))
	defer stuck.Close()
	r.Must(syscall.Flock(int(stuck.Fd()), syscall.LOCK_EX))

	wait := r.Begin("cert revoke bob")
	awaitRefusal(r, newer, older)
	r.Must(syscall.Flock(int(stuck.Fd()), syscall.LOCK_UN))
	wait()
	if revoked := assert.Must(trust.RevokedIn(r.CertDir())); len(revoked) != 2 {
		t.Errorf("%d keys are recorded as revoked; want 2", len(revoked))
	}
}
