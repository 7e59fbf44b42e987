package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/wire"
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
	return identity.IsName(name) && (slices.ContainsFunc(m.addressesHad(), single) || name == identity.Name(m.replica.Latest().Members...))
}

// askForServer handles a server's requests. A server that is choosing its cluster names it by an address, and is told its descent too.
// A descent is fixed once there are groups. That there are none is sure only after a read, and the server is then answered again.
func (m *Member) askForServer(from ids.Address, requests []wire.Request) {
	unsure := len(m.catalog.Groups) == 0
	m.answerServer(from, requests, unsure)
	if unsure && isChoosing(requests) && m.replica.MayRead(reads.WholeCatalog) && !m.replica.ReadsAreFull() {
		m.replica.Read(reads.WholeCatalog, func(current bool) {
			if current {
				m.answerServer(from, requests, false)
			}
		})
	}
}

func isChoosing(requests []wire.Request) bool {
	return len(requests) > 0 && !slices.ContainsFunc(requests, func(r wire.Request) bool { return !identity.IsName(r.Cluster) || r.Mode != wire.Locate })
}

func (m *Member) answerServer(from ids.Address, requests []wire.Request, unsure bool) {
	first := max(len(m.Outbox.Messages)-1, 0) // Replies may join the last message.
	for _, request := range requests {
		m.ask(request, msg.Peer(from))
	}
	if !isChoosing(requests) {
		return
	}
	descent := m.catalog.Descent()
	//plant:lagging-member-is-sure value = false
	descent.Unsure = unsure
	for _, out := range m.Outbox.Messages[first:] {
		if out.To == from && out.Message.Replies != nil {
			out.Message.Descent = &descent
		}
	}
}
