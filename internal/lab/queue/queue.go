// Package queue runs commands side by side, each on cores that no other has, so that one which asserts real times
// meets the same machine whatever runs beside it.
package queue

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

// AllCores asks for the whole machine. Such jobs go last, when no core need stand idle for long to make room for them.
const AllCores = math.MaxInt

// Job is a command that is run once.
type Job struct {
	Args       []string
	Dir        string
	Env        []string      // Added to the queue's own environment.
	Cores      int           // At least 1. A machine with fewer gives all that it has.
	OwnNetwork bool          // A network namespace with only a loopback interface. It needs Linux and root.
	Expected   time.Duration // The longest job starts first.
	// Done takes the result, and returns the jobs that can now run. The queue makes one such call at a time.
	Done func(Result) []Job
}

// Result is how a job ended.
type Result struct {
	Err    error
	Output string // Standard output and standard error.
	Cores  int
	Took   time.Duration
	CPU    time.Duration // Of the command, and of the descendants that were waited for.
}

// Run runs the jobs, and those that they lead to, on the cores with the given numbers. Once ctx ends, it kills the
// running jobs and starts no more.
func Run(ctx context.Context, cores []int, jobs []Job) {
	schedule(ctx, cores, jobs, execute)
}

func schedule(ctx context.Context, cores []int, jobs []Job, run func(context.Context, Job, []int) Result) {
	type ending struct {
		job    Job
		cores  []int
		result Result
	}
	endings := make(chan ending)
	free, waiting := slices.Clone(cores), enqueue(nil, jobs)
	for {
		// No job passes one that waits for cores, or small jobs could keep a large one waiting to the end.
		for len(waiting) > 0 && ctx.Err() == nil {
			job := waiting[0]
			needed := min(job.Cores, len(cores))
			if needed > len(free) {
				break
			}
			taken := slices.Clone(free[:needed])
			free, waiting = free[needed:], waiting[1:]
			go func() { endings <- ending{job, taken, run(ctx, job, taken)} }()
		}
		if len(free) == len(cores) {
			return
		}
		ended := <-endings
		free = append(free, ended.cores...)
		waiting = enqueue(waiting, ended.job.Done(ended.result))
	}
}

// enqueue adds jobs, and keeps all in the order in which they start.
func enqueue(waiting, jobs []Job) []Job {
	priority := func(j Job) time.Duration {
		if j.Cores == AllCores {
			return -1
		}
		return j.Expected
	}
	waiting = append(waiting, jobs...)
	slices.SortStableFunc(waiting, func(a, b Job) int { return cmp.Compare(priority(b), priority(a)) })
	return waiting
}
