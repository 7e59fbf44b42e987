package node

import (
	"fmt"
	"net"

	"github.com/ledgerline/tso/internal/catalog"
)

// Network says where a process listens.
type Network struct {
	Listen    string
	Advertise string // The address it is known by. Empty means Listen.
	Insecure  bool   // It may listen beyond loopback without TLS.
}

func (n Network) self() (catalog.Address, error) {
	flag, address := "--advertise", n.Advertise
	if address == "" {
		flag, address = "--listen", n.Listen
	}
	if err := CheckAddress(address); err != nil {
		return "", fmt.Errorf("%s: %w", flag, err)
	}
	return catalog.Address(address), n.checkExposure()
}

// checkExposure refuses to let in whoever can reach the machine, unless that was asked for.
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

// CheckAddress reports why others could not reach a process at address, if they could not.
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
