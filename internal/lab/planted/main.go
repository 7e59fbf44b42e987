// Planted is mutation testing by hand: it shows that the project's checks can fail.
//
// A bug has a name, a description and its catchers in one of the files here whose names end in bugs.go. What it does is
// said by markers in the product, which are comments and cost nothing. CONTRIBUTING.md says how to write one:
//
//	//plant:carry-drops-floor arg2 = 0
//	c.lift(target, closing)
//
// A bug may name the tests that must catch it; for any other, planted searches the simulator's seeds until a promise
// breaks. Either way, what fails with the bug must pass without it. The bugs reach the compiler as an overlay, so the
// product holds no switch for them.
//
// Some bugs take thousands of seeds to find, so the search begins with the seed that seeds.txt
// gives for the bug, and with its siblings. A seed that is stale or missing costs only time. Likewise, a scenario
// whose own seed hides its bug is played under others.
//
//	go run ./internal/lab/planted             every bug
//	go run ./internal/lab/planted lease seal  those with such a word in their names or descriptions
//	go run ./internal/lab/planted -by tests   those that name tests outside the simulator; real processes need a quiet machine
//	go run ./internal/lab/planted -show seal  what their markers do to the code
//	go run ./internal/lab/planted -by seeds | grep ^caught | sort -o internal/lab/planted/seeds.txt
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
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
	list  = flag.Bool("list", false, "plant nothing, and print what must catch each bug, a tab, and its name; with -cache, fill that first")
	show  = flag.Bool("show", false, "plant nothing, and print what each bug's markers do")
	cache = flag.String("cache", "", "a directory of programs that several runs on one source share, and the caller removes")
	// -v shows that a test fails for the right reason; there is nothing to measure. It is off because it is long. Turn
	// it on after you plant a bug. See journal/decisions/shell-bugs.md.
	verbose = flag.Bool("v", false, "print what each test says as it catches its bug")
)

func main() {
	flag.Parse()
	run := plantChosen
	if *hunt {
		run = huntOne
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func isChosen(b bug) bool {
	mentions := func(word string) bool { return strings.Contains(b.name+"\n"+b.description, word) }
	return (flag.NArg() == 0 || slices.ContainsFunc(flag.Args(), mentions)) && (*only == "" || *only == b.name) && (*by == "" || *by == b.catcher())
}

func plantChosen() error {
	product, err := readProduct()
	if err != nil {
		return err
	}
	chosen := slices.DeleteFunc(slices.Clone(product.bugs), func(b bug) bool { return !isChosen(b) })
	switch {
	case len(chosen) == 0:
		return fmt.Errorf("no bug matches %q", os.Args[1:])
	case *show:
		for _, b := range chosen {
			fmt.Print(b.changes())
		}
		return nil
	case *list && *cache == "":
		printList(chosen)
		return nil
	}
	dir := *cache
	if dir == "" {
		dir, err = os.MkdirTemp("", "planted")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	builds, err := product.compile(dir, chosen)
	if err != nil {
		return err
	}
	if *list {
		printList(chosen)
		return nil
	}
	return plantAll(chosen, builds)
}

func printList(bugs []bug) {
	for _, b := range bugs {
		fmt.Printf("%s\t%s\n", b.catcher(), b.name)
	}
}

// plantAll plants each bug in the build that has its name. Real processes come last, when the machine is quiet.
func plantAll(bugs []bug, builds map[string]build) error {
	failures := make([]error, len(bugs))
	for _, stage := range []struct {
		catcher string
		atOnce  int
		try     func(bug, build) (how string, err error)
	}{
		{"seeds", len(bugs), bug.searchSeeds}, // These take turns on the cores: see seeds.go.
		{"scenarios", runtime.GOMAXPROCS(0), bug.failTests},
		{"tests", max(1, runtime.GOMAXPROCS(0)/coresPerTest), bug.failTests},
	} {
		var group errgroup.Group
		group.SetLimit(stage.atOnce)
		for i, b := range bugs {
			if b.catcher() != stage.catcher {
				continue
			}
			group.Go(func() error {
				if how, err := stage.try(b, builds[b.name]); err != nil {
					failures[i] = fmt.Errorf("%s (%s): %w", b.name, b.description, err)
				} else {
					fmt.Printf("caught  %-26s %s\n", b.name, how)
				}
				return nil
			})
		}
		_ = group.Wait() // The errors are in failures.
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	fmt.Printf("all %d planted bugs were caught\n", len(bugs))
	return nil
}
