package project

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestCIEmptiesTheBuildCacheOnlyIfItLacksRoom(t *testing.T) {
	cache := t.TempDir()
	entry := filepath.Join(cache, "00", "entry-d")
	assert.NoError(os.Mkdir(filepath.Dir(entry), 0o755))
	assert.NoError(os.WriteFile(entry, nil, 0o644))
	room := func(gigabytes string) (output string, cacheKept bool, err error) {
		cmd := exec.Command("../../.ci/room", gigabytes)
		cmd.Env = append(os.Environ(), "GOCACHE="+cache)
		out, err := cmd.CombinedOutput()
		_, missing := os.Stat(entry)
		return string(out), missing == nil, err
	}
	if out, kept, err := room("0"); err != nil || !kept {
		t.Errorf("with room enough: %v, and the cache was kept: %t\n%s", err, kept, out)
	}
	if out, kept, err := room("1000000000"); err == nil || kept || !strings.Contains(out, cache) {
		t.Errorf("with too little room: %v, and the cache was kept: %t\n%s", err, kept, out)
	}
}
