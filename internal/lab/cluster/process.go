package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

// logTailLines is how much of its log the report of a process's exit quotes.
const logTailLines = 10

// Process is a store member, a server or an agent: one command line that may be run many
// times. Signalling a process that is not running does nothing.
type Process struct {
	Name    string
	Address string
	Zone    string   // Empty without Config.Zoned.
	DataDir string   // Empty for a server.
	LogPath string   // Every run appends to it.
	Args    []string // A change takes effect at the next Start.
	Env     []string // Likewise.
	Binary  string   // Likewise.

	cpus []int

	mu      sync.Mutex
	latest  *run
	pastCPU time.Duration // The CPU time of the runs before latest.
}

// run is one execution of a Process, from start to exit.
type run struct {
	cmd    *exec.Cmd
	exited chan struct{} // Closed once cmd.ProcessState is set.
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

func (r *run) finalCPU() time.Duration {
	if r == nil {
		return 0
	}
	<-r.exited
	return r.cmd.ProcessState.UserTime() + r.cmd.ProcessState.SystemTime()
}

func (p *Process) String() string { return p.Name + " at " + p.Address }

// Start runs the command line, for the first time or again. It does not wait.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest.alive() {
		return fmt.Errorf("%v is already running", p)
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	// The log goes through a pipe, so that it still works when a test has made
	// the process's own writes to files fail.
	output := struct{ io.Writer }{log}
	r := &run{cmd: exec.Command(p.Binary, p.Args...), exited: make(chan struct{})}
	r.cmd.Env, r.cmd.Stdout, r.cmd.Stderr = p.Env, output, output
	if err := Launch(r.cmd, p.cpus); err != nil {
		log.Close()
		return fmt.Errorf("start %v: %w", p, err)
	}
	go func() {
		r.cmd.Wait() // ProcessState holds the outcome.
		log.Close()
		close(r.exited)
	}()
	p.pastCPU += p.latest.finalCPU()
	p.latest = r
	return nil
}

func (p *Process) current() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest
}

// Running reports whether the process exists. A paused one does.
func (p *Process) Running() bool { return p.current().alive() }

// PID returns the process's ID, or 0 if it is not running.
func (p *Process) PID() int {
	if r := p.current(); r.alive() {
		return r.cmd.Process.Pid
	}
	return 0
}

func (p *Process) signal(signal syscall.Signal) {
	if r := p.current(); r != nil {
		r.cmd.Process.Signal(signal) // Fails only if it has exited.
	}
}

// Pause freezes the process with SIGSTOP. Its sockets go on queueing requests.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits until the process is gone.
func (p *Process) Kill() {
	if r := p.current(); r != nil {
		r.cmd.Process.Kill()
		<-r.exited
	}
}

// Terminate sends SIGTERM, and then waits as Wait does.
func (p *Process) Terminate(ctx context.Context) (status int, err error) {
	p.signal(syscall.SIGTERM)
	return p.Wait(ctx)
}

// Wait returns the exit status of the latest run, or -1 if a signal ended it.
func (p *Process) Wait(ctx context.Context) (status int, err error) {
	r := p.current()
	if r == nil {
		return 0, fmt.Errorf("%v was never started", p)
	}
	select {
	case <-r.exited:
		return r.cmd.ProcessState.ExitCode(), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("%v is still running: %w", p, context.Cause(ctx))
	}
}

// WaitReady waits until the process answers /readyz, or has exited.
func (p *Process) WaitReady(ctx context.Context) error {
	return poll(ctx, func() error {
		if !p.Running() {
			return final{fmt.Errorf("%v has exited; its log ends:\n%s", p, p.LogTail(logTailLines))}
		}
		return p.ready(ctx)
	})
}

func (p *Process) ready(ctx context.Context) error {
	client, origin := p.plainHTTP()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, origin+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("%v is not ready: %w", p, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%v is not ready: %s: %s", p, response.Status, strings.TrimSpace(string(why)))
	}
	return nil
}

// CPUTime returns the processor time used so far, over all runs.
func (p *Process) CPUTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest.alive() {
		if cpu, _, err := usage(p.latest.cmd.Process.Pid); err == nil {
			return p.pastCPU + cpu
		}
		select { // The process has most likely just exited.
		case <-p.latest.exited:
		case <-time.After(pollInterval):
			return p.pastCPU
		}
	}
	return p.pastCPU + p.latest.finalCPU()
}

// RSS returns the resident memory in bytes, or 0 if the process is not running.
func (p *Process) RSS() int64 {
	pid := p.PID()
	if pid == 0 {
		return 0
	}
	_, resident, _ := usage(pid)
	return resident
}

// OwnUsage is CPUTime and RSS for the calling process.
func OwnUsage() (cpu time.Duration, resident int64) {
	cpu, resident, _ = usage(os.Getpid()) // Fails only for a process that is gone.
	return cpu, resident
}

// Log returns all that the process has printed, over all runs.
func (p *Process) Log() string {
	log, _ := os.ReadFile(p.LogPath) // No file, no log.
	return string(log)
}

// LogTail returns the last n lines of Log.
func (p *Process) LogTail(n int) string {
	lines := strings.Split(strings.TrimSpace(p.Log()), "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}
