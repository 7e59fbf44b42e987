package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso/internal/lab/built"
)

// build is the programs that are compiled with some bugs, or with none.
type build struct {
	root string // The product's source.
	dir  string
	// control is where the same tests run with no bug. That is this very build, unless its bug cannot be turned off.
	control *build
}

// compile builds in dir, unless it has them, the programs that must catch the chosen bugs. It returns each one's build.
func (p product) compile(dir string, chosen []bug) (map[string]build, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	// The shared build has all bugs, whichever are chosen, so that every run finds it in Go's build cache.
	all, builds := byBuild(p.bugs), map[string]build{}
	shared := &build{root: p.root, dir: filepath.Join(dir, sharedBuild)}
	shared.control = shared
	for name, bugs := range byBuild(chosen) {
		b := build{p.root, filepath.Join(dir, name), shared}
		if err := b.compile(all[name], bugs); err != nil {
			return nil, err
		}
		if err := shared.compile(all[sharedBuild], bugs); err != nil {
			return nil, err
		}
		for _, planted := range bugs {
			builds[planted.name] = b
		}
	}
	return builds, nil
}

// compile builds, with all the bugs that are given first, the programs that must catch the chosen ones.
func (b build) compile(all, chosen []bug) error {
	if err := built.OnceAt(b.overlay(), func(path string) error { return writeOverlay(path, mutate(all)) }); err != nil {
		return err
	}
	commands := map[string][]string{}
	for _, planted := range chosen {
		for _, t := range planted.tests {
			commands[b.testProgram(t)] = []string{"test", "-c", "-vet=off", "-o", b.testProgram(t), path.Join(module, t.dir)}
		}
		if planted.catcher() == "seeds" {
			commands[b.hunter()] = []string{"build", "-o", b.hunter(), self}
		}
	}
	if len(commands) > runtime.GOMAXPROCS(0) { // Otherwise the first programs would each compile the product, side by side.
		if err := b.goCommand(filepath.Join(b.dir, "packages"), "build", self, module+"/cmd/..."); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for program, args := range commands {
		group.Go(func() error { return b.goCommand(program, args...) })
	}
	return group.Wait()
}

func (b build) overlay() string { return filepath.Join(b.dir, "overlay.json") }
func (b build) hunter() string  { return filepath.Join(b.dir, "hunter") }

func (b build) testProgram(t test) string {
	return filepath.Join(b.dir, "tests", t.dir, "package.test")
}

// goCommand runs the go command, unless an earlier run has made its result.
func (b build) goCommand(result string, args ...string) error {
	return built.OnceAt(result, func(string) error {
		cmd := b.command(context.Background(), "", "go", slices.Insert(args, 1, "-buildvcs=false", "-ldflags=-w")...)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("the planted bugs do not build: %w\n%s", err, out)
		}
		return nil
	})
}

// command prepares a program to run with the named bug, or with none. The overlay goes in GOFLAGS so that it also
// reaches the programs that tests build.
func (b build) command(ctx context.Context, bug, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = b.root
	cmd.Env = append(os.Environ(), bugVariable+"="+bug, built.Variable+"="+b.dir, fmt.Sprintf("GOFLAGS=%s -overlay=%s", os.Getenv("GOFLAGS"), b.overlay()))
	return cmd
}

// writeOverlay writes sources beside path, and at path a file for the compiler's -overlay flag.
func writeOverlay(path string, sources map[string]string) error {
	replace := map[string]string{}
	for original, source := range sources {
		replace[original] = fmt.Sprintf("%s.%d.go", path, len(replace))
		if err := os.WriteFile(replace[original], []byte(source), 0o600); err != nil {
			return err
		}
	}
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
