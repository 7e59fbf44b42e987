package node

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/net/transport"
)

const (
	// followInterval is how often a process sends an empty message to each store member, which keeps the link open and
	// shows if it is broken. The member's secrets and revoked keys come back along that link.
	followInterval = time.Second
	// callerDelay is how long a process that has just started waits before it asks a caller which keys are revoked. The
	// members that the process knows of have that long to answer first, since a caller may be a thief.
	callerDelay = ticket.Patience

	// confirmInterval is how often a member has the leader confirm that its revoked keys are all that there are. A member
	// that has had no confirmation for that long asks every confirmRetry.
	confirmInterval, confirmRetry = 500 * time.Millisecond, 100 * time.Millisecond
	// forwardLife is how long a process that is cut off from the store goes on forwarding. After that, it may have missed
	// the revocation of the client that asks or of the server that answers.
	forwardLife = 8 * time.Second
)

// refuseKeys makes the process refuse the keys that its catalog or view lists as revoked. It runs under the core's lock
// after every event, so the keys are refused before any request is served from the same view.
func (s *shell) refuseKeys(list *view.KeyList) {
	if s.keyring != nil && list.Revision != s.keysRevision {
		s.keysRevision = list.Revision
		s.keyring.Revoke(time.Now(), list.Keys)
	}
}

// confirmKeys keeps the member's keyring current, so that the member can answer clients' revocation checks. It runs under
// the core's lock at every tick.
func (n *memberNode) confirmKeys(now clock.Instant) {
	if n.keyring.Current(confirmInterval) || !n.confirmAskedAt.TryReset(confirmRetry, now) {
		return
	}
	n.member.ConfirmRevokedKeys(now, func(pending []ids.RevokedKey, current bool) {
		if !current {
			return
		}
		n.refuseKeys(&n.member.Catalog().RevokedKeys)
		//plant:pending-revocation drop
		if len(pending) > 0 {
			n.keyring.Revoke(time.Now(), pending)
		}
		n.keyring.Restore(time.Now())
		n.keyring.NoteCurrent(now)
	})
}

var errKeysUnconfirmed = errors.New("this member is cut off from the store, and may have missed a revocation")

// whileCurrent limits a member's forwarding to forwardLife. A member forwards under its own certificate, so no server could
// refuse a revoked client's request.
func (n *memberNode) whileCurrent(forward pd.Forward) pd.Forward {
	return func(ctx context.Context, cluster ids.ClusterID, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
		if !n.keyring.Current(forwardLife) {
			return 0, errKeysUnconfirmed
		}
		return forward(ctx, cluster, tenant, count)
	}
}

// followStore makes the keyring follow the store members that the core talks to. It runs under the core's lock at every
// tick, since the members can change.
func (s *shell) followStore(now clock.Instant, members func() []ids.Address) {
	if s.keyring != nil && s.followedAt.TryReset(followInterval, now) {
		s.endpoint.Follow(members())
		s.network.Credentials.CheckRevokedFile()
	}
}

// hearStore dials the members that others have named, until the keyring believes some. It runs under the core's lock at
// every tick. Members is where the core expects the store.
func (s *shell) hearStore(now clock.Instant, members func() []ids.Address) {
	if s.keyring.Informed() {
		return
	}
	for member, ip := range s.keyring.Weigh(time.Now(), members(), now.Sub(s.startedAt)) {
		s.endpoint.Seek(string(member), ip)
	}
}

// shareMembers tells the keyring where the store's members are. It runs under the core's lock at every tick.
func (n *memberNode) shareMembers() {
	if n.keyring == nil {
		return
	}
	members, ips := n.member.Members(), map[ids.Address]netip.Addr{}
	for _, member := range members {
		if member != n.self {
			ips[member] = n.endpoint.IPOf(string(member))
		}
	}
	n.keyring.SetMembers(members, ips)
}

// onceInformed drops peers' messages until a majority of the store has said which keys are revoked. A process that has
// just started has no list, or an old one, and must not take its view or its log from a thief who is heard first.
func (s *shell) onceInformed(receive func([]transport.Arrival)) func([]transport.Arrival) {
	return func(arrivals []transport.Arrival) {
		if s.keyring.Informed() {
			receive(arrivals)
			return
		}
		for _, a := range arrivals {
			if s.shouldAsk(clock.Now(), a.Role) {
				s.endpoint.Send(a.From, nil)
			}
		}
	}
}

// shouldAsk reports whether to fetch the revoked keys from a caller, while the process lacks them. All the members that
// this process knows of may have been replaced, and it can learn of the new ones only from their messages. The process
// dials the address in a caller's certificate, so a stolen key is of no use without that address.
func (s *shell) shouldAsk(now clock.Instant, caller trust.Role) bool {
	return caller == trust.Store && !s.startedAt.Within(callerDelay, now)
}
