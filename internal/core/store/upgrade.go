package store

import (
	"errors"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// firstVersion returns the version at which a cluster forms: the newest that all its members can run.
func (m *Member) firstVersion() version.Cluster {
	first := version.Newest
	for _, p := range m.members {
		first = min(first, p.heartbeat.Build.Newest)
	}
	return max(first, version.First)
}

// withMemberBuilds adds the members' builds to a Finalize, since the catalog knows only the servers' builds. A member
// that is rolled back before the entry commits does no harm: it stops when it meets the entry.
func (m *Member) withMemberBuilds(op catalog.Operation) catalog.Operation {
	if op.Kind != catalog.Finalize {
		return op
	}
	op.MemberBuilds = catalog.MemberBuilds{}
	for _, p := range m.peers {
		if p == m.self || m.voter(p) && m.catalog.Membership.Follows(p.address) {
			op.MemberBuilds[p.address] = p.heartbeat.Build
		}
	}
	return op
}

// stopIfTooNew stops this member if err says that the cluster's version is too new for its build.
func (m *Member) stopIfTooNew(err error) {
	if tooNew, ok := errors.AsType[*version.TooNewError](err); ok {
		m.failure = tooNew
	}
}
