package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/internal/net/port"
)

// Serve returns the HTTP and gRPC connections of a listener from ListenLocally, until it is closed. Whoever can
// connect is trusted, so the connections have neither TLS nor limits. A connection that begins as a hello of package
// frame does goes to serveFrames, on a goroutine of its own, with the bytes that have been read: less than a frame.
// A Unix socket that is deleted meanwhile is made again.
func Serve(listener net.Listener, log *slog.Logger, serveFrames func(conn net.Conn, opening []byte) error) port.Listeners {
	listeners, warnings := port.NewListeners(context.Background(), listener.Addr()), port.NewLog(log)
	serve := func(conn net.Conn, opening []byte) {
		if err := serveFrames(conn, opening); err != nil {
			warnings.Warn("refused a connection", "reason", err)
		}
	}
	if socket, isUnix := listener.(*unixListener); isUnix {
		go socket.keepPath(warnings)
	}
	go port.AcceptAll(listener, warnings, func(conn net.Conn) { go offer(listeners, conn, serve) })
	return listeners
}

// Listen listens for this machine alone, at a loopback host:port or at unix:PATH.
func Listen(typed string) (net.Listener, error) {
	if path, isUnix := strings.CutPrefix(address.Trim(typed), "unix:"); isUnix {
		return listenUnix(path)
	}
	parsed, err := address.ParseListen(address.NoPort, typed)
	if err != nil {
		return nil, fmt.Errorf("%w; give a loopback host:port, or unix:PATH", err)
	}
	at, err := net.ResolveTCPAddr("tcp", parsed)
	if err != nil || !at.IP.IsLoopback() {
		return nil, fmt.Errorf("%q is not a loopback host:port, or unix:PATH; whoever can connect is trusted, so no other machine may", typed)
	}
	return net.ListenTCP("tcp", at)
}

// makePrivateDir makes a socket's directory if it is missing. It refuses one in which any user could put a socket of their own
// while this process is down, and so answer its callers.
func makePrivateDir(dir string) error {
	if err := checkLinks(dir, maxLinks); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	// With an ACL, the group's bits are the most that any user or group named in it may do.
	onlyOwnGroup := int(info.Sys().(*syscall.Stat_t).Gid) == os.Getegid() && !hasACL(dir)
	if info.Mode()&0o002 != 0 || info.Mode()&0o020 != 0 && !onlyOwnGroup || !hasTrustedOwner(info) {
		return fmt.Errorf("other users can write to %s, and so could pose as this process; put the socket in a directory of its own, such as /run/tso", dir)
	}
	return nil
}

func hasTrustedOwner(info fs.FileInfo) bool {
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	return owner == 0 || owner == os.Geteuid()
}

func hasACL(path string) bool {
	size, err := unix.Getxattr(path, "system.posix_acl_access", nil)
	return err == nil && size > 0
}

// maxLinks is the most symbolic links that Linux follows in one path.
const maxLinks = 40

// checkLinks refuses a path that leads through another user's symbolic link. Its owner can replace it, even in /tmp.
func checkLinks(path string, linksLeft int) error {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		info, err := os.Lstat(path)
		if err != nil || info.Mode().Type() != fs.ModeSymlink {
			continue // If the path is of no use, Mkdir says why.
		}
		if !hasTrustedOwner(info) {
			return fmt.Errorf("%s is a symbolic link of another user, who could pose as this process; name the socket by its real path", path)
		}
		if linksLeft == 0 {
			return fmt.Errorf("%s: %w", path, syscall.ELOOP)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return err
		}
		if !filepath.IsAbs(target) {
			parent, err := filepath.EvalSymlinks(filepath.Dir(path))
			if err != nil {
				return err
			}
			target = filepath.Join(parent, target)
		}
		if err := checkLinks(filepath.Clean(target), linksLeft-1); err != nil {
			return err
		}
	}
	return nil
}

func offer(l port.Listeners, conn net.Conn, serveFrames func(net.Conn, []byte)) {
	c := &localConn{port.Opened{Conn: conn}}
	if c.Sniff() != nil {
		c.Close()
		return
	}
	if c.Opening[0] == frame.Magic[0] {
		serveFrames(conn, c.Opening)
		return
	}
	l.Offer(c, c.Opening, c.Identity())
}

// localConn is a connection that Local has accepted.
type localConn struct{ port.Opened }

func (*localConn) Identity() trust.Identity { return trust.Unchecked }
func (*localConn) Charge(int) (open bool)   { return true }
func (c *localConn) CloseWrite() error      { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }
func (c *localConn) Abandoned() bool        { return port.Abandoned(c.Conn) }
