package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
)

// Cluster returns the ID of this member's cluster, or zero if it knows of none.
func (m *Member) Cluster() ids.ClusterID { return m.replica.Cluster() }

// HasHad reports whether an address is, or has been, that of one of the store's members. Before the store has formed,
// those are the addresses in --peers.
func (m *Member) HasHad(address ids.Address) bool { return slices.Contains(m.addressesHad(), address) }

func (m *Member) addressesHad() []ids.Address {
	return slices.Concat(m.replica.Latest().Followers(), m.catalog.AddressesHad())
}

// answersTo reports whether a request names this member's cluster by its addresses: see identity.Name.
func (m *Member) answersTo(name ids.ClusterID) bool {
	single := func(address ids.Address) bool { return name == identity.Name(address) }
	return identity.IsName(name) && (name == identity.Name(m.replica.Latest().Members...) || slices.ContainsFunc(m.addressesHad(), single))
}
