package revocation

import (
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// addKeys rewrites a server's file as if its cluster had revoked all the keys that it can keep. To revoke them takes minutes.
func addKeys(r *rig.Rig, p *cluster.Process, keys []ids.RevokedKey) {
	r.Must(filepath.WalkDir(rig.StateDirOf(p), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".memory") {
			return err
		}
		data, err := os.ReadFile(path)
		r.Must(err)
		var memory server.Memory
		r.Must(codec.Decode(data[:len(data)-crc32.Size], &memory))
		memory.RevokedKeys = keys
		data = codec.Encode(memory)
		return os.WriteFile(path, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0o600)
	}))
}

func TestLongestListOfRevokedKeysSilencesNoServersFile(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	keys := make([]ids.RevokedKey, ids.KeptRevokedKeys)
	for i := range keys {
		keys[i] = ids.RevokedKey{Key: ids.KeyID(1<<63 + uint64(i)), Until: time.Now().Add(-time.Hour).UnixMilli()}
		if i < ids.MaxRevokedKeys {
			keys[i].Until = time.Now().Add(time.Hour).UnixMilli()
		}
	}
	for _, p := range r.Servers() {
		addKeys(r, p, keys)
	}
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
	}
	r.Restart(r.Processes()...)
	rig.Rejects(t, r.Cluster, "init --groups 1 --tenants 1", "had timestamps up to")
	r.Operate("init --groups 1 --tenants 1 --overrule")
	if events := r.Operate("events"); !strings.Contains(events, "keys that an earlier cluster had revoked") {
		t.Errorf("the keys were not taken over:\n%s", events)
	}
}
