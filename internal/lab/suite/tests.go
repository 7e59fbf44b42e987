package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/queue"
)

// furtherSeeds are those under which CI runs the simulator's scenarios, beside the default.
var furtherSeeds = []int{2, 3, 4}

// testTimeout ends a job that hangs, with the stacks of its goroutines. Each test has limits of its own.
const testTimeout = "10m"

// frame begins the lines that package testing itself prints under -test.v=test2json.
const frame = "\x16"

// hiddenBug is knownbug.Hidden. That package is for tests, and would add its flag to the suite's.
const hiddenBug = "the known bug did not show under this seed"

var (
	listedTest = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\S*$`)
	testEnding = regexp.MustCompile(frame + `--- (PASS|FAIL|SKIP): (\S+) `)
)

// isolated gives a job a network of its own, if the suite can.
func (s *suite) isolated(job queue.Job) queue.Job {
	if s.isolate {
		job.OwnNetwork, job.Env = true, append(job.Env, "GOPROXY=off")
	}
	return job
}

func (s *suite) invoke(b testBinary, cores int, args ...string) queue.Job {
	return s.isolated(queue.Job{
		Args: slices.Concat([]string{s.pathOf(b), "-test.paniconexit0", "-test.timeout=" + testTimeout}, args, s.testArgs),
		Dir:  filepath.Join(s.root, b.dir), Env: []string{built.Variable + "=" + s.builds}, Cores: cores,
	})
}

// listTests asks a binary for its tests, and leads to the jobs that run them.
func (s *suite) listTests(b testBinary) []queue.Job {
	list := s.invoke(b, clusterShare.cores, "-test.list=.")
	return s.prepare("the list of tests in "+b.label(), list, func(output string) (jobs []queue.Job) {
		tests := listedTest.FindAllString(output, -1)
		switch {
		case inSimulator(b.dir) && b.dir != simulator: // The simulator's own package has no scenarios.
			return fillers(s.scenarios(b, tests))
		case b.realProcesses:
			return s.runEach("processes", b, tests, clusterShare)
		}
		name := "packages " + b.label()
		return s.runTests(name, b, s.chosen(name, tests), cmp.Or(s.shares[b.dir], packageShare))
	})
}

func (s *suite) scenarios(b testBinary, tests []string) []queue.Job {
	jobs := s.runEach("scenarios", b, tests, scenarioShare)
	if !s.all {
		return jobs
	}
	// A test with "Seed" in its name chooses its own.
	tests = slices.DeleteFunc(tests, func(test string) bool { return strings.Contains(test, "Seed") })
	for _, seed := range furtherSeeds {
		jobs = append(jobs, s.runEach(fmt.Sprint("scenarios-", seed), b, tests, scenarioShare, fmt.Sprint("-sim.seed=", seed))...)
	}
	return jobs
}

// chosen returns the tests that the pattern matches, by themselves or after a stage and a package, or all if it matches
// just those two.
func (s *suite) chosen(prefix string, tests []string) []string {
	if s.pattern.MatchString(prefix) {
		return tests
	}
	return slices.DeleteFunc(slices.Clone(tests), func(test string) bool {
		return !s.pattern.MatchString(test) && !s.pattern.MatchString(prefix+" "+test)
	})
}

// runEach returns a job for each chosen test.
func (s *suite) runEach(stage string, b testBinary, tests []string, usual share, args ...string) (jobs []queue.Job) {
	prefix := stage + " " + b.label()
	for _, test := range s.chosen(prefix, tests) {
		jobs = append(jobs, s.runTests(prefix+" "+test, b, []string{test}, cmp.Or(s.shares[b.dir+" "+test], usual), args...)...)
	}
	return jobs
}

// runTests returns one job for some tests of a binary.
func (s *suite) runTests(name string, b testBinary, tests []string, needs share, args ...string) []queue.Job {
	if len(tests) == 0 {
		return nil
	}
	if s.listOnly {
		for _, test := range tests {
			fmt.Fprintln(s.report.out, fullName(name, tests, test))
		}
		return nil
	}
	selection := []string{"-test.v=test2json", fmt.Sprint("-test.parallel=", needs.parallel), "-test.run=^(" + strings.Join(tests, "|") + ")$"}
	job := s.invoke(b, needs.cores, append(selection, args...)...)
	job.Expected = s.expected(name)
	job.Done = func(r queue.Result) []queue.Job {
		e := tested(name, tests, r)
		e.repeat = selecting(name) + " ./" + b.dir
		s.report.add(e)
		return nil
	}
	return []queue.Job{job}
}

// fullName returns "STAGE PACKAGE TEST". The name of a job for one test has all three already.
func fullName(job string, tests []string, test string) string {
	return strings.TrimSuffix(job, " "+tests[0]) + " " + test
}

// tested judges a run of a test binary. Each of the tests must have reported its end, and the binary must succeed.
func tested(name string, tests []string, r queue.Result) entry {
	endings := map[string]string{}
	for _, match := range testEnding.FindAllStringSubmatch(r.Output, -1) {
		endings[match[2]] = match[1]
	}
	r.Output = strings.ReplaceAll(r.Output, frame, "")
	e := entry{name: name, Result: r, hidBug: strings.Contains(r.Output, hiddenBug)}
	for _, test := range tests {
		switch endings[test] {
		case "PASS":
			e.passed++
		case "SKIP":
		case "FAIL":
			e.failed = append(e.failed, fullName(name, tests, test))
		default:
			e.failed = append(e.failed, fullName(name, tests, test)+" (did not run to its end)")
		}
	}
	for test, ending := range endings {
		if ending == "SKIP" { // Subtests too.
			e.skipped = append(e.skipped, fullName(name, tests, test))
		}
	}
	if r.Err != nil && len(e.failed) == 0 {
		e.failed = []string{name}
	}
	return e
}
