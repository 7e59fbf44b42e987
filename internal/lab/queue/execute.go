package queue

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// execute runs a job on its own cores, or in the idle time of all if it has none. It changes the goroutine's thread for
// good, so the goroutine must end afterwards.
func execute(ctx context.Context, job Job, own, all []int) Result {
	runtime.LockOSThread()
	if err := confineThread(own, all, job.OwnNetwork); err != nil {
		return Result{Err: err}
	}
	// A pipe would keep us waiting for any process that the job left behind.
	output, err := os.CreateTemp("", "job-")
	if err != nil {
		return Result{Err: err}
	}
	defer os.Remove(output.Name())
	defer output.Close()

	cmd := exec.CommandContext(ctx, job.Args[0], job.Args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = job.Dir, output, output
	cmd.Env = append(cmd.Environ(), job.Env...)
	if job.Filler {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1")
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	began := time.Now()
	runErr := cmd.Run()
	printed, readErr := os.ReadFile(output.Name())
	result := Result{Err: errors.Join(runErr, readErr), Output: string(printed), Cores: len(own), Took: time.Since(began)}
	if cmd.ProcessState != nil {
		result.CPU = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return result
}
