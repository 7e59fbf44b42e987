package cells

import (
	"bufio"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

func TestCommandsThatDevSuggestsForTwoCellsWork(t *testing.T) {
	rig.LongTest(t)
	if _, err := exec.LookPath("curl"); err != nil {
		lacking.Skip(t, "curl is not installed")
	}
	t.Parallel()
	env := slices.Concat(os.Environ(), rig.Environment, []string{"TMPDIR=" + rig.EvidenceDir(t)})
	start := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Env, cmd.Stderr = env, t.Output()
		cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	dev := start(rig.Words("%s dev --cells 2 --secure --servers 2 --store-port 0 --server-port 0", rig.Binary)...)
	lines := bufio.NewScanner(assert.Must(dev.StdoutPipe()))
	assert.NoError(dev.Start())
	var commands [][]string
	for lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C") {
		switch words := strings.Fields(lines.Text()); {
		case strings.Contains(lines.Text(), "To move a tenant"):
			commands = nil
		case len(words) == 2 && words[0] == "export":
			env = append(env, words[1])
		case len(words) > 0:
			commands = append(commands, words)
		}
	}
	if len(commands) != 4 {
		t.Fatalf("tso dev suggests %q", commands)
	}
	assert.NoError(start(commands[0][:len(commands[0])-1]...).Start()) // Less its &.
	for i, want := range []string{"transferred", `"first"`, "transferred"} {
		rig.Eventually(t, "a suggestion works", func() bool {
			out, _ := start(commands[1+i]...).Output()
			return strings.Contains(string(out), want)
		})
	}
}
