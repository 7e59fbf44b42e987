package store

import (
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// withMemberBuilds adds the members' builds to a Finalize, since the catalog knows only the servers' builds. A member
// that is rolled back before the entry commits does no harm: it stops when it meets the entry.
func (m *Member) withMemberBuilds(op catalog.Operation) catalog.Operation {
	if op.Kind != catalog.Finalize {
		return op
	}
	op.MemberBuilds = catalog.MemberBuilds{}
	for _, p := range m.peers.All {
		if p == m.peers.Self || m.peers.Voter(p) && m.catalog.Membership.Follows(p.Address) {
			op.MemberBuilds[p.Address] = p.Heartbeat.Build
		}
	}
	return op
}

// raiseToFloor proposes the entry that takes a store of an old release to version.Floor: see replica/upgrade.go. It is a plain
// Finalize, so that release 0.4.0 applies it alike and can come back. Three things differ from an operator's:
//
//   - It lists every member as able to run the floor and no more, even one that is missing. An old build stops at the entry.
//   - The store may be odd, or amid a change of members. Release 0.1.0 then committed on fewer members than the later rules assume,
//     but the restart that comes first has put the whole log on a majority as package quorum counts it.
//   - No request waits for it, so it is no command to a mark. If old disks lose it, the store needs no operator to raise it again.
func (m *Member) raiseToFloor() {
	if m.duties.raise {
		return
	}
	op := catalog.Operation{Kind: catalog.Finalize, ID: m.config.Rand.Uint64() | 1, MemberBuilds: catalog.MemberBuilds{}}
	for _, address := range m.catalog.Membership.Followers() {
		op.MemberBuilds[address] = version.Build{Newest: version.Floor}
	}
	m.duties.raise = m.propose(&catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}})
	if m.duties.raise {
		m.config.Log.Warn("raising the cluster version before serving; no release before 0.4.0 can run this cluster again", "from", m.catalog.Version, "to", version.Floor)
	}
}
