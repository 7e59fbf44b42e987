// Package libraries tests clients/c, clients/rust and clients/java, against a real cluster and against a mock agent that
// misbehaves. Each test runs every library through its driver, and the C library under each sanitizer.
package libraries

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/libraries/drivers"
	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	// ample is the timeout of a call that must not time out, and brief of one that must.
	ample = rig.Patience
	brief = 300 * time.Millisecond
)

// library is a kind of driver.
type library struct {
	kind  string
	tools []string
	modes []drivers.Mode // Its plain ways to call.
}

var (
	cModes   = []drivers.Mode{drivers.Blocking, drivers.Async, drivers.Future}
	cAddress = library{"c-address", []string{"gcc", "g++"}, cModes}
	cThread  = library{"c-thread", cAddress.tools, cModes}
	cLibcxx  = library{"c-libc++", []string{"gcc", "clang++"}, cModes}
	rust     = library{"rust", []string{"rustc"}, cModes[:2]}
	java     = library{"java", []string{"javac", "java"}, cModes[:2]}
	all      = []library{cAddress, cThread, rust, java}
)

func need(t *testing.T, tools ...string) {
	t.Helper()
	rig.LongTest(t)
	if runtime.GOOS != "linux" {
		lacking.Skip(t, "the libraries are for Linux")
	}
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			lacking.Skip(t, "%s is not installed", tool)
		}
	}
}

// each runs a subtest with each of some libraries.
func each(t *testing.T, libraries []library, test func(*testing.T, library)) {
	rig.LongTest(t)
	for _, l := range libraries {
		t.Run(l.kind, func(t *testing.T) {
			need(t, l.tools...)
			_, err := l.program()
			if err != nil {
				t.Fatal(err)
			}
			test(t, l)
		})
	}
}

func (l library) program() (string, error) {
	return rig.BuildOnce("driver-"+l.kind, func(path string) error { return drivers.Build("../..", l.kind, path) })
}

func (l library) start(t *testing.T, socket string, cluster uint64) *drivers.Driver {
	d := assert.Must(drivers.Start(assert.Must(l.program()), socket, cluster))
	t.Cleanup(func() {
		if err := d.Stop(rig.Patience); err != nil {
			t.Error(err)
		}
	})
	return d
}

// newSocket returns a path that is short enough for a socket, which one in t.TempDir may not be.
func newSocket(t *testing.T) string {
	dir := assert.Must(os.MkdirTemp("", "tso-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "tso.sock")
}

func await(t *testing.T, call <-chan drivers.Reply) drivers.Reply {
	t.Helper()
	select {
	case reply := <-call:
		return reply
	case <-time.After(ample + rig.Promise):
		t.Fatal("a call has outlived its deadline")
		panic("unreachable")
	}
}

func wantValue(t *testing.T, call <-chan drivers.Reply, first uint64) {
	t.Helper()
	if got := await(t, call); got.Status != "ok" || got.First != first {
		t.Fatalf("got %+v; want %d", got, first)
	}
}

const retryable, final = true, false

func wantError(t *testing.T, call <-chan drivers.Reply, status string, canRetry bool, mention string) {
	t.Helper()
	if got := await(t, call); got.Status != status || got.Retryable != canRetry || !strings.Contains(got.Message, mention) {
		t.Fatalf("got %+v; want %s, with Retryable %t and a mention of %q", got, status, canRetry, mention)
	}
}
