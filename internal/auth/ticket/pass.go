package ticket

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A handshake costs several times as much as all else that a new client needs, and there are many more servers than members.
// So a server can do the handshake. It gives a pass: a ticket without its store key, which no server may know. The client
// then exchanges the pass for a ticket and a voucher at a member, in one datagram each way (see exchange.go). A ticket can
// be exchanged too, which yields a second member's voucher.
//
// A thief with a server's key can make any pass, as it can any ticket for servers. Two rules leave it no ticket that outlasts
// its revocation, and leave a client none that outlasts its handshake; see spec/secrets.pml.
//
//   - A member takes no pass from a retired secret, not even during the grace.
//   - The new ticket has the pass's holder and tenants, and expires no later.
//
// The voucher does outlast both, since a client renews only two of its vouchers with each ticket. It buys nothing but the
// answer to whether the member is current, which any ping gets, and has a list of revoked keys that the asker already knows.

var errNoPasses = errors.New("this server cannot give a pass now; ask a store member for a ticket")

// SetChain tells a member's keyring the certificate under which it signs exchanges. Until then it makes none.
func (r *Keyring) SetChain(self ids.Address, chain []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.chains[self], chain) {
		r.self = self
		r.noteChain(self, chain)
		r.newVersion()
	}
}

// learnChain takes in what a member has shared about exchanges. The caller holds r.mu.
func (r *Keyring) learnChain(from ids.Address, shared Shared) {
	if shared.Chain == nil || from == r.self {
		return
	}
	if !r.OfMember() {
		r.members, r.life = shared.Members, min(time.Duration(shared.LifeMillis)*time.Millisecond, MaxLife)
	}
	r.noteChain(from, shared.Chain)
}

// noteChain records a member's certificate, and makes room by dropping those of former members. The caller holds r.mu.
func (r *Keyring) noteChain(member ids.Address, chain []byte) {
	if len(r.chains) >= maxStatements {
		r.chains = r.chainsOfMembers()
	}
	r.chains[member] = chain
}

// chainsOfMembers returns a new map. The caller holds r.mu.
func (r *Keyring) chainsOfMembers() map[ids.Address][]byte {
	chains := maps.Clone(r.chains)
	maps.DeleteFunc(chains, func(a ids.Address, _ []byte) bool { return !slices.Contains(r.members, a) })
	return chains
}

// IssuePass is a server's Issue.
func (r *Keyring) IssuePass(now time.Time, to trust.Identity) (Issued, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, found := r.oldestSecret(now, 1)
	switch {
	case r.revoked.Covers(to):
		return Issued{}, trust.ErrRevoked
	case !found || r.life <= 0:
		return Issued{}, errNoPasses
	}
	life := min(r.life, to.Expires.Sub(now))
	pass := claims{secret: s.ID, serial: entropy.Uint64(), expires: now.Add(life), holder: to.Key, tenants: to.Tenants}.ticket()
	return Issued{
		Ticket: pass, ServersKey: deriveKey(s.Servers, pass), LifeMillis: life.Milliseconds(),
		Revoked: r.revokedProcesses(), Members: r.members, Chains: r.chainsOfMembers(),
	}, nil
}

// keyOfPass returns the key that the holder of a pass has, or nil if this member would not take the pass.
func (r *Keyring) keyOfPass(now time.Time, pass []byte) []byte {
	r.mu.Lock()
	s, taken := r.takes(now, claimsOf(pass))
	r.mu.Unlock()
	if !taken {
		return nil
	}
	return deriveKey(s.Servers, pass)
}

// takes reports whether this member takes a pass, and returns its secret. The caller holds r.mu.
func (r *Keyring) takes(now time.Time, pass claims) (_ Secret, taken bool) {
	s, serves := r.serves(now, pass)
	return s, serves && r.exchanges()
}

// serves reports whether this process has no reason to refuse a pass or a ticket, or to have it renewed. It returns its secret.
func (r *Keyring) serves(now time.Time, pass claims) (_ Secret, serves bool) {
	i := slices.IndexFunc(r.secrets, func(s Secret) bool { return s.ID == pass.secret && !s.retired() && now.Before(s.Expires) })
	if i < 0 || !now.Before(pass.expires) || r.revoked.Has(pass.holder) {
		return Secret{}, false
	}
	return r.secrets[i], true
}

// exchanges reports whether this process takes any pass. The caller holds r.mu.
func (r *Keyring) exchanges() bool {
	return r.self != "" && r.own != nil && r.Current(CurrentFor) && !r.shunned.Load()
}

// exchange returns a ticket and a voucher for whoever has shown that it holds a pass.
func (r *Keyring) exchange(now time.Time, pass claims) (_ Issued, taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, taken := r.takes(now, pass); !taken { // Again, so that no revocation falls between this and the choice of a secret.
		return Issued{}, false
	}
	return r.issue(now, trust.Identity{Key: pass.holder, Tenants: pass.tenants, Expires: pass.expires}, now.Add(MaxLife)), true
}
