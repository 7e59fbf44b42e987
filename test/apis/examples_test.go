package apis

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
	"github.com/ledgerline/tso/test/rig"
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

func startExample(r *rig.Rig, name string, args ...string) *example {
	e := &example{Cmd: exec.CommandContext(rig.Deadline(r.T, 2*rig.Patience), name, args...), t: r.T}
	e.Stderr = &e.stderr
	in, err := e.StdinPipe()
	r.Must(err)
	out, err := e.StdoutPipe()
	r.Must(err)
	e.in, e.out = in, bufio.NewReader(out)
	r.Must(e.Start())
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
	rig.LongTest(t)
	python, err := exec.LookPath("python3")
	if err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}})
	client := startExample(r, python, "../../examples/python/tso_client.py", r.StoreFlag())
	ask := func() {
		t.Helper()
		sent := bench.Now()
		fmt.Fprintln(client.in, 1)
		r.Record(history.Call{Client: exampleClient, Tenant: 1, Sent: sent, First: client.number(), Count: 1})
	}

	ask()
	r.PushGroupAhead(1)
	r.Operate("tenant move 1 --to 2")
	ask()
	dead := []*cluster.Process{r.Leader(), r.Primary(2)}
	rig.KillAll(dead)
	ask()
	r.Restart(dead...)
	r.ServesAll()
	stalled := r.Primary(2)
	stalled.Pause()
	ask()
	stalled.Resume()

	fmt.Fprintln(client.in, len(r.Tenants)+1)
	if err := client.Wait(); err == nil || !strings.Contains(client.stderr.String(), "there is no tenant") {
		t.Errorf("for an unknown tenant the client ended with %v: %s", err, &client.stderr)
	}
}

func TestPythonClientTakesMoreAddressesThanOneQuestionHolds(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
	r := rig.Start(t, rig.Shape{Idle: true})
	var addresses []string // Sixty ways to write one server's address.
	for zeros := range 60 {
		addresses = append(addresses, strings.Replace(r.Servers()[0].Address, ":", ":"+strings.Repeat("0", zeros), 1))
	}
	client := startExample(r, python, "../../examples/python/tso_client.py", strings.Join(addresses, ","))
	defer client.Wait()
	defer client.Process.Kill()
	sent := bench.Now()
	fmt.Fprintln(client.in, 1)
	r.Record(history.Call{Client: exampleClient, Tenant: 1, Sent: sent, First: client.number(), Count: 1})
}

func TestCppClientKeepsThePromisesThroughAnAgent(t *testing.T) {
	rig.LongTest(t)
	compiler, err := exec.LookPath("g++")
	if err != nil {
		lacking.Skip(t, "g++ is not installed, so examples/cpp goes untested")
	}
	r := rig.Start(t, rig.Shape{Ahead: true})
	program, socket := filepath.Join(r.Dir(), "tso_client"), filepath.Join(r.Dir(), "agent.sock")
	if out, err := exec.Command(compiler, "-std=c++17", "-Wall", "-Werror", "-o", program, "../../examples/cpp/tso_client.cc").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	agent := r.StartAgent("--listen", "unix:"+socket)
	client := startExample(r, program, socket)
	ask := func(string) {
		sent := bench.Now()
		fmt.Fprintln(client.in, 1)
		r.Record(history.Call{Client: exampleClient, Tenant: 1, Sent: sent, First: client.number(), Count: 1})
	}
	r.Must(r.Disturb(rig.Deadline(t, 2*rig.Patience), ask))
	agent.Kill()
	r.Must(agent.Start())
	ask("a restart of the agent")

	fmt.Fprintln(client.in, len(r.Tenants)+1)
	if err := client.Wait(); err == nil || !strings.Contains(client.stderr.String(), "there is no tenant") {
		t.Errorf("for an unknown tenant the client ended with %v: %s", err, &client.stderr)
	}
}
