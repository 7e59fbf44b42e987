package revocation

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// An outside authority keeps no list of issued certificates here, so the operator must extend revoked.crt by hand.
func TestAdviceAfterRevokingAChainNamesOnlyTheHoldersCertificate(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, cluster.Config{Secure: true})
	operator := filepath.Join(t.TempDir(), "operator")
	assert.NoError(os.CopyFS(operator, os.DirFS(c.Credentials().Dir())))
	holder := assert.Must(os.ReadFile(rig.CertificateIn(assert.Must(c.Certify(trust.Identity{Role: trust.Client, Name: "billing"})))))
	authority := assert.Must(os.ReadFile(filepath.Join(operator, trust.AuthorityFile)))
	chain := filepath.Join(t.TempDir(), trust.CertificateFile)
	assert.NoError(os.WriteFile(chain, slices.Concat(holder, authority), 0o600))

	advice, err := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, "cert", "revoke", chain, "--store", c.StoreFlag(), "--tls", operator).CombinedOutput()
	if err != nil || !bytes.Contains(advice, holder) || bytes.Contains(advice, authority) || bytes.Contains(advice, []byte(chain)) {
		t.Errorf("the command ended with %v, and should have said to append only the holder's certificate:\n%s", err, advice)
	}
}
