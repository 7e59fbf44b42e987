package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"
)

// test is a test function, and its package's directory in the module.
type test struct{ dir, name string }

func (b bug) caughtBy(dir, name string) bug {
	b.tests = append(b.tests, test{dir, name})
	return b
}

// failTests checks that each test fails under an overlay. A test that does not build, hangs or is skipped has
// caught nothing.
func failTests(tests []test, overlay string) (how string, err error) {
	// The overlay goes in GOFLAGS so that it also reaches the binaries that tests build. Failed tests keep their logs
	// in TMPDIR, which is set to the overlay's directory so that both are removed together.
	goFlags := fmt.Sprintf("GOFLAGS=%s -overlay=%s", os.Getenv("GOFLAGS"), overlay)
	output, err := expect("fail", tests, goFlags, "TMPDIR="+filepath.Dir(overlay))
	if err != nil {
		return "", fmt.Errorf("NOT CAUGHT: %w", err)
	}
	var names []string
	for _, t := range tests {
		names = append(names, t.name)
	}
	if *verbose {
		return strings.Join(names, ", ") + "\n" + output, nil
	}
	return strings.Join(names, ", "), nil
}

// passWithoutBugs demands that every test that a bug names pass on the product as it is.
func passWithoutBugs(bugs []bug) error {
	var tests []test
	for _, b := range bugs {
		tests = append(tests, b.tests...)
	}
	if len(tests) == 0 {
		return nil
	}
	if _, err := expect("pass", tests); err != nil {
		return fmt.Errorf("with no bug planted: %w", err)
	}
	return nil
}

// expect runs tests, and returns what they printed. It fails unless each ends in the same way: "pass" or "fail".
func expect(ending string, tests []test, env ...string) (output string, err error) {
	var names, packages []string
	for _, t := range tests {
		names, packages = append(names, t.name), append(packages, path.Join(module, t.dir))
	}
	// The timeout only ends a hang. In CI a scenario may get a fraction of a core.
	timeout := max(8*time.Minute, time.Duration(len(tests))*15*time.Second) // With no bug planted, all the tests share one run.
	args := []string{
		"test", "-json", "-count=1", "-vet=off", fmt.Sprint("-timeout=", timeout),
		fmt.Sprint("-parallel=", coresPerTest), "-run=^(" + strings.Join(names, "|") + ")$",
	}
	cmd := exec.Command("go", slices.Concat(args, packages)...)
	var events, printed bytes.Buffer
	env = append(env, fmt.Sprint("GOMAXPROCS=", min(coresPerTest, runtime.GOMAXPROCS(0)))) // Several bugs share the machine, and idle threads cost CPU.
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), &events, &printed
	if err := cmd.Run(); cmd.ProcessState == nil { // Otherwise the events say more than the exit status.
		return "", err
	}
	type event struct{ Package, Test, Action, Output string }
	seen := map[event]bool{}
	for decoder := json.NewDecoder(&events); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return "", err
		}
		seen[e] = true
		printed.WriteString(e.Output)
	}
	for i, t := range tests {
		if !seen[event{Package: packages[i], Test: t.name, Action: ending}] {
			return "", fmt.Errorf("%s in %s did not %s\n%s", t.name, t.dir, ending, &printed)
		}
	}
	return printed.String(), nil
}
