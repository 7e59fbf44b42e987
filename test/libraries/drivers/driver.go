// Package drivers runs the libraries of clients/ from Go. Each has a small program, its driver, in ../testdata.
//
// A driver takes the agent's socket and a cluster's ID, in decimal, as arguments. It reads one command from each line,
// and carries commands out side by side:
//
//	TAG MODE TENANT COUNT TIMEOUT_MS        makes a call, in one of the Modes
//	TAG MODE TENANT ARGUMENT TIMEOUT_MS     the same, in a mode that takes a timestamp or an age
//	TAG close                               closes the client
//	TAG load MODE CALLERS TENANTS MS FILE   calls without a pause, and writes "TENANT SENT RECEIVED FIRST" for each call
//
// It replies "TAG ok FIRST", or "TAG STATUS RETRYABLE MESSAGE".
package drivers

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// Mode is a way to make a call. Every driver has the first two.
type Mode string

// The modes.
const (
	Blocking    Mode = "blocking"
	Async       Mode = "async"       // A callback in C, a task in Rust, and a stage of a future in Java.
	Future      Mode = "future"      // C++'s std::future.
	Nested      Mode = "nested"      // A blocking call, made in the callback or stage of an earlier one.
	Closing     Mode = "closing"     // A call whose callback, in C, closes the client.
	Interrupted Mode = "interrupted" // A blocking call, by a Java thread that has been interrupted.
	Inherited   Mode = "inherited"   // A blocking call by a child process, which then closes its parent's client.
	Reopened    Mode = "reopened"    // A blocking call by a child process, with a client of its own.
	Namesake    Mode = "namesake"    // As Inherited, but parent and child each have ID 1, in PID namespaces of their own.
	Retrying    Mode = "retrying"    // A call whose callback, in C++, repeats it.
	Min         Mode = "min"         // A call for bounds, whose tenant and count are ignored. Every driver has this and the next.
	Max         Mode = "max"
	Above       Mode = "above" // Every driver has these three too, for CallWith.
	Recent      Mode = "recent"
	Validate    Mode = "validate" // Its reply's First is 1 if the value is safe, and otherwise 0.
)

// Build builds a driver. The kinds are c, c-address, c-thread, c-libc++, rust and java, and root is the repository's.
func Build(root, kind, program string) error {
	out, err := exec.Command(filepath.Join(root, "test/libraries/testdata/build"), kind, program).CombinedOutput()
	if err != nil {
		return fmt.Errorf("building the driver for %s: %w\n%s", kind, err, out)
	}
	return nil
}

// Reply is how a command ended. Its Status is "exited" if the driver did so first.
type Reply struct {
	Status    string
	First     uint64
	Retryable bool
	Message   string
}

// Driver is a running driver. It is safe for concurrent use.
type Driver struct {
	cmd    *exec.Cmd
	in     io.WriteCloser
	stderr strings.Builder
	ended  chan struct{}

	mu      sync.Mutex
	lastTag int
	waiting map[string]chan Reply // Nil once the driver has exited.
}

// Start runs a driver.
func Start(program, socket string, cluster uint64) (*Driver, error) {
	d := &Driver{cmd: exec.Command(program, socket, fmt.Sprint(cluster)), ended: make(chan struct{}), waiting: map[string]chan Reply{}}
	d.cmd.Stderr = &d.stderr
	in, inErr := d.cmd.StdinPipe()
	out, outErr := d.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, d.cmd.Start()); err != nil {
		return nil, err
	}
	d.in = in
	go d.read(out)
	return d, nil
}

func (d *Driver) read(out io.Reader) {
	defer close(d.ended)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		words := append(strings.SplitN(lines.Text(), " ", 4), "", "", "")
		first, _ := strconv.ParseUint(words[2], 10, 64)
		d.mu.Lock()
		reply, expected := d.waiting[words[0]]
		delete(d.waiting, words[0])
		d.mu.Unlock()
		if !expected {
			panic("the driver has replied twice, or to nothing: " + lines.Text())
		}
		reply <- Reply{words[1], first, words[2] == "true", words[3]}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, reply := range d.waiting {
		reply <- Reply{Status: "exited"}
	}
	d.waiting = nil
}

func (d *Driver) command(words ...any) <-chan Reply {
	reply := make(chan Reply, 1)
	d.mu.Lock()
	d.lastTag++
	tag := strconv.Itoa(d.lastTag)
	if d.waiting == nil {
		reply <- Reply{Status: "exited"}
	} else {
		d.waiting[tag] = reply
	}
	d.mu.Unlock()
	fmt.Fprintln(d.in, append([]any{tag}, words...)...) // If it fails, the driver has exited, and read replies.
	return reply
}

// Call begins a call.
func (d *Driver) Call(mode Mode, tenant uint64, count int, timeout time.Duration) <-chan Reply {
	return d.command(mode, tenant, count, timeout.Milliseconds())
}

// CallWith begins a call that has an argument.
func (d *Driver) CallWith(mode Mode, tenant, argument uint64, timeout time.Duration) <-chan Reply {
	return d.command(mode, tenant, argument, timeout.Milliseconds())
}

// CloseClient closes the driver's client. No call may follow.
func (d *Driver) CloseClient() Reply { return <-d.command("close") }

// Load has some callers ask for tenants 1 to tenants in turn, and returns their history, by a clock that starts with the load.
// It fails if any call does.
func (d *Driver) Load(mode Mode, callers, tenants int, length time.Duration) (calls []history.Call, _ error) {
	file, err := os.CreateTemp("", "tso-load-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if reply := <-d.command("load", mode, callers, tenants, length.Milliseconds(), file.Name()); reply.Status != "ok" {
		return nil, fmt.Errorf("the load ended with %+v", reply)
	}
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		var n [4]uint64
		for i, word := range strings.Fields(lines.Text()) {
			n[i], err = strconv.ParseUint(word, 10, 64)
			if err != nil {
				return nil, err
			}
		}
		sent := time.Duration(n[1])
		calls = append(calls, history.Call{Tenant: n[0], Due: sent, Sent: sent, Received: time.Duration(n[2]), First: n[3], Count: 1})
	}
	return calls, lines.Err()
}

// PID returns the driver's process ID.
func (d *Driver) PID() int { return d.cmd.Process.Pid }

// Stop ends the driver. It fails if the driver does not exit cleanly within a limit, as when a sanitizer has found fault.
func (d *Driver) Stop(limit time.Duration) error {
	defer time.AfterFunc(limit, func() { d.cmd.Process.Kill() }).Stop()
	d.in.Close()
	<-d.ended
	if err := d.cmd.Wait(); err != nil {
		return fmt.Errorf("the driver ended with %w:\n%s", err, &d.stderr)
	}
	return nil
}
