package local

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/net/port"
)

// pathCheckGap is how often a listener checks that its path still leads to it.
const pathCheckGap = 500 * time.Millisecond

// unixListener listens at a path, which others may delete or take over while it runs.
type unixListener struct {
	path   string
	socket atomic.Pointer[unixSocket]

	mu     sync.Mutex // Held while socket is replaced or closed.
	closed bool
}

// unixSocket is one socket, and the file that was made for it.
type unixSocket struct {
	*net.UnixListener
	file fs.FileInfo
}

func listenUnix(path string) (net.Listener, error) {
	socket, err := bindUnix(path)
	if err != nil {
		return nil, err
	}
	l := &unixListener{path: path}
	l.socket.Store(socket)
	return l, nil
}

func (l *unixListener) Addr() net.Addr { return l.socket.Load().Addr() }

func (l *unixListener) Accept() (net.Conn, error) {
	for {
		socket := l.socket.Load()
		conn, err := socket.Accept()
		if err == nil || l.socket.Load() == socket {
			return conn, err
		}
	}
}

// Close removes the path only if it leads to this listener. It does so first, since nobody replaces a socket that is open.
func (l *unixListener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	socket := l.socket.Load()
	if !l.closed && isAt(l.path, socket.file) {
		os.Remove(l.path) // If this fails, the next process replaces it.
	}
	l.closed = true
	return socket.Close()
}

// keepPath makes the socket again whenever its path is free, until the listener is closed.
func (l *unixListener) keepPath(log *port.Log) {
	for open := true; open; open = l.checkPath(log) {
		time.Sleep(pathCheckGap)
	}
}

func (l *unixListener) checkPath(log *port.Log) (open bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || isAt(l.path, l.socket.Load().file) {
		return !l.closed
	}
	socket, err := bindUnix(l.path)
	if err != nil {
		log.Warn("this process's socket was deleted or replaced, so no new caller can reach it", "reason", err)
		return true
	}
	l.socket.Swap(socket).Close()
	log.Warn("this process's socket was deleted, and has been made again", "path", l.path)
	return true
}

func isAt(path string, file fs.FileInfo) bool {
	present, err := os.Lstat(path)
	return err == nil && os.SameFile(present, file)
}

// bindUnix makes a socket that only the process's user and group may connect to. It replaces a socket that a killed
// process has left behind, but neither one that is in use nor any other kind of file.
func bindUnix(path string) (*unixSocket, error) {
	if err := makePrivateDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	unlock, err := lockPath(path)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if file, err := os.Lstat(path); err == nil && file.Mode().Type() == fs.ModeSocket {
		conn, err := net.Dial("unix", path)
		if err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(path) // If this fails, so does the bind.
		}
	}
	socket, err := listenPrivately(path)
	if err != nil {
		return nil, fmt.Errorf("listen unix %s: %w", path, err)
	}
	return socket, nil
}

// listenPrivately sets a socket's mode between binding and listening. Until then the umask decides the mode, and a connection
// that got in would stay.
func listenPrivately(path string) (*unixSocket, error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), path)
	defer socket.Close() // The listener has a copy.
	if err := syscall.Bind(fd, &syscall.SockaddrUnix{Name: path}); err != nil {
		return nil, os.NewSyscallError("bind", err)
	}
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, err
	}
	file, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Listen(fd, math.MaxUint16); err != nil { // The kernel cuts the backlog down to its own limit.
		return nil, err
	}
	listener, err := net.FileListener(socket)
	if err != nil {
		return nil, err
	}
	return &unixSocket{listener.(*net.UnixListener), file}, nil
}

// lockPath keeps other processes from binding a path. Two that both found a dead socket there would each remove what
// the path then led to, and the second would remove the first's new socket.
func lockPath(path string) (unlock func(), err error) {
	lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	file, _ := lock.Stat()
	if errors.Is(err, syscall.EWOULDBLOCK) || err == nil && !isAt(lock.Name(), file) { // Its last holder has just removed it.
		err = errors.New("it is in use by another process, which is starting")
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return func() {
		os.Remove(lock.Name())
		lock.Close()
	}, nil
}
