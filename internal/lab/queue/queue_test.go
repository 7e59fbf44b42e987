package queue

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// sleeper is a job that takes as many seconds as expected, and leads to others.
func sleeper(name string, cores, seconds int, next ...Job) Job {
	return Job{Args: []string{name}, Cores: cores, Expected: time.Duration(seconds) * time.Second, Done: func(Result) []Job { return next }}
}

// expectStarts plays jobs on four cores until a limit, and checks when each starts, and on how many cores.
func expectStarts(t *testing.T, limit time.Duration, jobs []Job, want ...string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		machine, began := []int{2, 3, 5, 7}, time.Now()
		var holders sync.Map
		var mu sync.Mutex
		var starts []string
		schedule(ctx, machine, jobs, func(_ context.Context, job Job, cores []int) Result {
			for _, core := range cores {
				if holder, taken := holders.LoadOrStore(core, job.Args[0]); taken || !slices.Contains(machine, core) {
					t.Errorf("%s got core %d, which %s has or the machine lacks", job.Args[0], core, holder)
				}
				defer holders.Delete(core)
			}
			mu.Lock()
			starts = append(starts, fmt.Sprintf("%v %s×%d", time.Since(began), job.Args[0], len(cores)))
			mu.Unlock()
			time.Sleep(job.Expected)
			return Result{}
		})
		slices.Sort(starts)
		if !slices.Equal(starts, want) {
			t.Errorf("the jobs started as %q; want %q", starts, want)
		}
	})
}

func TestLongestJobsStartFirstAndShortOnesFillTheCoresThatComeFree(t *testing.T) {
	jobs := []Job{sleeper("a", 1, 1), sleeper("b", 1, 1), sleeper("c", 2, 3), sleeper("d", 2, 5)}
	expectStarts(t, time.Hour, jobs, "0s c×2", "0s d×2", "3s a×1", "3s b×1")
}

func TestSmallJobDoesNotPassALargeOneThatWaits(t *testing.T) {
	jobs := []Job{sleeper("first", 2, 5), sleeper("large", 3, 4), sleeper("small", 2, 3)}
	expectStarts(t, time.Hour, jobs, "0s first×2", "5s large×3", "9s small×2")
}

func TestJobForTheWholeMachineGoesLastAndOneTooLargeGetsAllThereIs(t *testing.T) {
	jobs := []Job{sleeper("whole", AllCores, 9), sleeper("huge", 16, 2), sleeper("build", 1, 1, sleeper("test", 1, 1))}
	expectStarts(t, time.Hour, jobs, "0s huge×4", "2s build×1", "3s test×1", "4s whole×4")
}

func TestFillersRunInIdleTimeUntilNoOtherJobWantsACore(t *testing.T) {
	jobs := []Job{sleeper("test", 4, 2), sleeper("test", 4, 1), sleeper("whole", AllCores, 1)}
	for _, name := range []string{"a", "b", "c"} {
		filler := sleeper(name, 1, 2)
		filler.Filler = true
		jobs = append(jobs, filler)
	}
	expectStarts(t, time.Hour, jobs, "0s a×0", "0s test×4", "2s b×0", "2s test×4", "3s c×1", "5s whole×4")
}

func TestNothingStartsAfterAnInterruption(t *testing.T) {
	expectStarts(t, time.Second, []Job{sleeper("a", 4, 3), sleeper("b", 4, 2)}, "0s a×4")
}
