package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/ledgerline/tso/internal/lab/queue"
)

// beforeAll is the expected time of a job that others wait for, which puts it at the head of the queue.
const beforeAll = 24 * time.Hour

// suite turns a checkout into jobs, and their results into a report. A job's name is its stage, a space, and more.
type suite struct {
	root     string
	all      bool
	listOnly bool
	pattern  *regexp.Regexp
	dirs     []string // If there are any, only the tests of these packages run.
	testArgs []string
	race     bool // The race detector is available.
	isolate  bool // Network namespaces are available.
	times    map[string]time.Duration
	shares   map[string]share
	report   *report

	builds string // A temporary directory for binaries.
}

func (s *suite) run(ctx context.Context, cores []int) error {
	modules, err := findModules(s.root)
	if err != nil {
		return err
	}
	s.builds, err = os.MkdirTemp("", "tso-suite-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(s.builds)
	var jobs []queue.Job
	for _, module := range modules {
		jobs = append(jobs, s.testModule(module)...)
	}
	if len(s.dirs) == 0 {
		jobs = append(jobs, s.lint(modules)...)
	}
	if len(s.dirs) == 0 && s.all {
		jobs = append(jobs, s.furtherChecks()...)
	}
	queue.Run(ctx, cores, jobs)
	if ctx.Err() != nil {
		s.report.add(checked("suite", queue.Result{Err: errors.New("interrupted before every job had run")}))
	}
	return nil
}

// prepare returns a job whose output leads to other jobs. If it fails, so does the suite.
func (s *suite) prepare(name string, job queue.Job, next func(output string) []queue.Job) []queue.Job {
	job.Expected = beforeAll
	job.Done = func(r queue.Result) []queue.Job {
		if r.Err != nil {
			s.report.add(checked("build "+name, r))
			return nil
		}
		s.report.add(entry{name: "build " + name, Result: r})
		return next(r.Output)
	}
	return []queue.Job{job}
}

// check returns a job that passes if its command succeeds, or none if the pattern leaves it out.
func (s *suite) check(name string, job queue.Job) []queue.Job {
	if !s.pattern.MatchString(name) {
		return nil
	}
	if s.listOnly {
		fmt.Fprintln(s.report.out, name)
		return nil
	}
	job.Expected = s.expected(name)
	job.Done = func(r queue.Result) []queue.Job {
		s.report.add(checked(name, r))
		return nil
	}
	return []queue.Job{job}
}
