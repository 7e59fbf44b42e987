package ticket

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/entropy"
)

const (
	// DefaultLife is how long a ticket lasts. Clients renew halfway, so the store can be away for an hour.
	DefaultLife = 2 * time.Hour
	// MinLife leaves time to pass a secret on before it is used.
	MinLife = time.Second
	// MaxLife lets every process refuse a secret that would last too long, whatever life the members have been given.
	MaxLife = 24 * time.Hour

	// A secret spends one ticket's life spreading, one being issued from, and one outliving its last ticket.
	secretLives = 3
	maxSecrets  = 64
	// maxSecretLife has one life to spare, for a member whose clock is ahead.
	maxSecretLife = (secretLives + 1) * MaxLife
)

type secretID uint64

// Secret is what tickets' keys are derived from. It is never written to a disk.
type Secret struct {
	ID      secretID  `json:"id,string"`
	Expires time.Time `json:"expires"`
	Servers []byte    `json:"servers"`
	Store   []byte    `json:"store,omitempty"` // Withheld from servers.

	// Authorities are those that its maker believed. Whoever had a certificate from one of them may know the secret.
	Authorities trust.Fingerprint `json:"authorities"`
}

// Keyring is the secrets that a process knows. Any store member may make one, and members
// pass on all that they know, so they need not agree, and one's death loses nothing.
//
// A secret must not outlive the removal of an authority by being passed from process to process as they restart in
// turn. So a member shares a secret, issues tickets from it, or learns it, only over a connection that was checked
// against the very authorities that the secret was made under. A server learns whatever members tell it, and tells nobody.
type Keyring struct {
	role   trust.Role
	life   time.Duration // Of the tickets that it issues. Zero in a server.
	wanted chan struct{} // Holds a token once a ticket has named a secret that it lacks.

	mu      sync.Mutex
	secrets []Secret // The first to expire comes first.
}

// NewKeyring returns an empty ring for a store member or a server.
func NewKeyring(role trust.Role, life time.Duration) *Keyring {
	return &Keyring{role: role, life: life, wanted: make(chan struct{}, 1)}
}

// learn adds secrets, and drops those that have expired.
func (r *Keyring) learn(now time.Time, news ...Secret) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range news {
		known := slices.ContainsFunc(r.secrets, func(ours Secret) bool { return ours.ID == s.ID })
		if !known && len(s.Servers) == keyBytes && len(r.half(s)) == keyBytes && s.Expires.Sub(now) <= maxSecretLife {
			r.secrets = append(r.secrets, s)
		}
	}
	r.secrets = slices.DeleteFunc(r.secrets, func(s Secret) bool { return !now.Before(s.Expires) })
	slices.SortFunc(r.secrets, func(a, b Secret) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.ID, b.ID)) })
	r.secrets = r.secrets[max(len(r.secrets)-maxSecrets, 0):]
}

// half is the part of a secret that this process answers with.
func (r *Keyring) half(s Secret) []byte {
	if r.role == trust.Store {
		return s.Store
	}
	return s.Servers
}

func (r *Keyring) find(match func(Secret) bool) (Secret, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.secrets, match); i >= 0 {
		return r.secrets[i], true
	}
	return Secret{}, false
}

// lasting returns the oldest secret, and so the most widely known, that was made under some authorities
// and will outlast some lives of a ticket. It makes one if there is none.
func (r *Keyring) lasting(now time.Time, lives time.Duration, under trust.Fingerprint) Secret {
	s, found := r.find(func(s Secret) bool { return s.Authorities == under && s.Expires.Sub(now) >= lives*r.life })
	if !found {
		s = Secret{secretID(entropy.Uint64()), now.Add(secretLives * r.life).Round(0), make([]byte, keyBytes), make([]byte, keyBytes), under}
		rand.Read(s.Servers)
		rand.Read(s.Store)
		r.learn(now, s)
	}
	return s
}

// Issue grants a ticket that holds a client's limits, and does not outlive its certificate.
func (r *Keyring) Issue(now time.Time, to trust.Identity) Issued {
	s, life := r.lasting(now, 1, to.Authorities), min(r.life, to.Expires.Sub(now))
	ticket := claims{secret: s.ID, serial: entropy.Uint64(), expires: now.Add(life), tenants: to.Tenants}.ticket()
	return Issued{Ticket: ticket, ServersKey: deriveKey(s.Servers, ticket), StoreKey: deriveKey(s.Store, ticket), LifeMillis: life.Milliseconds()}
}

// Share returns the secrets, less what a process must not know.
func (r *Keyring) Share(now time.Time, with trust.Identity) []Secret {
	r.learn(now)
	r.mu.Lock()
	defer r.mu.Unlock()
	secrets := madeUnder(with.Authorities, r.secrets)
	for i := range secrets {
		if with.Role != trust.Store {
			secrets[i].Store = nil
		}
	}
	return secrets
}

// madeUnder returns copies of the secrets that were made under some authorities.
func madeUnder(authorities trust.Fingerprint, secrets []Secret) []Secret {
	return slices.DeleteFunc(slices.Clone(secrets), func(s Secret) bool { return s.Authorities != authorities })
}
