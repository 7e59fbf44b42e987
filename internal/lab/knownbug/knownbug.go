// Package knownbug marks the tests of bugs that are not fixed, which docs/known-issues.md lists.
//
// Such a test is written as it would be if the bug were fixed. The mark keeps it from failing CI for as long as it
// shows that bug, and for no longer. A scenario of the simulator is the exception. Any change to a core sends its seed
// another way, so a pass does not show that the bug is fixed. Such a scenario is skipped, and the suite lists it.
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// childVariable is set in the process that runs a marked test's body.
const childVariable = "KNOWN_BUG_CHILD"

// Hidden is why a marked scenario that passed is skipped.
const Hidden = "the known bug did not show under this seed"

// seeded reports whether this test binary plays scenarios of the simulator.
func seeded() bool { return flag.Lookup("sim.seed") != nil }

// -knownbugs shows each open bug's failure in full; there is nothing to measure. It is off because the tests would then
// fail. Turn it on to work on such a bug. journal/README.md lists their entries.
var requested = flag.Bool("knownbugs", false, "run the tests of known bugs as ordinary tests, so that they fail")

// Expect marks a test as expected to fail, with output that matches a regular expression. Call it first:
//
//	if knownbug.Expect(t, `backward timestamp`) {
//		return
//	}
//
// A Go test cannot take back a failure. So Expect runs the test again in a child process, where it returns false, and
// fails this one if the child fails in another way, or passes and has no seed. It calls t.Parallel, so the test must not do
// so earlier.
func Expect(t *testing.T, failure string) (done bool) {
	t.Helper()
	if *requested || os.Getenv(childVariable) != "" {
		return false
	}
	t.Parallel()
	child := exec.Command(os.Args[0], childArguments(t)...)
	child.Env = append(os.Environ(), childVariable+"=1")
	out, err := child.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Fatal(err)
	}
	if err == nil && strings.Contains(string(out), "--- SKIP: "+t.Name()+" ") {
		t.Skipf("%s", out)
	}
	if err == nil && seeded() {
		t.Skip(Hidden)
	}
	if problem := judge(string(out), err == nil, regexp.MustCompile(failure)); problem != nil {
		t.Fatalf("%v:\n%s", problem, out)
	}
	t.Log("fails as expected; -knownbugs shows how")
	return true
}

// ExpectSlow is Expect for a test that `go test -short` leaves out.
func ExpectSlow(t *testing.T, failure string) (done bool) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test")
	}
	return Expect(t, failure)
}

// OnlyOnRequest skips a test unless -knownbugs is given. It is for one that shows its bug only at times, or takes minutes.
func OnlyOnRequest(t *testing.T) {
	t.Helper()
	if !*requested {
		t.Skip("shows a known bug; -knownbugs runs it")
	}
}

// childArguments select this test alone, and pass on the flags that can change what it does, such as a seed.
func childArguments(t *testing.T) []string {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	arguments := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		arguments = append(arguments, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	return arguments
}

// Crash matches what a panic, a timeout or the race detector prints, and a test's report that a core or a process has crashed.
var Crash = regexp.MustCompile(`(?m)(\bpanic: |\bfatal error: |WARNING: DATA RACE| crashed:).*`)

// wrongAnswer matches how the judges report one.
var wrongAnswer = regexp.MustCompile(`\b(duplicate timestamp|backward timestamp|false unknown|ghost tenant|lost advance|undone operation): .*`)

// judge returns nil if the child failed as the known bug makes it fail. A test can report several failures, and the expected
// one excuses no crash. Nor does it excuse a wrong answer, unless it is one too.
func judge(out string, passed bool, failure *regexp.Regexp) error {
	unexpected := func(line string) bool { return !failure.MatchString(line) }
	wrong := wrongAnswer.FindAllString(out, -1)
	switch {
	case passed:
		return errors.New("the test of a known bug passed; if the bug is fixed, take out the mark and its entry in docs/known-issues.md")
	case unexpected(out), slices.ContainsFunc(Crash.FindAllString(out, -1), unexpected), wrong != nil && !slices.ContainsFunc(wrong, failure.MatchString):
		return fmt.Errorf("the test of a known bug failed for another reason than %q", failure)
	}
	return nil
}
