package node

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
)

// Network holds a process's addresses and security settings.
type Network struct {
	Listen    string
	Advertise string   // The address that others know the process by. Empty means Listen.
	Insecure  bool     // Allows listening beyond loopback without TLS.
	Hosts     []string // Further names by which HTTP clients may reach the process without TLS.

	ClientMemoryMiB uint32 // What clients' connections may hold in all. Zero chooses a default.
	AdmitUnwrapped  bool   // Serve TiKV's client though it does not announce its wrapper.

	Credentials *trust.Credentials
	TicketLife  time.Duration // How long the tickets that a store member issues are valid.
}

// CheckedAddress reads and checks the settings for a process with the given role and store, and returns the process's
// address. That is spelled as in the list of members, or else as in the certificate, since that is how others know it.
func (n *Network) CheckedAddress(role trust.Role, members []ids.Address) (self ids.Address, err error) {
	port := address.ServerPort
	if role == trust.Store {
		port = address.StorePort
	}
	n.Listen, err = address.ParseListen(port, n.Listen)
	if err != nil {
		return "", fmt.Errorf("--listen: %w", err)
	}
	flag, typed := "--advertise", n.Advertise
	if typed == "" {
		flag, typed = "--listen, without --advertise", n.Listen
	}
	_, port, _ = net.SplitHostPort(n.Listen)
	typed, err = address.Parse(port, typed)
	if err != nil {
		return "", fmt.Errorf("%s: %w", flag, err)
	}
	if n.Credentials == nil {
		self = address.AsIn(members, ids.Address(typed))
		err = n.checkExposure()
	} else {
		certified, _ := n.Credentials.Self() // checkCertificate reports an error.
		self = address.AsIn(members, ids.Address(address.AsIn([]string{certified.Name}, typed)))
		err = n.checkCertificate(trust.Identity{Role: role, Name: string(self)})
	}
	if err != nil {
		return "", err
	}
	return self, n.checkReach(self, members)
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

// CheckSpelling refuses to start a member under another spelling of its address, which the others would take for a stranger's.
func CheckSpelling(self ids.Address, members []ids.Address) error {
	if known := address.AsIn(members, self); known != self {
		return fmt.Errorf("the store knows this member as %s, and not as %s; spell it so in --peers", known, self)
	}
	return nil
}
