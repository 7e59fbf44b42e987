package revocation

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func remembersKey(server *cluster.Process, key []byte) bool {
	home := filepath.Join(filepath.Dir(filepath.Dir(rig.CertificatesOf(server))), server.Name)
	return slices.ContainsFunc(assert.Must(filepath.Glob(filepath.Join(home, "tso", "*"))), func(path string) bool {
		file, _ := os.ReadFile(path) // It may be replaced meanwhile.
		return bytes.Contains(file, key)
	})
}

func TestServersThatRememberAnEarlierClustersRevocationTakeDatagrams(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, rig.Secure)
	spare := rig.CertificateIn(assert.Must(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"})))
	key := binary.BigEndian.AppendUint64(nil, uint64(assert.Must(trust.ReadCertificates(spare))[0].Key))
	r.Operate("cert revoke %s", spare)
	for _, server := range r.Servers() {
		rig.Eventually(t, "the server has saved the revocation", func() bool { return remembersKey(server, key) })
	}

	rig.KillAll(r.Processes())
	rig.WithholdRevokedFiles(r.Cluster)
	for _, member := range r.Members() {
		assert.NoError(os.RemoveAll(member.DataDir))
	}
	r.Restart(r.Processes()...)
	r.Operate("init --groups 3 --tenants 3 --overrule")
	client := r.Dial(tso.WithCertificates(r.Credentials().Dir()))
	rig.Eventually(t, "a server takes a datagram", func() bool {
		_, err := client.Next(rig.Deadline(t, rig.Patience), 1)
		return err == nil && r.DatagramsAtServers() > 0
	})
}
