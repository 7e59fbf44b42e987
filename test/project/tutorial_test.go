package project

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// The blocks marked "sh" run in order beside a `tso dev`. Those that need a terminal of their own are marked "console".
func TestTheTutorialsCommandsWork(t *testing.T) {
	_, addresses, dir := rig.StartDev(t)
	assert.NoError(os.Symlink(rig.Binary, filepath.Join(dir, "tso")))
	blocks := captured(shellBlock, rig.ReadFile(t, "../../docs/tutorial.md"))
	if len(blocks) == 0 {
		t.Fatal("the tutorial has no commands")
	}
	for _, script := range blocks {
		cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), "sh", "-ec", script)
		cmd.Env = slices.Concat(os.Environ(), rig.Environment, []string{
			"PATH=" + dir + string(os.PathListSeparator) + os.Getenv("PATH"),
			"TSO_STORE=" + strings.Join(addresses[:rig.DevMembers], ","),
		})
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%sfailed with %v:\n%s", script, err, out)
		}
	}
}
