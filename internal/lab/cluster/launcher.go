package cluster

import (
	"os/exec"
	"runtime"
	"sync"
)

// launcher is one thread that lives as long as this process and starts all its
// children. Linux kills an orphan when the *thread* that forked it ends, and
// the Go runtime is free to end any other.
var launcher = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

func onLauncher(job func() error) error {
	result := make(chan error)
	launcher() <- func() { result <- job() }
	return <-result
}

// Launch starts a child that cannot outlive us, on the given CPUs if any.
func Launch(cmd *exec.Cmd, cpus []int) error {
	cmd.SysProcAttr = childAttributes()
	return onLauncher(func() error {
		if len(cpus) == 0 {
			return cmd.Start()
		}
		return onCPUs(cpus, cmd.Start)
	})
}

// Hog runs the given number of busy loops, each in its own process, until stop is called.
func Hog(loops int) (stop func(), err error) {
	var hogs []*exec.Cmd
	stop = func() {
		for _, hog := range hogs {
			_ = hog.Process.Kill()
			_ = hog.Wait()
		}
	}
	for range loops {
		hog := exec.Command("sh", "-c", "while :; do :; done")
		if err := Launch(hog, nil); err != nil {
			stop()
			return nil, err
		}
		hogs = append(hogs, hog)
	}
	return stop, nil
}
