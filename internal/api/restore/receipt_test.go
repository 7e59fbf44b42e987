package restore

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// The name and the bytes are those of release 0.2.0. A build that missed the file would let a second restore go back.
func TestReleasedReceiptIsFoundAndRead(t *testing.T) {
	const released = "\x01\xa7\x01\x01\x02\x63new\x03\x03\x04\x04\x05\x05\x06\xa1\x01\x06\x07\xa1\x02\xa1\x07\x08"
	want := receipt{Format: 1, Into: "new", At: 3, Revision: 4, Taken: 5, Given: Advances{Any: 6}, After: Advances{Tenants: map[ids.TenantID]stamp.Timestamp{7: 8}}}
	dir := t.TempDir()
	assert.NoError(os.WriteFile(filepath.Join(dir, ".tso-restored-00000000000000ab"), []byte(released), 0o644))

	got, err := findReceipts([]string{dir}, &catalog.Backup{Cluster: 0xab})
	if err != nil || len(got) != 1 || !reflect.DeepEqual(got[0].receipt, want) {
		t.Errorf("the receipt is read as %+v, %v; want %+v", got, err, want)
	}
	if written := string(codec.Encode(want)); written != released {
		t.Errorf("the receipt is written as %q; want %q", written, released)
	}
}
