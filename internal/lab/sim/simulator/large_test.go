package simulator

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

// A large snapshot, log or delta is encoded and replayed outside the cores' events. A seeded run has too few tenants for one,
// so this builds the simulator with limits by which all of them are large.
func TestPromisesHoldThoughEveryLogAndDeltaIsLarge(t *testing.T) {
	if testing.Short() {
		t.Skip("this takes over 10 s")
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, edit := range []struct{ file, old, new string }{
		{"msg/large.go", "MinLargeBytes = 512 << 10", "MinLargeBytes = 200"},
		{"store/feed/feed.go", "maxBatchedBytes = 8 << 10", "maxBatchedBytes = 0"},
	} {
		path := assert.Must(filepath.Abs(filepath.Join("../../../core", edit.file)))
		source := assert.Must(os.ReadFile(path))
		if !bytes.Contains(source, []byte(edit.old)) {
			t.Fatalf("%s no longer holds %q; bring this test up to date", path, edit.old)
		}
		replace[path] = filepath.Join(dir, filepath.Base(path))
		assert.NoError(os.WriteFile(replace[path], bytes.Replace(source, []byte(edit.old), []byte(edit.new), 1), 0o600))
	}
	overlay := filepath.Join(dir, "overlay.json")
	assert.NoError(os.WriteFile(overlay, assert.Must(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	out, err := exec.Command("go", "run", "-overlay", overlay, "../../../../cmd/tso-lab", "sim", "--seed", "1", "--count", "60").CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
	}
}
