package backup

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

var sample = &catalog.Backup{Cluster: 7, Limit: 900, Groups: []catalog.SavedGroup{{ID: 2, Tenants: []ids.TenantID{1, 5}}}}

func TestOnlyAWholeFileIsRead(t *testing.T) {
	file := Encode(sample)
	if got, err := Decode(file); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("Decode = %+v, %v; want %+v", got, err, sample)
	}
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 1
		if _, err := Decode(flipped); err == nil || strings.Contains(err.Error(), "version") {
			t.Errorf("with byte %d flipped, Decode = %v; want it called damaged", i, err)
		}
		if _, err := Decode(file[:i]); err == nil {
			t.Errorf("a file cut to %d bytes was read", i)
		}
	}
}

func TestANewerFormatIsRefusedByName(t *testing.T) {
	if _, err := Decode(frame(version+1, codec.Encode(sample))); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", version+1)) {
		t.Errorf("Decode = %v; want it to name the version", err)
	}
}

func FuzzDecodeBackup(f *testing.F) {
	f.Add(codec.Encode(sample))
	f.Fuzz(func(t *testing.T, body []byte) {
		Decode(body)
		if b, err := Decode(frame(version, body)); err == nil {
			if again, err := Decode(Encode(b)); err != nil || again.Tenants() != b.Tenants() {
				t.Fatalf("%+v came back as %+v, %v", b, again, err)
			}
		}
	})
}
