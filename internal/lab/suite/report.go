package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/queue"
)

const (
	// quietBelow keeps thousands of short jobs that passed out of the log.
	quietBelow   = 2 * time.Second
	longestShown = 15
	// A failure's excerpt has at most this many lines, of this many characters.
	excerptLines, excerptWidth = 30, 400
)

// entry is a job that has ended, with the verdicts on its tests or on itself.
type entry struct {
	name string
	queue.Result
	passed          int
	skipped, failed []string
	hidBug          bool   // A scenario that is marked as a known bug passed.
	repeat          string // A line for the shell that runs the job again.
}

func (e entry) stage() string {
	stage, _, _ := strings.Cut(e.name, " ")
	return stage
}

// checked judges a job by its exit status.
func checked(name string, r queue.Result) entry {
	if r.Err != nil {
		return entry{name: name, Result: r, failed: []string{name}, repeat: selecting(name)}
	}
	return entry{name: name, Result: r, passed: 1}
}

// selecting returns the command that runs one job. Builds run under any pattern.
func selecting(name string) string {
	pattern := "^" + regexp.QuoteMeta(name) + "$"
	return "./test.sh --long -all -run '" + strings.ReplaceAll(pattern, "'", ".") + "'"
}

// report prints jobs as they end, and then a summary.
type report struct {
	out     io.Writer
	verbose bool
	cores   int
	began   time.Time
	entries []entry
}

func newReport(out io.Writer, verbose bool, cores int) *report {
	return &report{out: out, verbose: verbose, cores: cores, began: time.Now()}
}

func (r *report) add(e entry) {
	verdict, inFull := "ok", r.verbose
	if len(e.failed) > 0 {
		verdict, inFull = "FAIL", true
	}
	if e.Err != nil {
		e.Output += fmt.Sprintln(e.Err)
	}
	if !inFull {
		e.Output = ""
	}
	if inFull || e.Took >= quietBelow {
		fmt.Fprintf(r.out, "%4.0f s  %-4s %6.1f s on %2d cores, %6.1f s of CPU  %s\n%s",
			time.Since(r.began).Seconds(), verdict, e.Took.Seconds(), e.Cores, e.CPU.Seconds(), e.name, e.Output)
	}
	r.entries = append(r.entries, e)
}

// summarize repeats what matters, since some systems keep only the end of a log. A run of nothing has not passed.
func (r *report) summarize() (ok bool) {
	var passed int
	var skipped, failed, hidden []string
	for _, e := range r.entries {
		passed, skipped, failed = passed+e.passed, append(skipped, e.skipped...), append(failed, e.failed...)
		if e.hidBug {
			hidden = append(hidden, e.name)
		}
	}
	r.list("skipped", skipped)
	r.list("known bugs that did not show; if one is fixed, take out its mark and its entry in docs/known-issues.md", hidden)
	r.printCosts()
	for _, e := range r.entries {
		if len(e.failed) > 0 {
			fmt.Fprintf(r.out, "\n== from the output of %s\n%sto repeat it: %s\n", e.name, excerpt(e.Output), e.repeat)
		}
	}
	r.list("failed", failed)
	fmt.Fprintf(r.out, "\n%.0f s in all; %d skipped\n%d passed, %d failed\n", time.Since(r.began).Seconds(), len(skipped), passed, len(failed))
	return passed > 0 && len(failed) == 0
}

func (r *report) list(title string, names []string) {
	if len(names) > 0 {
		slices.Sort(names)
		fmt.Fprintf(r.out, "\n== %s\n%s\n", title, strings.Join(names, "\n"))
	}
}

func (r *report) printCosts() {
	fmt.Fprintln(r.out, "\n== the longest jobs")
	byTime := slices.SortedFunc(slices.Values(r.entries), func(a, b entry) int { return cmp.Compare(b.Took, a.Took) })
	for _, e := range byTime[:min(longestShown, len(byTime))] {
		fmt.Fprintf(r.out, "%4.0f s on %2d cores  %s\n", e.Took.Seconds(), e.Cores, e.name)
	}
	stages := map[string][]entry{}
	for _, e := range r.entries {
		stages[e.stage()] = append(stages[e.stage()], e)
	}
	fmt.Fprintf(r.out, "\n%-20s %6s %8s %8s\n", "== core-seconds", "jobs", "held", "used")
	for _, stage := range slices.Sorted(maps.Keys(stages)) {
		r.printCost(stage, stages[stage])
	}
	r.printCost("total", r.entries)
	fmt.Fprintf(r.out, "%-27s %8.0f\n", fmt.Sprintf("available, on %d cores", r.cores), time.Since(r.began).Seconds()*float64(r.cores))
}

func (r *report) printCost(title string, entries []entry) {
	var held, used float64
	for _, e := range entries {
		held += e.Took.Seconds() * float64(e.Cores)
		used += e.CPU.Seconds()
	}
	fmt.Fprintf(r.out, "%-20s %6d %8.0f %8.0f\n", title, len(entries), held, used)
}

// routine matches the lines of a test's output that tell of no failure, and the logs of its processes.
var routine = regexp.MustCompile(`^\s*(=== |--- (PASS|SKIP)|time=|caught |$)|: the log of .* ends:`)

// excerpt returns the first and the last lines that say something. If a crash begins between them, it returns the crash's
// first lines instead of the last.
func excerpt(output string) string {
	var lines []string
	for line := range strings.SplitSeq(output, "\n") {
		if !routine.MatchString(line) {
			lines = append(lines, fmt.Sprintf("%.*s\n", excerptWidth, line))
		}
	}
	if crash := slices.IndexFunc(lines, knownbug.Crash.MatchString); crash >= excerptLines/2 {
		lines = lines[:min(crash+excerptLines/2, len(lines))]
	}
	if len(lines) > excerptLines {
		lines = slices.Replace(lines, excerptLines/2, len(lines)-excerptLines/2, "...\n")
	}
	return strings.Join(lines, "")
}
