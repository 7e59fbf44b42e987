package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/ledgerline/tso/internal/lab/built"
)

// scenarioSeeds is how many seeds a scenario gets to catch its bug. Any change to a core sends every seed another way,
// and some scenarios need a coincidence. See journal/decisions/markers.md for how often each catches its bug.
const scenarioSeeds = 32

// trial is one way to run a test.
type trial struct {
	test
	flags []string
}

func (t trial) String() string { return strings.Join(append([]string{t.name}, t.flags...), " ") }

// trials returns the test as CI runs it, and then, for a scenario, under other seeds.
func (t test) trials() []trial {
	trials := []trial{{test: t}}
	for seed := 2; t.isScenario() && seed <= scenarioSeeds; seed++ {
		trials = append(trials, trial{t, []string{fmt.Sprint("-sim.seed=", seed)}})
	}
	return trials
}

// failTests checks that each of the bug's tests catches it.
func (b bug) failTests(in build) (how string, err error) {
	var catches []string
	var said string
	for _, t := range b.tests {
		catch, output, err := b.failTest(t, in)
		if err != nil {
			return "", err
		}
		catches = append(catches, catch.String())
		if *verbose {
			said += "\n" + output
		}
	}
	return strings.Join(catches, ", ") + said, nil
}

// failTest returns a trial that fails with the bug and passes without it. So if the product came to have this very bug,
// CI would fail, even where the scenario's first seed hides it. A test that hangs or is skipped has caught nothing.
func (b bug) failTest(t test, in build) (catch trial, output string, err error) {
	for _, attempt := range t.trials() {
		output, err = in.run(attempt, b.name)
		if err != nil {
			return trial{}, "", err
		}
		if attempt.ended("FAIL", output) {
			return attempt, output, in.control.passOnce(attempt)
		}
		if !attempt.ended("PASS", output) && !attempt.ended("SKIP", output) {
			break // It hung, and would again.
		}
	}
	return trial{}, "", fmt.Errorf("NOT CAUGHT: %s in %s did not fail\n%s", t.name, t.dir, output)
}

// passOnce demands that a trial pass with no bug, unless it has done so for another bug.
func (b build) passOnce(t trial) error {
	return built.OnceAt(b.testProgram(t.test)+"."+t.String(), func(string) error {
		output, err := b.run(t, "")
		if err == nil && !t.ended("PASS", output) {
			return fmt.Errorf("with no bug planted, %s in %s did not pass\n%s", t, t.dir, output)
		}
		return err
	})
}

// ended reports whether a test's output shows the given ending: "PASS", "FAIL" or "SKIP".
func (t test) ended(ending, output string) bool {
	return strings.Contains("\n"+output, "\n--- "+ending+": "+t.name+" (")
}

// run runs a trial with the named bug, or with none, and returns what it printed.
func (b build) run(t trial, bug string) (output string, err error) {
	logs, err := os.MkdirTemp("", "planted") // A test that fails leaves its logs behind.
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(logs)
	// The timeout only ends a hang. In CI a scenario may get a fraction of a core.
	cmd := b.command(context.Background(), bug, b.testProgram(t.test),
		"-test.run=^"+t.name+"$", "-test.v=test2json", "-test.failfast", "-test.timeout=8m", fmt.Sprint("-test.parallel=", coresPerTest))
	cmd.Args = append(cmd.Args, t.flags...)
	cmd.Dir = filepath.Join(b.root, t.dir)
	// Several bugs share the machine, and idle threads cost CPU.
	cmd.Env = append(cmd.Env, "TMPDIR="+logs, fmt.Sprint("GOMAXPROCS=", min(coresPerTest, runtime.GOMAXPROCS(0))))
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil { // Otherwise the output says more than the exit status.
		return "", err
	}
	return strings.ReplaceAll(string(out), "\x16", ""), nil // Package testing begins its own lines with that byte.
}
