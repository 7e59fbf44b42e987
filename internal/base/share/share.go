// Package share divides a process's limited resources among the parties that ask for them.
//
// One rule applies throughout. While a resource is plentiful, any party may use all of it. Once it runs out, the party
// that uses the most gives way (max-min fairness). So there is no quota to choose for a party: thousands of honest nodes
// may share an address or a certificate, and a greedy party still keeps no other out.
//
// A Pool holds things that stay open, such as connections. Slots hold work that needs a CPU.
package share

import "net/netip"

// Party names whoever is charged for a resource: an address until a certificate has been shown, and then the
// certificate's role and name.
type Party string

// ipv6HostBits is the length of the prefix that one IPv6 host usually has to itself.
const ipv6HostBits = 64

// AtAddress returns the party of a peer that is known only by its IP address.
func AtAddress(address netip.Addr) Party {
	address = address.Unmap()
	if address.Is6() {
		return Party(netip.PrefixFrom(address, ipv6HostBits).Masked().String())
	}
	return Party(address.String())
}
