package test

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

const exampleClient = 102

// example is a running example program.
type example struct {
	*exec.Cmd
	t      *testing.T
	in     io.Writer
	out    *bufio.Reader
	stderr strings.Builder
}

func (r *rig) startExample(name string, args ...string) *example {
	e := &example{Cmd: exec.CommandContext(deadline(r.t, 2*patience), name, args...), t: r.t}
	e.Stderr = &e.stderr
	in, err := e.StdinPipe()
	r.must(err)
	out, err := e.StdoutPipe()
	r.must(err)
	e.in, e.out = in, bufio.NewReader(out)
	r.must(e.Start())
	return e
}

// number returns the number that the next line starts with.
func (e *example) number() (n uint64) {
	e.t.Helper()
	line, _ := e.out.ReadString('\n')
	if _, err := fmt.Sscan(line, &n); err != nil {
		e.t.Fatalf("the example printed %q, and ended with %v: %s", line, e.Wait(), &e.stderr)
	}
	return n
}

func TestPythonClientKeepsThePromisesThroughFaults(t *testing.T) {
	longTest(t)
	python, err := exec.LookPath("python3")
	if err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
	r := start(t, shape{Config: cluster.Config{Lease: longLease}})
	client := r.startExample(python, "../examples/python/tso_client.py", r.StoreFlag())
	ask := func() {
		t.Helper()
		sent := bench.Now()
		fmt.Fprintln(client.in, 1)
		r.record(history.Call{Client: exampleClient, Tenant: 1, Sent: sent, First: client.number(), Count: 1})
	}

	ask()
	r.pushAhead(1)
	r.run("tenant move 1 --to 2")
	ask()
	dead := []*cluster.Process{r.leader(), r.primary(2)}
	killAll(dead)
	ask()
	r.restart(dead...)
	r.servesAll()
	stalled := r.primary(2)
	stalled.Pause()
	ask()
	stalled.Resume()

	fmt.Fprintln(client.in, len(r.tenants)+1)
	if err := client.Wait(); err == nil || !strings.Contains(client.stderr.String(), "there is no tenant") {
		t.Errorf("for an unknown tenant the client ended with %v: %s", err, &client.stderr)
	}
}

func TestPythonClientTakesMoreAddressesThanOneQuestionHolds(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
	r := start(t, shape{idle: true})
	var addresses []string // Sixty ways to write one server's address.
	for zeros := range 60 {
		addresses = append(addresses, strings.Replace(r.Servers()[0].Address, ":", ":"+strings.Repeat("0", zeros), 1))
	}
	client := r.startExample(python, "../examples/python/tso_client.py", strings.Join(addresses, ","))
	defer client.Wait()
	defer client.Process.Kill()
	sent := bench.Now()
	fmt.Fprintln(client.in, 1)
	r.record(history.Call{Client: exampleClient, Tenant: 1, Sent: sent, First: client.number(), Count: 1})
}

func TestCppClientKeepsThePromisesThroughAnAgent(t *testing.T) {
	longTest(t)
	compiler, err := exec.LookPath("g++")
	if err != nil {
		lacking.Skip(t, "g++ is not installed, so examples/cpp goes untested")
	}
	r := start(t, shape{ahead: true})
	program, socket := filepath.Join(r.Dir(), "tso_client"), filepath.Join(r.Dir(), "agent.sock")
	if out, err := exec.Command(compiler, "-std=c++17", "-Wall", "-Werror", "-o", program, "../examples/cpp/tso_client.cc").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	agent := r.startAgent("--listen", "unix:"+socket)
	client := r.startExample(program, socket)
	ask := func(string) {
		sent := bench.Now()
		fmt.Fprintln(client.in, 1)
		r.record(history.Call{Client: exampleClient, Tenant: 1, Sent: sent, First: client.number(), Count: 1})
	}
	r.must(r.Disturb(deadline(t, 2*patience), ask))
	agent.Kill()
	r.must(agent.Start())
	ask("a restart of the agent")

	fmt.Fprintln(client.in, len(r.tenants)+1)
	if err := client.Wait(); err == nil || !strings.Contains(client.stderr.String(), "there is no tenant") {
		t.Errorf("for an unknown tenant the client ended with %v: %s", err, &client.stderr)
	}
}
