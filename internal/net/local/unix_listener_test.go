package local

import (
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/net/frame"
)

// socketPath returns a path in a directory that does not exist yet. The name of t.TempDir is too long for a socket.
func socketPath(t *testing.T) string {
	dir := assert.Must(os.MkdirTemp("", "socket"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "own", "s")
}

// listenAs starts a listener that answers each hello with a name.
func listenAs(t *testing.T, path, name string) net.Listener {
	listener := assert.Must(Listen("unix:" + path))
	t.Cleanup(func() { listener.Close() })
	Serve(listener, slog.New(slog.DiscardHandler), func(conn net.Conn, _ []byte) error {
		io.WriteString(conn, name)
		return conn.Close()
	})
	return listener
}

func whoIsAt(path string) string {
	conn, err := net.Dial("unix", path)
	if err != nil {
		return ""
	}
	defer conn.Close()
	conn.Write(frame.Hello{}.Append(nil))
	name, _ := io.ReadAll(conn)
	return string(name)
}

func TestOnlyOneOfSeveralListenersReplacesADeadSocket(t *testing.T) {
	path := socketPath(t)
	assert.NoError(os.Mkdir(filepath.Dir(path), 0o700))
	for range 2000 {
		dead := assert.Must(net.ListenUnix("unix", &net.UnixAddr{Name: path}))
		dead.SetUnlinkOnClose(false)
		dead.Close()
		var starting sync.WaitGroup
		started := make(chan net.Listener, 4)
		for range cap(started) {
			starting.Go(func() {
				listener, err := Listen("unix:" + path)
				if err == nil {
					started <- listener
				}
			})
		}
		starting.Wait()
		if len(started) != 1 {
			t.Fatalf("%d listeners have started at one path", len(started))
		}
		(<-started).Close()
	}
}

func TestListenerThatStopsLeavesAnothersSocketAlone(t *testing.T) {
	path := socketPath(t)
	old := assert.Must(Listen("unix:" + path))
	assert.NoError(os.Remove(path))
	assert.NoError(os.Remove(filepath.Dir(path)))
	current := assert.Must(Listen("unix:" + path))
	defer current.Close()
	old.Close()
	if _, err := os.Lstat(path); err != nil {
		t.Error(err)
	}
}

func TestDeletedSocketIsMadeAgain(t *testing.T) {
	path := socketPath(t)
	listener := listenAs(t, path, "agent")
	for _, deleted := range []string{path, filepath.Dir(path)} {
		assert.NoError(os.Rename(deleted, filepath.Join(filepath.Dir(deleted), "gone")))
		for began := time.Now(); whoIsAt(path) != "agent"; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatalf("nobody listens since %s has gone", deleted)
			}
		}
	}
	listener.Close()
	if left := assert.Must(os.ReadDir(filepath.Dir(path))); len(left) > 0 {
		t.Errorf("the listener has left %v", left)
	}
}

// A connection that gets in keeps its access, whatever the mode becomes.
func TestSocketTakesNoConnectionWhileTheUmaskDecidesItsMode(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	path := socketPath(t)
	var watching sync.WaitGroup
	var done atomic.Bool
	var starts atomic.Int64
	watching.Go(func() {
		for !done.Load() {
			start := starts.Load()
			conn, err := net.Dial("unix", path)
			if err != nil {
				continue
			}
			file, err := os.Lstat(path)
			conn.Close()
			if err == nil && file.Mode().Perm() != 0o660 && starts.Load() == start {
				t.Errorf("a connection got in while the mode was %v", file.Mode())
				return
			}
		}
	})
	for range 5000 {
		listener := assert.Must(Listen("unix:" + path))
		listener.Close()
		starts.Add(1)
	}
	done.Store(true)
	watching.Wait()
}
