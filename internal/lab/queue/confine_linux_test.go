package queue

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

func outputOf(t *testing.T, job Job, cores []int) (output string) {
	t.Helper()
	job.Done = func(r Result) []Job {
		if r.Err != nil {
			t.Errorf("%v: %v\n%s", job.Args, r.Err, r.Output)
		}
		output = r.Output
		return nil
	}
	Run(t.Context(), cores, []Job{job})
	return output
}

func TestJobRunsOnlyOnItsCore(t *testing.T) {
	cores := assert.Must(Cores())
	got := outputOf(t, Job{Args: []string{"grep", "Cpus_allowed_list", "/proc/self/status"}, Cores: 1}, cores)
	if want := fmt.Sprintf("Cpus_allowed_list:\t%d\n", cores[0]); got != want {
		t.Errorf("the job has %q; want %q", got, want)
	}
}

func TestJobWithNoCoreOfItsOwnRunsOnlyInIdleTime(t *testing.T) {
	const policyField = "-f41" // See proc_pid_stat(5).
	job := Job{Args: []string{"cut", "-d ", policyField, "/proc/self/stat"}, Filler: true}
	ended := make(chan Result)
	go func() { ended <- execute(t.Context(), job, nil, assert.Must(Cores())) }()
	if r := <-ended; r.Output != fmt.Sprintln(unix.SCHED_IDLE) {
		t.Errorf("the job's scheduling policy is %q, %v; want SCHED_IDLE", r.Output, r.Err)
	}
}

func TestJobHasANetworkOfItsOwnWithLoopbackUpAndTheNextHasOurs(t *testing.T) {
	if os.Geteuid() != 0 {
		lacking.Skip(t, "only root can make a network namespace")
	}
	cores, ours := assert.Must(Cores()), assert.Must(os.Readlink("/proc/thread-self/ns/net"))
	job := Job{Args: []string{"sh", "-c", "readlink /proc/self/ns/net; cat /proc/net/fib_trie"}, Cores: 1, OwnNetwork: true}
	if got := outputOf(t, job, cores); strings.Contains(got, ours) || !strings.Contains(got, "127.0.0.1") {
		t.Errorf("we are in %s, and the job in %s", ours, got)
	}
	job.OwnNetwork = false
	if got := outputOf(t, job, cores); !strings.Contains(got, ours) {
		t.Errorf("we are in %s, and the next job in %s", ours, got)
	}
}
