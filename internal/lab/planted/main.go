// Planted is mutation testing by hand: it shows that the project's checks can fail. The bugs
// are listed in the files whose names end in bugs.go.
//
// Planted builds the product with one bug at a time. A bug may name the tests that must catch
// it; for any other, planted searches the simulator's seeds until a promise breaks. Either way,
// what fails with the bug must pass without it. The bugs reach the compiler as an overlay, so
// the product holds no switch for them.
//
// Some bugs take thousands of seeds to find, so the search begins with the seed that seeds.txt
// gives for the bug, and with its siblings. A seed that is stale or missing costs only time.
// An outage does not catch a bug that seeds.txt shows to break another promise.
//
//	go run ./internal/lab/planted             every bug
//	go run ./internal/lab/planted lease seal  those with such a word in their names
//	go run ./internal/lab/planted -by tests   those that name tests outside the simulator; real processes need a quiet machine
//	go run ./internal/lab/planted -by seeds | grep ^caught | sort -o internal/lab/planted/seeds.txt
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	module = "github.com/ledgerline/tso"
	self   = module + "/internal/lab/planted"
	// coresPerTest is how many cores the tests of one bug may use.
	coresPerTest = 4
)

var (
	count = flag.Int("count", 30_000, "how many seeds a bug may survive")
	// -hunt is how this program runs the copies of itself that have a bug planted; there is nothing to measure. It is
	// off because it plants nothing, and you need not turn it on. See journal/decisions/siblings.md.
	hunt = flag.Bool("hunt", false, "run the seeds given as arguments on the cores as they were built, and print the first failure")

	by    = flag.String("by", "", `plant only the bugs that the simulator's "seeds" must catch, or its "scenarios", or other "tests"`)
	only  = flag.String("name", "", "plant only the bug of exactly this name")
	list  = flag.Bool("list", false, "plant nothing, and print what must catch each bug, a tab, and its name")
	cache = flag.String("cache", "", "a build cache that several runs share, and the caller removes; by default, a temporary one")
	// -v shows that a test fails for the right reason; there is nothing to measure. It is off because it is long. Turn
	// it on after you plant a bug. See journal/decisions/shell-bugs.md.
	verbose = flag.Bool("v", false, "print what each test says as it catches its bug")
)

func main() {
	flag.Parse()
	run := plantAll
	if *hunt {
		run = huntOne
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func allBugs() []bug {
	return slices.Concat(bugs, testedBugs, storeBugs, copyBugs, markBugs, closingBugs, takenBugs, timeBugs, gatherBugs, boundsBugs, clientBugs)
}

func plantAll() error {
	chosen := slices.DeleteFunc(allBugs(), func(b bug) bool {
		named := flag.NArg() == 0 || slices.ContainsFunc(flag.Args(), func(word string) bool { return strings.Contains(b.name, word) })
		return !named || *only != "" && *only != b.name || *by != "" && *by != b.catcher()
	})
	if len(chosen) == 0 {
		return fmt.Errorf("no bug matches %q", os.Args[1:])
	}
	if *list {
		for _, b := range chosen {
			fmt.Printf("%s\t%s\n", b.catcher(), b.name)
		}
		return nil
	}
	remove, err := useOwnCache(*cache)
	if err != nil {
		return err
	}
	defer remove()
	var tested, seeded errgroup.Group
	tested.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerTest))
	tested.Go(func() error { return passWithoutBugs(chosen) })
	failures := make([]error, len(chosen))
	for i, b := range chosen {
		group := &tested
		if b.catcher() == "seeds" {
			group = &seeded // These take turns on the cores: see seeds.go.
		}
		group.Go(func() error {
			how, err := b.try()
			if err != nil {
				failures[i] = fmt.Errorf("%s: %w", b.name, err)
				return nil
			}
			fmt.Printf("caught  %-62s %s\n", b.name, how)
			return nil
		})
	}
	if err := errors.Join(tested.Wait(), seeded.Wait(), errors.Join(failures...)); err != nil {
		return err
	}
	fmt.Printf("all %d planted bugs were caught\n", len(chosen))
	return nil
}

func (b bug) catcher() string {
	switch {
	case len(b.tests) == 0:
		return "seeds"
	case slices.ContainsFunc(b.tests, func(t test) bool { return !strings.HasPrefix(t.dir, simulator) }):
		return "tests"
	}
	return "scenarios"
}

// try plants the bug, and says how it was caught.
func (b bug) try() (how string, err error) {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.overlay(dir)
	if err != nil {
		return "", err
	}
	if len(b.tests) > 0 {
		return failTests(b.tests, overlay)
	}
	return b.searchSeeds(overlay)
}

// overlay writes the edited files into dir, and returns the path of a file for the compiler's -overlay flag.
func (b bug) overlay(dir string) (string, error) {
	edited, err := b.apply()
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range edited {
		copied := filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(copied, []byte(source), 0o600); err != nil {
			return "", err
		}
		replace[path] = copied
	}
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, data, 0o600)
}

// apply returns the sources that the bug changes, by path.
func (b bug) apply() (map[string]string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return nil, fmt.Errorf("cannot find the source; run this inside the repository: %w", err)
	}
	edited := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(strings.TrimSpace(string(root)), "internal", e.file)
		if edited[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			edited[path] = string(source)
		}
		if n := strings.Count(edited[path], e.old); n != 1 {
			return nil, fmt.Errorf("%s holds %q %d times instead of once; bring the edit in internal/lab/planted up to date", e.file, e.old, n)
		}
		edited[path] = strings.Replace(edited[path], e.old, e.new, 1)
	}
	return edited, nil
}
