package backup

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/faulty"
)

func TestAPowerCutLeavesTheOldBackupOrTheNew(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	path := filepath.Join(m.Disk(), "tso.backup")
	wantDurable := func(wanted ...string) {
		for _, loss := range faulty.Losses {
			files, err := m.Survivors(loss)
			if got := string(files[path]); err != nil || !slices.Contains(wanted, got) {
				t.Fatalf("after losing %s, the file would hold %q, %v; want one of %q", loss, got, err, wanted)
			}
		}
	}
	old := ""
	for _, next := range []string{"first", "second"} {
		m.BeforeSync = func() error {
			wantDurable(old, next)
			return nil
		}
		if err := Save(path, []byte(next)); err != nil {
			t.Fatal(err)
		}
		wantDurable(next)
		old = next
	}
}
