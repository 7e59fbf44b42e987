package restore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/core/catalog"
)

func TestAdvancesAreReadAsPeopleTypeThem(t *testing.T) {
	for typed, want := range map[string]string{
		"none": "", "900": "900", "8=5,7=900": "7=900,8=5", " 7 = 900, 8=5,": "7=900,8=5", "7=900\r\n8=5\r\n": "7=900,8=5",
		"7=900|7=5": "7=900", "none|7=5|900": "900,7=5", "18446744073709551615=5": "18446744073709551615=5",
		"\"7=900\" # from member 1\n\"8=5\" # from member 2": "7=900,8=5", "7=900 # one\r8=5 #two": "7=900,8=5",
		"\ufeff# 2027-01-10\n'7=900,8=5'\n“9=6”": "7=900,8=5,9=6", "\"none\" # checked": "",
	} {
		if got, err := parseAdvances(strings.Split(typed, "|")); err != nil || got.String() != want {
			t.Errorf("%q was read as %q, %v; want %q", typed, got, err, want)
		}
	}
	for _, typed := range []string{" ", ",", "7=", "=5", "0=5", "7:5", "7=5 8=5", "7=none", "4.7e17", "7=18446744073709551615",
		`""`, "# none", "7=900 # one,8=471600000000000000 # two", "1,020=471600000000000000,471500000000000000"} {
		if got, err := parseAdvances([]string{typed}); err == nil || !strings.Contains(err.Error(), "--advanced-to") {
			t.Errorf("%q was read as %q, %v", typed, got, err)
		}
	}
}

func TestAReceiptThatCannotBeReadStopsTheRestoreAndIsNamed(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, ".tso-restored-00000000000000ab")
	for _, file := range [][]byte{nil, []byte("text"), codec.Encode(receipt{Format: receiptFormat + 1})} {
		assert.NoError(os.WriteFile(path, file, 0o600))
		if _, err := findReceipts([]string{dir}, &catalog.Backup{Cluster: 0xab}); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("with the receipt %q, got %v", file, err)
		}
	}
}
