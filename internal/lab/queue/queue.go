// Package queue runs commands side by side, each on cores that no other has, so that one which asserts real times
// meets the same machine whatever runs beside it. Commands that only compute also run in the time that the others
// leave idle.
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

// coresPerFiller limits how many fillers run in idle time. Tests of real processes leave about half of their time idle,
// and fillers take only half of that, since two virtual cores may share a real one.
const coresPerFiller = 4

// Job is a command that is run once.
type Job struct {
	Args       []string
	Dir        string
	Env        []string      // Added to the queue's own environment.
	Cores      int           // At least 1. A machine with fewer gives all that it has.
	OwnNetwork bool          // A network namespace with only a loopback interface. It needs Linux and root.
	Expected   time.Duration // The longest job starts first.
	// Filler marks a job for one core that depends on no real clock. It waits behind the other jobs for a core, unless it
	// can start sooner with none of its own, and run wherever a core is idle.
	Filler bool
	// Done takes the result, and returns the jobs that can now run. The queue makes one such call at a time.
	Done func(Result) []Job
}

// Result is how a job ended.
type Result struct {
	Err    error
	Output string // Standard output and standard error.
	Cores  int    // Those that the job had to itself.
	Took   time.Duration
	CPU    time.Duration // Of the command, and of the descendants that were waited for.
}

// Run runs the jobs, and those that they lead to, on the cores with the given numbers. Once ctx ends, it kills the
// running jobs and starts no more.
func Run(ctx context.Context, cores []int, jobs []Job) {
	schedule(ctx, cores, jobs, func(ctx context.Context, job Job, own []int) Result { return execute(ctx, job, own, cores) })
}

// schedule calls run with the cores that each job has to itself.
func schedule(ctx context.Context, cores []int, jobs []Job, run func(context.Context, Job, []int) Result) {
	type ending struct {
		job    Job
		cores  []int
		result Result
	}
	endings := make(chan ending)
	free, waiting := slices.Clone(cores), enqueue(nil, jobs)
	start := func(index, needed int) {
		job, taken := waiting[index], slices.Clone(free[:needed])
		free, waiting = free[needed:], slices.Delete(waiting, index, index+1)
		go func() { endings <- ending{job, taken, run(ctx, job, taken)} }()
	}
	for filling := 0; ; {
		if ctx.Err() != nil {
			waiting = nil
		}
		// No job takes a core before one that waits, or small jobs could keep a large one waiting to the end.
		for len(waiting) > 0 && min(waiting[0].Cores, len(cores)) <= len(free) {
			start(0, min(waiting[0].Cores, len(cores)))
		}
		for ; filling < len(cores)/coresPerFiller; filling++ {
			index := slices.IndexFunc(waiting, func(j Job) bool { return j.Filler })
			if index < 0 {
				break
			}
			start(index, 0)
		}
		if len(free) == len(cores) && filling == 0 {
			return
		}
		ended := <-endings
		if len(ended.cores) == 0 {
			filling--
		}
		free = append(free, ended.cores...)
		waiting = enqueue(waiting, ended.job.Done(ended.result))
	}
}

// enqueue adds jobs, and keeps all in the order in which they get cores.
func enqueue(waiting, jobs []Job) []Job {
	class := func(j Job) int {
		switch {
		case j.Cores == AllCores:
			return 2
		case j.Filler:
			return 1
		}
		return 0
	}
	waiting = append(waiting, jobs...)
	slices.SortStableFunc(waiting, func(a, b Job) int { return cmp.Or(class(a)-class(b), cmp.Compare(b.Expected, a.Expected)) })
	return waiting
}
