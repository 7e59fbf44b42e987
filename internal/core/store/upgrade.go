package store

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/quorum"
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

// refuseToFinalize says why the store's members keep an upgrade from being finalized, or returns nil. Release 0.1.0 counted no
// vacant seat. So in an odd store, or until a change has settled, what it did may rest on fewer members than the later rules assume.
// And a replacement that is half done is not yet in the membership, where version.RecordedReplacements looks for it.
func (m *Member) refuseToFinalize() *catalog.Error {
	switch current := &m.catalog.Membership; {
	case m.catalog.Version >= version.Newest:
		return nil
	case quorum.Of(len(current.Members)).HasVacantSeat() || len(current.Members) < quorum.FewestMembers:
		return &catalog.Error{
			Problem: fmt.Sprintf("the store has %d members, and an upgrade is finalized only with 4 or 6", len(current.Members)),
			Next:    "fill the vacant seat with `tso member add`",
		}
	case len(current.Unsaved) > 0:
		return &catalog.Error{
			Problem: fmt.Sprintf("%v have yet to save the last change of the store's members", current.Unsaved),
			Next:    "bring back any that is down, or destroy its disk and repeat that change with --destroyed",
		}
	}
	return nil
}
