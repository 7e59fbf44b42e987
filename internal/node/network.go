package node

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// Network holds a process's addresses and security settings.
type Network struct {
	Listen    string
	Advertise string   // The address that others know the process by. Empty means Listen.
	Insecure  bool     // Allows listening beyond loopback without TLS.
	Hosts     []string // Further names by which HTTP clients may reach the process without TLS.

	ClientMemoryMiB uint32 // What clients' connections may hold in all. Zero chooses a default.

	Credentials *trust.Credentials
	TicketLife  time.Duration // How long the tickets that a store member issues are valid.
}

// checkedAddress checks the settings for a process with the given role, and returns the process's address.
func (n Network) checkedAddress(role trust.Role) (ids.Address, error) {
	flag, address := "--advertise", n.Advertise
	if address == "" {
		flag, address = "--listen", n.Listen
	}
	if err := CheckAddress(address); err != nil {
		return "", fmt.Errorf("%s: %w", flag, err)
	}
	if n.Credentials == nil {
		return ids.Address(address), n.checkExposure()
	}
	return ids.Address(address), n.checkCertificate(trust.Identity{Role: role, Name: address})
}

// checkCertificate reports a wrong certificate at startup. Otherwise the mistake would show only in other processes'
// logs.
func (n Network) checkCertificate(want trust.Identity) error {
	id, err := n.Credentials.Self()
	switch {
	case n.Insecure:
		return errors.New("--tls and --insecure contradict each other; drop one")
	case err != nil:
		return fmt.Errorf("--tls %s: %w", n.Credentials.Dir(), err)
	case id.Role != want.Role || id.Name != want.Name:
		return fmt.Errorf("--tls %s holds the certificate of %v, but this process is %v; make its own with `tso cert`", n.Credentials.Dir(), id, want)
	case want.Role == trust.Store && (n.TicketLife < ticket.MinLife || n.TicketLife > ticket.MaxLife):
		return fmt.Errorf("--ticket-life is %v, and must be from %v to %v", n.TicketLife, ticket.MinLife, ticket.MaxLife)
	}
	return nil
}

// checkExposure refuses to listen beyond loopback without TLS, unless the operator passed --insecure.
func (n Network) checkExposure() error {
	bound, err := net.ResolveTCPAddr("tcp", n.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if n.Insecure || bound.IP.IsLoopback() {
		return nil
	}
	return fmt.Errorf("--listen %s reaches beyond this machine, and without TLS anyone there could corrupt every tenant\n"+
		"make certificates with `tso cert` and pass --tls, or pass --insecure if you trust the whole network", n.Listen)
}

// CheckAddress returns an error unless address is a host and port that other processes could dial.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%q is not a host:port", address)
	}
	if number, err := net.LookupPort("tcp", port); err != nil || number == 0 {
		return fmt.Errorf("%q has no usable port", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q names no one machine; give the address that others reach this process by", address)
	}
	return nil
}
