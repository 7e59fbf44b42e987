package trust

import (
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

// callerMemory is how long a caller's certificate counts toward Expiries after it was shown. A client that uses
// datagrams shows its certificate only to get a ticket, which by default it does at least once an hour.
const callerMemory = time.Hour

// Expiries says when the certificates that a process depends on expire. A zero time means that there is no such certificate.
type Expiries struct {
	Own       time.Time // Of the process's certificate, or of an intermediate authority above it if that is sooner.
	Authority time.Time // The first of the trusted authorities to expire.
	Caller    Identity  // The first to expire, of the clients, operators and viewers that have connected lately.
}

// Expiries reads the files again if that is due, so a renewal shows even in a process that does no handshakes.
func (c *Credentials) Expiries() Expiries {
	if c == nil {
		return Expiries{}
	}
	files := c.reload()
	return Expiries{Own: files.expires(), Authority: files.authorityExpires, Caller: c.callers.first(time.Now())}
}

// firstExpiry returns when the first of some certificates expires, which ends a chain of them.
func firstExpiry(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// lastExpiry returns until when one of a certificate's chains is valid.
func lastExpiry(chains [][]*x509.Certificate) (last time.Time) {
	for _, chain := range chains {
		if expiry := firstExpiry(chain); expiry.After(last) {
			last = expiry
		}
	}
	return last
}

// callers remembers which caller's certificate expires first. It forgets a certificate that has not been shown for
// callerMemory, as happens once the certificate has been renewed.
type callers struct {
	mu      sync.Mutex
	soonest Identity
	shown   time.Time
}

func (c *callers) note(now time.Time, id Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.shown) > callerMemory || !id.Expires.After(c.soonest.Expires) {
		c.soonest, c.shown = id, now
	}
}

func (c *callers) first(now time.Time) Identity {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.shown) > callerMemory {
		return Identity{}
	}
	return c.soonest
}
