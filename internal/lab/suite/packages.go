package main

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/lab/queue"
)

const (
	simulator    = "internal/lab/sim"
	outsideCheck = "test/outside"
	// clusterPackage starts real processes. A package whose tests import it, or the rig, gets a job for each test.
	clusterPackage = "github.com/ledgerline/tso/internal/lab/cluster"
	rigPackage     = "github.com/ledgerline/tso/test/rig"

	coresToCompile = 4
)

var (
	// These packages, and the simulator's, are tested only without the race detector. A simulation has one goroutine, as have
	// the tests of the client's core. So the detector could find nothing in them, and would make them six times as slow.
	withoutRace = []string{outsideCheck, "test/browser", "internal/core/client"}
	// These are tested both ways, since they count allocations, or take the catalog to its limits.
	bothWays = []string{"test/client", "internal/base/entropy", "internal/core/catalog"}
)

func inSimulator(dir string) bool { return strings.HasPrefix(dir+"/", simulator+"/") }

// testBinary is one build of a package's tests.
type testBinary struct {
	dir           string // From the root.
	race          bool
	realProcesses bool
}

// label tells a binary from the other of its package, if there are two.
func (b testBinary) label() string {
	if !b.race && slices.Contains(bothWays, b.dir) {
		return b.dir + ":no-race"
	}
	return b.dir
}

func (s *suite) pathOf(b testBinary) string {
	return filepath.Join(s.builds, url.PathEscape(b.label())+".test")
}

func hasRaceDetector() (bool, error) {
	cgo, err := exec.Command("go", "env", "CGO_ENABLED").Output()
	return string(cgo) == "1\n" || runtime.GOOS == "darwin", err
}

// findModules returns the directories of the modules, but for those that only pin a tool.
func findModules(root string) (modules []string, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case name == "tools", entry.Name() == "testdata", name == outsideCheck && runtime.GOOS != "linux":
			return fs.SkipDir
		case entry.Name() == "go.mod":
			modules = append(modules, path.Dir(name))
		}
		return nil
	})
	slices.Sort(modules)
	return modules, err
}

// testModule returns a job that leads to all the tests of a module. It also fetches what they import.
func (s *suite) testModule(module string) []queue.Job {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}package ./{{slice .ImportPath (len .Module.Path)}} {{join .TestImports " "}} {{join .XTestImports " "}}{{end}}`
	list := queue.Job{Args: []string{"go", "list", "-f", format, "./..."}, Dir: filepath.Join(s.root, module), Cores: 1}
	return s.prepare("the list of packages in "+module, list, func(packages string) []queue.Job {
		byRace := map[bool][]testBinary{}
		for line := range strings.Lines(packages) {
			if !strings.HasPrefix(line, "package ") { // The go command also says what it downloads.
				continue
			}
			words := strings.Fields(line)
			dir := path.Join(module, words[1])
			for _, race := range s.raceSettings(dir) {
				byRace[race] = append(byRace[race], testBinary{dir, race, slices.Contains(words, clusterPackage) || slices.Contains(words, rigPackage)})
			}
		}
		return append(s.compile(module, byRace[true]), s.compile(module, byRace[false])...)
	})
}

// raceSettings says, for each run of a package's tests, whether it is under the race detector.
func (s *suite) raceSettings(dir string) []bool {
	switch {
	case len(s.dirs) > 0 && !slices.Contains(s.dirs, dir):
		return nil
	case !s.race, inSimulator(dir), slices.Contains(withoutRace, dir):
		return []bool{false}
	case slices.Contains(bothWays, dir):
		return []bool{true, false}
	}
	return []bool{true}
}

// compile fills Go's cache for binaries with one setting of the race detector, so that what they share is compiled
// once, and then links each. A package that does not compile fails at its link, and so holds up no other.
func (s *suite) compile(module string, binaries []testBinary) []queue.Job {
	if len(binaries) == 0 {
		return nil
	}
	race := fmt.Sprint("-race=", binaries[0].race)
	job := queue.Job{Args: []string{"go", "list", race, "-e", "-export", "-test", `-f={{""}}`}, Dir: filepath.Join(s.root, module), Cores: coresToCompile}
	for _, b := range binaries {
		job.Args = append(job.Args, "./"+strings.TrimPrefix(b.dir, module))
	}
	return s.prepare(module+" with "+race, job, func(string) (jobs []queue.Job) {
		for _, b := range binaries {
			link := queue.Job{Args: []string{"go", "test", "-c", race, "-vet=off", "-ldflags=-w", "-o", s.pathOf(b)}, Dir: filepath.Join(s.root, b.dir), Cores: 1}
			jobs = append(jobs, s.prepare("the tests of "+b.label(), link, func(string) []queue.Job { return s.listTests(b) })...)
		}
		return jobs
	})
}
