package libraries

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/rig"
)

// runScenario runs one of those in testdata/Threads.java, against a mock that serves every call.
func runScenario(t *testing.T, jvm, scenario string, options ...string) {
	need(t, jvm)
	each(t, []library{java}, func(t *testing.T, l library) {
		socket := newSocket(t)
		go listen(t, socket).serveAll()
		// The common pool has threads of its own only if the machine seems to have three cores.
		cmd := exec.CommandContext(rig.Deadline(t, 2*rig.Patience), jvm, append(options,
			"-XX:-UsePerfData", "-XX:ActiveProcessorCount=3", "-Xmx16m", "-cp", assert.Must(l.program())+".d", "Threads", socket, scenario)...)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
	})
}

func (m mock) serveAll() {
	for {
		conn, err := m.Accept()
		if err != nil {
			return
		}
		go serveConnection(conn)
	}
}

func serveConnection(conn net.Conn) {
	defer conn.Close()
	var f frame.Frame
	calls := bufio.NewReader(conn)
	io.ReadFull(calls, f[:]) // If it fails, so does the next.
	hello, _ := frame.ParseHello(&f)
	conn.Write(hello.Welcome().Append(nil))
	for first := uint64(1); ; first++ {
		if _, err := io.ReadFull(calls, f[:]); err != nil {
			return
		}
		call, _ := frame.ParseCall(&f)
		conn.Write(issued(call, first).Append(nil))
	}
}

func TestAJavaCallerRunsNoOtherTaskInsideItsLock(t *testing.T) {
	for _, way := range []string{"blocking", "future", "stage"} {
		t.Run(way, func(t *testing.T) { runScenario(t, "java", "commits-"+way) })
	}
}

func TestJavaStagesMayWaitForCallsUnderOneLock(t *testing.T) {
	for _, way := range []string{"future", "stage"} {
		t.Run(way, func(t *testing.T) { runScenario(t, "java", "stages-"+way) })
	}
}

func TestAJavaClientServesOnWhileNoThreadCanBeStarted(t *testing.T) {
	runScenario(t, "java", "no-threads")
}

func TestAJavaClientOutlivesAFullHeap(t *testing.T) {
	rig.LongTest(t)
	runScenario(t, "java", "full-heap")
}

// This collector frees nothing for the client's thread, whose first failure then comes while no class can be initialized.
func TestAJavaClientOutlivesAHeapThatStaysFull(t *testing.T) {
	rig.LongTest(t)
	runScenario(t, "java", "long-full-heap", "-XX:+UseParallelGC")
}

func TestAJavaClientOutlivesACallersFullStack(t *testing.T) {
	runScenario(t, "java", "full-stack")
}

// Java 21 is the one release with long support in which a monitor ties a virtual thread to its carrier.
func TestVirtualThreadsMayCallWithinMonitors(t *testing.T) {
	rig.LongTest(t)
	home := os.Getenv("JAVA_21_HOME")
	if home == "" {
		lacking.Skip(t, "JAVA_21_HOME names no JDK")
	}
	runScenario(t, filepath.Join(home, "bin", "java"), "virtual")
}
