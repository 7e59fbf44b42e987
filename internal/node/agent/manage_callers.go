package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/auth/trust"
)

// authorize returns nil if a request's caller may use the operator's certificate.
//
// The kernel admits only the agent's user and group to a Unix socket. Any local user can connect to a port, even a privileged
// one, so there the agent asks who has.
func (m *manager) authorize(r *http.Request) error {
	if m.cells == nil {
		return errors.New("this agent manages no tenants; ask one that has --manage and an operator's certificate")
	}
	// A browser runs as its user, and does what any page says. It sends one of these with every change, even for a page
	// that it believes to be the agent's own.
	if r.Header.Get("Origin") != "" || r.Header.Get("Sec-Fetch-Site") != "" {
		return errors.New("a web page may not manage tenants, and this request has a browser's header Origin or Sec-Fetch-Site")
	}
	if port, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && !m.trustLocalUsers {
		caller, _ := netip.ParseAddrPort(r.RemoteAddr)
		user, known := userOfSocket(caller, port.AddrPort())
		if !known || user != 0 && user != os.Geteuid() {
			return errors.New("at a port, only the agent's own user and root may manage tenants; to admit a group, listen on unix:PATH")
		}
	}
	return m.checkOwnRole()
}

// checkOwnRole refuses a certificate that is not an operator's. The store will say what else is wrong with one.
func (m *manager) checkOwnRole() error {
	flag := "--tls"
	for _, cell := range m.configured {
		if cell.Credentials != nil {
			if self, err := cell.Credentials.Self(); err == nil && self.Role != trust.Operator {
				return fmt.Errorf("--manage needs an operator's certificate, but %s has that of %v; make one with `tso cert --operator NAME`", flag, self)
			}
		}
		flag = "--cell-tls"
	}
	return nil
}

// endIfClosed returns a context that ends soon if the caller at a port has closed its socket at once. Package api must take that
// for a half-close, and would let the change land after a later one. It notices a later close by itself.
func endIfClosed(r *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(r.Context())
	port, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if !isTCP || r.Method == http.MethodGet {
		return ctx, cancel
	}
	check := func() {
		caller, _ := netip.ParseAddrPort(r.RemoteAddr)
		if row := findSocket(caller, port.AddrPort()); row != nil && row[inodeColumn] == "0" {
			cancel()
		}
	}
	check() // The request may have waited to be read.
	again := time.AfterFunc(api.HalfCloseWithin, check)
	return ctx, func() {
		again.Stop()
		cancel()
	}
}

// The columns of the kernel's tables of sockets. One that its process has closed has no inode, and may be listed as root's.
const localColumn, remoteColumn, userColumn, inodeColumn = 1, 2, 7, 9

// userOfSocket returns the user who holds the TCP socket that is connected from one local address to another.
func userOfSocket(from, to netip.AddrPort) (user int, known bool) {
	row := findSocket(from, to)
	if row == nil || row[inodeColumn] == "0" {
		return 0, false
	}
	user, err := strconv.Atoi(row[userColumn])
	return user, err == nil
}

// findSocket returns that socket's row, or nil. Only Linux tells. An open socket comes before a closed one of the same addresses.
func findSocket(from, to netip.AddrPort) (found []string) {
	locals, remotes := spellings(from), spellings(to)
	for _, path := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		table, _ := os.ReadFile(path)
		for line := range strings.Lines(string(table)) {
			row := strings.Fields(line)
			if len(row) <= inodeColumn || !slices.Contains(locals, row[localColumn]) || !slices.Contains(remotes, row[remoteColumn]) {
				continue
			}
			if row[inodeColumn] != "0" {
				return row
			}
			found = row
		}
	}
	return found
}

// spellings returns how the kernel's tables may write an address. Java, for one, reaches an IPv4 address from an IPv6 socket.
func spellings(at netip.AddrPort) (written []string) {
	mapped := at.Addr().As16()
	for _, ip := range [][]byte{at.Addr().Unmap().AsSlice(), mapped[:]} {
		var words string
		for word := range slices.Chunk(ip, 4) {
			words += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
		}
		written = append(written, fmt.Sprintf("%s:%04X", words, at.Port()))
	}
	return written
}
