package trust

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestRegisterIsReadThoughAnotherCommandIsHalfwayThroughAnAppend(t *testing.T) {
	dir := t.TempDir()
	issue(assert.Must(OpenAuthority(dir)), Identity{Role: Client, Name: "app"})
	path := filepath.Join(dir, IssuedFile)
	whole := assert.Must(os.ReadFile(path))
	assert.NoError(os.WriteFile(path, whole[:len(whole)/2], 0o644))
	synctest.Test(t, func(t *testing.T) {
		if _, err := Register(dir).Issued(); err == nil {
			t.Error("a list that stays damaged was accepted")
		}
		time.AfterFunc(time.Millisecond, func() { assert.NoError(os.WriteFile(path, whole, 0o644)) })
		if issued, err := Register(dir).Issued(); err != nil || len(issued) != 1 {
			t.Errorf("got %d certificates and %v; want one", len(issued), err)
		}
	})
}
