package replica

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/store/grant"
	"github.com/ledgerline/tso/internal/core/store/walltime"
	"github.com/ledgerline/tso/internal/core/view"
)

// standing returns what the grant path must know of this member.
func (r *Replica) standing() grant.Standing {
	c := r.ServedCatalog()
	return grant.Standing{
		At: r.now, Cluster: r.cluster, Start: r.start.nonce,
		Serving: (r.Serving() || r.IsProvisional()) && !r.hearsRival(), MembersSince: c.Membership.Since,
		CanCommit: r.CanCommit(), Time: walltime.Reading{Wall: r.time(), At: r.now}, Changed: c.Changed, KeysAt: c.RevokedKeys.Revision,
		DeliveredBy: r.deliveredBy, Applied: c.Applied, Later: r.later(), Self: r.peers.Self.Address, Members: c.Membership.Members,
		OwnWall: r.config.Clocks.Own(),
	}
}

func (r *Replica) updateGrantPath() { r.config.Grants.UpdateServers(r.standing(), nil) }

// Published gives the grant path the servers that an applied entry has changed, and the time by which that change should have
// reached every server.
func (r *Replica) Published(changed []view.Server, deliveredBy clock.Instant) {
	r.deliveredBy = deliveredBy
	//plant:era-before-dismissal before r.updateGrantPath()
	r.config.Grants.UpdateServers(r.standing(), changed)
}
