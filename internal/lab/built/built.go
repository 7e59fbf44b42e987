// Package built builds the programs that tests run. Under internal/lab/suite each test is a process of its own, and
// they share one build of each program.
package built

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// Variable names the directory that holds the shared builds. They must all be of the same source.
const Variable = "SHARED_BUILDS"

// Once returns the path of a program, and calls build to put it there unless a test has done so already. The path is
// in the shared directory, or in dir if there is none.
func Once(dir, name string, build func(path string) error) (string, error) {
	path := filepath.Join(cmp.Or(os.Getenv(Variable), dir), name)
	return path, OnceAt(path, build)
}

// OnceAt calls build, unless this or another process has done so for the same path, and succeeded.
func OnceAt(path string, build func(path string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(path + ".done"); err == nil {
		return nil
	}
	if err := build(path); err != nil {
		return err
	}
	return os.WriteFile(path+".done", nil, 0o644)
}

// TSO returns the tso command, built as by Once, with or without the race detector. PREBUILT_TSO names one to take
// instead, for a test that runs away from the source.
func TSO(dir string, race bool) (string, error) {
	if path := os.Getenv("PREBUILT_TSO"); path != "" {
		return path, nil
	}
	return Once(dir, fmt.Sprintf("race-%t/tso", race), func(path string) error {
		// The caller may be in another module, whose dependencies are not the product's.
		root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ledgerline/tso").Output()
		if err != nil {
			return fmt.Errorf("find the source of tso: %w", err)
		}
		cmd := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", race), "-o", path, "./cmd/tso")
		cmd.Dir = strings.TrimSpace(string(root))
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("build tso: %w\n%s", err, out)
		}
		return nil
	})
}
