package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestBugIsCaughtOnlyByARunThatPassesWithoutIt(t *testing.T) {
	const scenario, other = simulator + "clocks", "internal/node"
	for _, c := range []struct {
		story, dir string
		endings    string // Cases for the shell, by bug and seed. Any other run passes.
		want       string
	}{
		{"a test fails", other, `x,*) e=FAIL;;`, "TestA"},
		{"a test passes", other, ``, "NOT CAUGHT"},
		{"a test is skipped", other, `x,*) e=SKIP;;`, "NOT CAUGHT"},
		{"a test fails anyway", other, `*) e=FAIL;;`, "with no bug planted"},
		{"only a scenario has other seeds", other, `x,3) e=FAIL;;`, "NOT CAUGHT"},
		{"a scenario's first seeds hide the bug", scenario, `x,3) e=FAIL;;`, "TestA -sim.seed=3"},
		{"the product has the bug that those seeds hide", scenario, `*,3) e=FAIL;;`, "with no bug planted"},
		{"a scenario has lost its point", scenario, ``, "NOT CAUGHT"},
	} {
		in, b := build{root: "../../..", dir: t.TempDir()}, plant("x", "").caughtBy(c.dir, "TestA")
		in.control = &in
		program := in.testProgram(b.tests[0])
		script := "#!/bin/sh\ne=PASS\nfor last; do :; done\ncase $" + bugVariable + ",${last#-sim.seed=} in " + c.endings + " esac\n" +
			`printf '\026--- %s: TestA (0.00s)\n' $e`
		assert.NoError(os.MkdirAll(filepath.Dir(program), 0o700))
		assert.NoError(os.WriteFile(program, []byte(script), 0o700))
		got, err := b.failTests(in)
		if err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q; want %q", c.story, got, c.want)
		}
	}
}
