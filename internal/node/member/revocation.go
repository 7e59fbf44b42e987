package member

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/node"
)

// confirmInterval is how often a member has the leader confirm that its revoked keys are all that there are. A member
// that has had no confirmation for that long asks every confirmRetry.
const confirmInterval, confirmRetry = 500 * time.Millisecond, 100 * time.Millisecond

// confirmKeys keeps the member's keyring current, so that the member can answer clients' revocation checks. It runs under
// the core's lock at every tick.
func (n *Node) confirmKeys(now clock.Instant) {
	if n.Keyring.Current(confirmInterval) || !n.confirmAskedAt.TryReset(confirmRetry, now) {
		return
	}
	n.member.ConfirmRevokedKeys(now, func(pending []ids.RevokedKey, current bool) {
		if !current {
			return
		}
		n.RefuseKeys(&n.member.Catalog().RevokedKeys)
		//plant:pending-revocation drop
		if len(pending) > 0 {
			n.Keyring.Revoke(time.Now(), pending)
		}
		n.Keyring.Restore(time.Now())
		n.Keyring.NoteCurrent(now)
	})
}

var errKeysUnconfirmed = errors.New("this member is cut off from the store, and may have missed a revocation")

// whileCurrent limits a member's forwarding to forwardLife. A member forwards under its own certificate, so no server could
// refuse a revoked client's request.
func (n *Node) whileCurrent(forward pd.Forward) pd.Forward {
	return func(ctx context.Context, cluster ids.ClusterID, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
		if !n.Keyring.Current(node.ForwardLife) {
			return 0, errKeysUnconfirmed
		}
		return forward(ctx, cluster, tenant, count)
	}
}

// shareMembers tells the keyring where the store's members are. It runs under the core's lock at every tick.
func (n *Node) shareMembers() {
	if n.Keyring == nil {
		return
	}
	members, ips := n.member.Members(), map[ids.Address]netip.Addr{}
	for _, member := range members {
		if member != n.self {
			ips[member] = n.Endpoint.IPOf(string(member))
		}
	}
	n.Keyring.SetMembers(members, ips)
}
