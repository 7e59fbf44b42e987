package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/queue"
)

// checkout writes a small project: the given files, and a module with a package of real processes.
func checkout(t *testing.T, files map[string]string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test")
	}
	files["go.mod"] = "module github.com/ledgerline/tso\ngo 1.26"
	files["internal/lab/cluster/cluster.go"] = "package cluster"
	tree := fstest.MapFS{}
	for name, text := range files {
		tree[name] = &fstest.MapFile{Data: []byte(text)}
	}
	root := t.TempDir()
	assert.NoError(os.CopyFS(root, tree))
	return root
}

// expectRun runs the suite on a checkout, and checks its verdict and some of what it prints.
func expectRun(ctx context.Context, t *testing.T, root, pattern string, pass bool, mentions ...string) {
	t.Helper()
	var out bytes.Buffer
	cores := assert.Must(queue.Cores())
	s := &suite{root: root, pattern: regexp.MustCompile(pattern), report: newReport(&out, true, len(cores))}
	assert.NoError(s.run(ctx, cores))
	if s.report.summarize() != pass {
		t.Errorf("passed = %t; want %t", !pass, pass)
	}
	for _, mention := range mentions {
		if !strings.Contains(out.String(), mention) {
			t.Errorf("the suite did not print %q", mention)
		}
	}
	if t.Failed() {
		t.Log(&out)
	}
}

func TestEveryTestOfEveryModuleRunsOnceAndIsAccountedFor(t *testing.T) {
	root := checkout(t, map[string]string{
		"test/a_test.go": `package test
			import ("os"; "syscall"; "testing"; _ "github.com/ledgerline/tso/internal/lab/cluster")
			func TestPasses(t *testing.T) {}
			func TestSkips(t *testing.T) { t.Skip() }
			func TestVanishes(t *testing.T) { println("--- PASS: TestVanishes (0.00s)"); syscall.Exit(0) }
			func TestFailsOnlyOnce(t *testing.T) { if os.Mkdir("ran", 0o700) == nil { t.Error("the first time") } }`,
		"new/go.mod": "module example.com/new\ngo 1.26",
		"new/b_test.go": `package b
			import ("fmt"; "testing")
			func FuzzSeeds(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
			func BenchmarkIsNoTest(b *testing.B) {}
			func Example() { fmt.Print(1)
				// Output: 1
			}`,
		"broken/c_test.go": "package c\nvar _ = undefined",
	})
	expectRun(t.Context(), t, root, "^(processes|packages) ", false, "the first time", "; 1 skipped\n3 passed, 3 failed\n", `== failed
build the tests of broken
processes test TestFailsOnlyOnce
processes test TestVanishes (did not run to its end)
`)
	assert.NoError(os.RemoveAll(filepath.Join(root, "broken")))
	expectRun(t.Context(), t, root, "^TestPasses$", true, "\n1 passed, 0 failed\n")
	expectRun(t.Context(), t, root, "TestMisspelt", false, "\n0 passed, 0 failed\n")
}

func TestPanicAndTimeoutFailAndTheirCommandsSelectThem(t *testing.T) {
	root := checkout(t, map[string]string{
		"a/a_test.go": `package a
			import "testing"
			func TestPanics(t *testing.T) { go panic("out of the blue"); select {} }
			func TestNeverReached(t *testing.T) {}`,
		"ab/b_test.go": `package b
			import ("flag"; "testing"; "time")
			func TestMain(m *testing.M) { flag.Parse(); flag.Set("test.timeout", "1s"); m.Run() }
			func TestHangs(t *testing.T) { t.Run("part", (*testing.T).SkipNow); time.Sleep(time.Hour) }`,
	})
	expectRun(t.Context(), t, root, "^packages a$", false, "out of the blue", "-run '^packages a$' ./a\n", "0 passed, 2 failed")
	expectRun(t.Context(), t, root, "^packages ab$", false, "test timed out", "== skipped\npackages ab TestHangs/part\n", "0 passed, 1 failed")
}

func TestInterruptedRunFails(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	expectRun(ctx, t, checkout(t, map[string]string{}), "", false, "interrupted", "0 passed, 1 failed")
}

func TestBinaryThatFailsAfterItsTestsHavePassedFails(t *testing.T) {
	e := tested("packages a", []string{"TestA"}, queue.Result{Output: frame + "--- PASS: TestA (0.00s)\nWARNING: DATA RACE\n", Err: errors.New("exit status 66")})
	if len(e.failed) != 1 {
		t.Errorf("the failures are %q; want the package", e.failed)
	}
}

func TestExcerptOfALongFailureShowsHowAProcessCrashed(t *testing.T) {
	got := excerpt(strings.Repeat("progress\n", 50) + "    panic: the cause\n" + strings.Repeat("a frame\n", 50))
	if !strings.Contains(got, "panic: the cause\na frame\n") || strings.Count(got, "\n") > excerptLines+1 {
		t.Errorf("the excerpt is:\n%s", got)
	}
}

func TestKnownBugThatDidNotShowIsListedAndFailsNothing(t *testing.T) {
	var out bytes.Buffer
	r := newReport(&out, false, 1)
	r.add(checked("lint .", queue.Result{}))
	r.add(tested("scenarios a TestA", []string{"TestA"}, queue.Result{Output: knownbug.Hidden + "\n" + frame + "--- SKIP: TestA (0.00s)\n"}))
	if !r.summarize() || !strings.Contains(out.String(), "docs/known-issues.md\nscenarios a TestA\n") {
		t.Errorf("the run should pass, and list the scenario:\n%s", &out)
	}
}

func TestScenariosRunUnderFourSeedsUnlessTheyChooseTheirOwn(t *testing.T) {
	s := &suite{all: true, pattern: regexp.MustCompile("")}
	var got string
	for _, job := range s.scenarios(testBinary{dir: simulator}, []string{"TestSeedReplays", "TestStall"}) {
		_, selection, _ := strings.Cut(strings.Join(job.Args, " "), "-test.run=")
		got += selection + "\n"
	}
	const want = "^(TestSeedReplays)$\n^(TestStall)$\n^(TestStall)$ -sim.seed=2\n^(TestStall)$ -sim.seed=3\n^(TestStall)$ -sim.seed=4\n"
	if got != want {
		t.Errorf("the jobs run\n%swant\n%s", got, want)
	}
}

func TestRecordedTimesAreReadBack(t *testing.T) {
	const name = "planted-tests a name, with spaces"
	s := &suite{times: assert.Must(parseTimes(formatTimes([]entry{checked(name, queue.Result{Took: 90 * time.Second})})))}
	if got := s.expected(name); got != 90*time.Second {
		t.Errorf("the job is expected to take %v", got)
	}
}

// A test that was renamed would otherwise lose its cores, and fail only at times.
func TestEveryDeclaredShareIsOfATestThatExists(t *testing.T) {
	for name := range assert.Must(parseShares(declaredShares)) {
		dir, test, isTest := strings.Cut(name, " ")
		var sources []byte
		for _, file := range assert.Must(filepath.Glob(filepath.Join("../../..", dir, "*_test.go"))) {
			sources = append(sources, assert.Must(os.ReadFile(file))...)
		}
		if len(sources) == 0 || isTest && !bytes.Contains(sources, []byte("func "+test+"(")) {
			t.Errorf("cores.txt names %s, which does not exist", name)
		}
	}
}
