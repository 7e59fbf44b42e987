package ticket

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
)

// A process that starts cannot tell a member from a thief with a revoked member's key. The thief can say that the others
// are revoked, or that they have been removed. But it cannot show their certificates, and a store has at least two
// members. So the process first hears the members out, and believes none until a group of them is credible:
//
//   - None of the group lists another as revoked.
//   - The group is a majority of the store, both as one of them names its members, and as another does.
//
// One of those two is not the thief, so the group is a true majority. A revocation is saved by a majority without the
// revoked member. So somebody in the group would have listed the thief, even if one disk has forgotten.
//
// A member that starts beside a cut link may reach its majority only through another, which then relays a TLS connection. What is
// said on that counts toward a majority. It never counts as said at an address, since the relay may be the thief.

const (
	// Patience is how long the members at a process's own addresses have to answer, before it turns to any others.
	Patience = 2 * time.Second

	// hintTurn is how long one member's word on the others' IPs is tried. They take turns, since one may be a thief.
	hintTurn = 250 * time.Millisecond

	// relayDelay is how long a member tries only direct links. It leaves time for a relay to be ready when Patience ends.
	relayDelay = Patience / 2

	// maxStatements bounds the members that are heard, and the addresses that each may name.
	maxStatements = 32
)

// Path is how a member was dialled.
type Path struct {
	At  ids.Address
	Via ids.Address // The member that relays the connection, if any.
}

// statement is what one member has last shared, on a link that is still open.
type statement struct {
	path    Path
	from    trust.Identity
	shared  Shared
	revoked trust.Revocations // The same as in shared.
}

func (s *statement) accuses(other *statement) bool { return s.revoked.Covers(other.from) }

func (s *statement) disputes(other *statement) bool { return s.accuses(other) || other.accuses(s) }

// hearing holds the members' statements until some are credible.
type hearing struct {
	self       ids.Address   // Of this process, if it is a member.
	addresses  []ids.Address // Where this process expects the store. For a member, they count as its own statement, which needs no second.
	impatient  bool          // Patience has run out.
	statements []*statement
	changed    bool // Since the statements were last weighed.
}

// hear records a statement in place of the last by its path.
func (h *hearing) hear(now time.Time, s *statement) {
	h.statements, h.changed = filter(h.statements, func(old *statement) bool { return old.path != s.path }), true
	if len(h.statements) < maxStatements && len(s.shared.Members) <= maxStatements {
		s.revoked.Add(now, s.shared.Revoked)
		h.statements = append(h.statements, s)
	}
}

// credible returns a group whose statements can be believed, or nil.
func (h *hearing) credible() []*statement {
	for _, first := range h.statements {
		allies := filter(h.statements, func(s *statement) bool { return !s.disputes(first) })
		group := filter(allies, func(s *statement) bool { return !slices.ContainsFunc(allies, s.disputes) })
		if len(group) > 0 && h.isMajority(group) && h.prevails(group) {
			return group
		}
	}
	return nil
}

func (h *hearing) isMajority(group []*statement) bool {
	names := []ids.Address{h.self}
	for _, s := range group {
		names = append(names, ids.Address(s.from.Name))
	}
	agreeing := map[string]bool{} // By name, since a thief may have several keys of one member.
	for _, s := range group {
		if holdsMost(names, s.shared.Members) {
			agreeing[s.from.Name] = true
		}
	}
	return len(agreeing) >= 2 || h.self != "" && holdsMost(names, h.addresses)
}

// prevails guards against a thief with several members' keys, or the authority's, who can make up a whole store. A group
// that lacks most of this process's addresses must wait for them, and have more of them than its accusers do.
func (h *hearing) prevails(group []*statement) bool {
	accusers := filter(h.statements, func(s *statement) bool { return slices.ContainsFunc(group, s.accuses) })
	own, against := h.expected(group), h.expected(accusers)
	return holdsMost(append(own, h.self), h.addresses) || h.impatient && (len(against) == 0 || len(own) > len(against))
}

// expected returns those of this process's addresses at which some statements were made.
func (h *hearing) expected(statements []*statement) []ids.Address {
	return filter(h.addresses, func(a ids.Address) bool { return madeAt(statements, a) })
}

// madeAt reports whether one of some statements was made at an address, with no relay.
func madeAt(statements []*statement, a ids.Address) bool {
	return slices.ContainsFunc(statements, func(s *statement) bool { return s.path == Path{At: a} })
}

func holdsMost(some, all []ids.Address) bool {
	return len(filter(all, func(a ids.Address) bool { return slices.Contains(some, a) })) >= quorum.Most(len(all))
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !keep(one) })
}

// HearMembersOut makes the keyring believe no member until a group of them is credible. Call it before the keyring
// follows anyone, and then call Weigh regularly. Self is the process's address.
func (r *Keyring) HearMembersOut(self ids.Address) {
	r.hearing = new(hearing)
	if r.OfMember() {
		r.hearing.self = self
	}
}

// Weigh takes the addresses at which this process expects the store, and how long it has waited for them. It returns
// the members that have been named and not heard, of which there are none once it is Informed. Some come with an IP.
func (r *Keyring) Weigh(now time.Time, addresses []ids.Address, waited time.Duration) (unheard map[ids.Address]netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.hearing
	if h == nil {
		return nil
	}
	if impatient := waited >= Patience; impatient != h.impatient || !slices.Equal(addresses, h.addresses) {
		h.addresses, h.impatient, h.changed = slices.Clone(addresses), impatient, true
	}
	r.concludeHearing(now)
	if r.hearing == nil {
		return nil
	}
	unheard = map[ids.Address]netip.Addr{}
	turn := int(waited/hintTurn) - 1 // DNS has the first.
	for i, s := range h.statements {
		for _, member := range s.shared.Members {
			switch {
			case member == h.self || madeAt(h.statements, member):
			case i == turn%len(h.statements) && turn >= 0:
				unheard[member] = s.shared.IPs[member]
			case !unheard[member].IsValid():
				unheard[member] = netip.Addr{}
			}
		}
	}
	return unheard
}

// Relays returns the paths by which a member that has waited so long should try the members that it has not heard directly.
// A server has no use for any: it needs a majority's grants, which take no detour.
func (r *Keyring) Relays(waited time.Duration) (paths []Path) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.hearing
	if h == nil || h.self == "" || waited < relayDelay {
		return nil
	}
	for _, s := range h.statements {
		for _, member := range s.shared.Members {
			if s.path.Via == "" && member != h.self && !madeAt(h.statements, member) {
				paths = append(paths, Path{At: member, Via: s.path.At})
			}
		}
	}
	return paths
}

// concludeHearing ends the hearing if a group is credible. That group is believed first, so that its list decides whether
// the others are. The caller holds r.mu.
func (r *Keyring) concludeHearing(now time.Time) {
	h := r.hearing
	if !h.changed || h.addresses == nil {
		return
	}
	h.changed = false
	group := h.credible()
	if group == nil {
		return
	}
	r.hearing = nil
	for _, s := range group {
		r.revoke(now, s.shared.Revoked)
	}
	for _, s := range h.statements {
		r.believe(now, s.from, s.shared)
	}
}

// withdraw forgets a statement whose link has closed, so that a thief who has left disputes nothing.
func (r *Keyring) withdraw(s *statement) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h := r.hearing; h != nil {
		h.statements, h.changed = filter(h.statements, func(other *statement) bool { return other != s }), true
	}
}

// MayBeHonest reports whether this process has heard from some member, and none has said that a caller is revoked.
func (r *Keyring) MayBeHonest(caller trust.Identity) bool {
	if r.Informed() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.hearing
	return h != nil && len(h.statements) > 0 && !slices.ContainsFunc(h.statements, func(s *statement) bool { return s.revoked.Covers(caller) })
}

// SetMembers tells a member's keyring the store's members, and the IPs of some, for it to keep and share.
func (r *Keyring) SetMembers(members []ids.Address, ips map[ids.Address]netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(members, r.members) || !maps.Equal(ips, r.ips) {
		r.members, r.ips = slices.Clone(members), ips
		r.newVersion()
	}
}
