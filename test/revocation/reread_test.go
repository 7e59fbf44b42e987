package revocation

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

func TestRunningMemberRefusesAKeyThatIsAddedToItsFile(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `the key is still served`) {
		return
	}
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
