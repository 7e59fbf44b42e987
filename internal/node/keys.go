package node

import (
	"context"
	"crypto/tls"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/net/transport"
)

// callerDelay is how long a process that has just started waits before it asks a caller which keys are revoked. The
// members that the process knows of have that long to answer first, since a caller may be a thief.
const callerDelay = 2 * time.Second

// maxCallers leaves room for all the store's members, and as many former ones.
const maxCallers = 2 * catalog.MaxMembers

// refuseKeys makes the process refuse the keys that its catalog or view lists as revoked. It runs under the core's lock
// after every event, so the keys are refused before any request is served from the same view.
func (s *shell) refuseKeys(list *catalog.KeyList) {
	if s.keyring != nil && list.Revision != s.keysRevision {
		s.keysRevision = list.Revision
		s.keyring.Revoke(time.Now(), list.Keys)
	}
}

// followStore makes the keyring follow the store members that the core talks to. It runs under the core's lock at every
// tick, since the members can change.
func (s *shell) followStore(now clock.Instant, members func() []ids.Address) {
	if s.keyring == nil {
		return
	}
	if s.following == nil {
		s.following = map[ids.Address]context.CancelFunc{}
	}
	current := slices.Concat(members(), s.callersToAsk(now))
	for _, member := range current {
		if s.following[member] == nil {
			ctx, stop := context.WithCancel(s.running)
			s.following[member] = stop
			go s.keyring.Follow(ctx, s.network.Credentials, func() (*tls.Conn, error) { return s.dialMember(ctx, member) }, s.log)
		}
	}
	for member, stop := range s.following {
		if !slices.Contains(current, member) {
			stop()
			delete(s.following, member)
		}
	}
}

// dialMember connects to a member's HTTP service. Until this process knows which keys are revoked it trusts only DNS,
// because a thief can be heard from any IP.
func (s *shell) dialMember(ctx context.Context, member ids.Address) (*tls.Conn, error) {
	return s.endpoint.DialMember(ctx, string(member), s.keyring.Informed())
}

// onceInformed drops peers' messages until a store member has said which keys are revoked. A process that has just
// started has no list, or an old one, and must not take its view or its log from a thief who connects to it first.
func (s *shell) onceInformed(receive func([]transport.Arrival)) func([]transport.Arrival) {
	return func(arrivals []transport.Arrival) {
		if s.keyring == nil || s.keyring.Informed() {
			receive(arrivals)
		} else {
			s.noteCallers(clock.Now(), arrivals)
		}
	}
}

// noteCallers remembers the store members whose messages were dropped.
func (s *shell) noteCallers(now clock.Instant, dropped []transport.Arrival) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callers == nil {
		s.callers = map[ids.Address]clock.Instant{}
	}
	for _, a := range dropped {
		if from := ids.Address(a.From); a.Role == trust.Store && s.callers[from] == 0 && len(s.callers) < maxCallers {
			s.callers[from] = now
		}
	}
}

// callersToAsk returns the callers to fetch the revoked keys from, while no member has sent them. All the members that
// this process knows of may have been replaced, and it can learn of the new ones only from their messages. The process
// dials the address in a caller's certificate, so a stolen key is of no use without that address.
func (s *shell) callersToAsk(now clock.Instant) (addresses []ids.Address) {
	for caller, firstHeard := range s.callers {
		if !s.keyring.Informed() && !firstHeard.Within(callerDelay, now) {
			addresses = append(addresses, caller)
		}
	}
	return addresses
}
