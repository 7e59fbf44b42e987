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
	// DefaultLife is how long a ticket lasts. Clients renew by halfway, so the store can be down for an hour.
	DefaultLife = 2 * time.Hour
	// MinLife is the shortest ticket life. It leaves time for a new secret to reach every process before it is used.
	MinLife = time.Second
	// MaxLife is the longest ticket life. A fixed limit lets every process refuse a secret that would last too long,
	// without knowing how the members are configured.
	MaxLife = 24 * time.Hour

	// secretLives is a secret's lifetime, in ticket lives. During the first, the secret spreads to every process.
	// During the second, tickets are issued from it. During the third, the last of those tickets expire.
	secretLives = 3
	maxSecrets  = 64
	// maxSecretLife is the longest remaining life of a secret that a process accepts. The extra ticket life allows
	// for a member whose clock is ahead.
	maxSecretLife = (secretLives + 1) * MaxLife
)

type secretID uint64

// Secret is what tickets' keys are derived from. It is never written to a disk.
type Secret struct {
	ID      secretID  `json:"id,string"`
	Expires time.Time `json:"expires"`
	Servers []byte    `json:"servers"`
	Store   []byte    `json:"store,omitempty"` // Withheld from servers.

	// Authorities are the certificate authorities that the secret's creator trusted. Anyone who had a process's
	// certificate from one of them may know the secret.
	Authorities trust.Fingerprint `json:"authorities"`
}

// Keyring holds the secrets that a process knows. Any store member may create a secret, and members pass on all that
// they know. So members need no agreement about secrets, and the failure of one member loses none.
//
// Once a certificate authority is removed, a secret that its certificates could fetch must not survive by being
// passed from process to process as they restart in turn. So a member shares a secret, issues tickets from it, or
// learns it, only over a connection that was checked against exactly the authorities that the secret was created
// under. A server learns whatever members tell it, and passes nothing on.
type Keyring struct {
	role   trust.Role
	life   time.Duration // The life of the tickets that this process issues. Zero in a server.
	wanted chan struct{} // Holds a token once a ticket has named an unknown secret.

	mu      sync.Mutex
	secrets []Secret // The first to expire comes first.
}

// NewKeyring returns an empty keyring for a store member or a server.
func NewKeyring(role trust.Role, life time.Duration) *Keyring {
	return &Keyring{role: role, life: life, wanted: make(chan struct{}, 1)}
}

// learn adds secrets, and drops those that have expired.
func (r *Keyring) learn(now time.Time, news ...Secret) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range news {
		known := slices.ContainsFunc(r.secrets, func(ours Secret) bool { return ours.ID == s.ID })
		wellFormed := len(s.Servers) == keyBytes && len(r.ownPart(s)) == keyBytes
		if !known && wellFormed && s.Expires.Sub(now) <= maxSecretLife {
			r.secrets = append(r.secrets, s)
		}
	}
	r.secrets = slices.DeleteFunc(r.secrets, func(s Secret) bool { return !now.Before(s.Expires) })
	slices.SortFunc(r.secrets, func(a, b Secret) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.ID, b.ID)) })
	r.secrets = r.secrets[max(len(r.secrets)-maxSecrets, 0):]
}

// ownPart returns the part of a secret that belongs to this process's role.
func (r *Keyring) ownPart(s Secret) []byte {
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

// getOrCreateSecret returns a secret that was created under the given authorities, and will last for at least the
// given number of ticket lives. It chooses the oldest, which is the most widely known, and creates one if there is
// none.
func (r *Keyring) getOrCreateSecret(now time.Time, lives time.Duration, under trust.Fingerprint) Secret {
	s, found := r.find(func(s Secret) bool { return s.Authorities == under && s.Expires.Sub(now) >= lives*r.life })
	if !found {
		s = Secret{secretID(entropy.Uint64()), now.Add(secretLives * r.life).Round(0), make([]byte, keyBytes), make([]byte, keyBytes), under}
		rand.Read(s.Servers)
		rand.Read(s.Store)
		r.learn(now, s)
	}
	return s
}

// Issue returns a new ticket for a client. The ticket carries the client's tenants, and expires no later than its
// certificate.
func (r *Keyring) Issue(now time.Time, to trust.Identity) Issued {
	s := r.getOrCreateSecret(now, 1, to.Authorities)
	life := min(r.life, to.Expires.Sub(now))
	ticket := claims{secret: s.ID, serial: entropy.Uint64(), expires: now.Add(life), tenants: to.Tenants}.ticket()
	return Issued{Ticket: ticket, ServersKey: deriveKey(s.Servers, ticket), StoreKey: deriveKey(s.Store, ticket), LifeMillis: life.Milliseconds()}
}

// Share returns the secrets that another process may know. Only a store member gets their Store parts.
func (r *Keyring) Share(now time.Time, with trust.Identity) []Secret {
	r.learn(now) // Drops the expired secrets.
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

// madeUnder returns copies of the secrets that were created under the given authorities.
func madeUnder(authorities trust.Fingerprint, secrets []Secret) []Secret {
	return slices.DeleteFunc(slices.Clone(secrets), func(s Secret) bool { return s.Authorities != authorities })
}
