package node

import (
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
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

	// ForwardLife is how long a process that is cut off from the store goes on forwarding. After that, it may have missed
	// the revocation of the client that asks or of the server that answers.
	ForwardLife = 8 * time.Second
)

// RefuseKeys makes the process refuse the keys that its catalog or view lists as revoked. It runs under the core's lock
// after every event, so the keys are refused before any request is served from the same view.
func (s *Shell) RefuseKeys(list *view.KeyList) {
	if s.Keyring != nil && list.Revision != s.keysRevision {
		s.keysRevision = list.Revision
		s.Keyring.Revoke(time.Now(), list.Keys)
	}
}

// FollowStore makes the keyring follow the store members that the core talks to. It runs under the core's lock at every
// tick, since the members can change.
func (s *Shell) FollowStore(now clock.Instant, members func() []ids.Address) {
	if s.Keyring != nil && s.followedAt.TryReset(followInterval, now) {
		s.Endpoint.Follow(members())
		s.Network.Credentials.CheckRevokedFile()
	}
}

// HearStore dials the members that others have named, until the keyring believes some. It runs under the core's lock at
// every tick. Members is where the core expects the store.
func (s *Shell) HearStore(now clock.Instant, members func() []ids.Address) {
	if s.Keyring.Informed() {
		return
	}
	waited := now.Sub(s.startedAt)
	for member, ip := range s.Keyring.Weigh(time.Now(), members(), waited) {
		s.Endpoint.Seek(string(member), ip)
	}
	for _, path := range s.Keyring.Relays(waited) {
		s.Endpoint.HearThrough(path)
	}
}

// onceInformed drops peers' messages until a majority of the store has said which keys are revoked. A process that has
// just started has no list, or an old one, and must not take its view or its log from a thief who is heard first.
func (s *Shell) onceInformed(receive func([]transport.Arrival)) func([]transport.Arrival) {
	return func(arrivals []transport.Arrival) {
		if s.Keyring.Informed() {
			receive(arrivals)
			return
		}
		for _, a := range arrivals {
			if s.shouldAsk(clock.Now(), a.Role) {
				s.Endpoint.Send(a.From, nil)
			}
		}
	}
}

// shouldAsk reports whether to fetch the revoked keys from a caller, while the process lacks them. All the members that
// this process knows of may have been replaced, and it can learn of the new ones only from their messages. The process
// dials the address in a caller's certificate, so a stolen key is of no use without that address.
func (s *Shell) shouldAsk(now clock.Instant, caller trust.Role) bool {
	return caller == trust.Store && !s.startedAt.Within(callerDelay, now)
}
