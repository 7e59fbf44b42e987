package trust

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
)

// The files of a directory of credentials. A Kubernetes TLS secret uses the same names.
const (
	AuthorityFile   = "ca.crt" // It may hold several authorities, while one replaces another.
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// reloadInterval is the longest that a handshake goes on using files that have been replaced.
const reloadInterval = time.Second

// ProcessHint is an ALPN name that the cluster's own processes offer, and that is never negotiated. It authenticates
// nothing. It only keeps their handshakes from queueing behind those of clients.
const ProcessHint = "tso-process"

// ErrRevoked is the reason for refusing a certificate that an operator has revoked.
var ErrRevoked = errors.New("the certificate has been revoked")

// errDialedRevoked says that the revoked certificate is that of the process which answered, and not the caller's own.
var errDialedRevoked = fmt.Errorf("its answer is not trusted, since %w", ErrRevoked)

// Credentials are a party's own certificate, and the certificate authorities that it trusts. Wherever a *Credentials
// is expected, nil means a cluster without TLS.
type Credentials struct {
	Revoked Revocations // A process keeps this up to date. Others have at most the keys in their RevokedFile.

	current atomic.Pointer[contents]
	callers callers
	cells   atomic.Pointer[[]*x509.Certificate] // See cells.go. Nil until there has been one.
	home    *Credentials                        // Those of this cell, if these are for calls to another.

	revokedFile revokedFile

	dir       string // Empty if there is nothing to reload.
	log       *slog.Logger
	reloading sync.Mutex // Guards loaded, and is held while a read is awaited.
	loaded    time.Time  // When the last read of the files began.
	reading   sync.Mutex // Held by the read under way. It guards warned.
	warned    time.Time  // When files that cannot be used were last logged.

	supplier *supplier // Nil unless the certificate comes from the program's GetClientCertificate.
}

// contents is an immutable snapshot of the credentials.
type contents struct {
	config           *tls.Config
	expires          func() time.Time // It verifies the chain, which a new client need not wait for.
	authorityExpires time.Time
	authorities      []*x509.Certificate // Nil unless they come from a file.
	self             Identity            // As the certificate claims. Zero if the program supplies it.
	digest           [sha256.Size]byte
	tenantsChanged   bool // An earlier certificate was for other tenants.
}

// FromConfig returns credentials with a configuration's certificate and RootCAs. They are never reloaded.
func FromConfig(config *tls.Config) (*Credentials, error) {
	if config == nil || config.RootCAs == nil || (len(config.Certificates) == 0 && config.GetClientCertificate == nil) {
		return nil, errors.New("the TLS configuration needs RootCAs, and Certificates or GetClientCertificate")
	}
	c := new(Credentials)
	config = config.Clone()
	if config.GetClientCertificate != nil {
		c.supplier = &supplier{get: config.GetClientCertificate}
		config.GetClientCertificate = c.supplier.supply
	}
	c.current.Store(&contents{config: config})
	return c, nil
}

// Load reads a directory of credentials. The credentials are reloaded when the files change. A nil log means
// whichever is the default at the time of a warning.
func Load(dir string, log *slog.Logger) (*Credentials, error) {
	files, err := readSettled(dir)
	if err != nil {
		return nil, fmt.Errorf("%w\n%s should hold %s, %s and %s, as `tso cert` makes them", err, dir, AuthorityFile, CertificateFile, KeyFile)
	}
	c := &Credentials{dir: dir, log: log, loaded: time.Now()}
	c.current.Store(files)
	return c, nil
}

// NowCovers reports whether the certificate covers a tenant, and has replaced one that may not have.
func (c *Credentials) NowCovers(tenant ids.TenantID) bool {
	if c.supplier != nil {
		return c.supplier.nowCovers(tenant)
	}
	files := c.reload()
	return files.tenantsChanged && files.self.Tenants.Allow(tenant)
}

// config returns a configuration for one handshake.
func (c *Credentials) config() *tls.Config {
	config := c.reload().config.Clone()
	config.MinVersion, config.SessionTicketsDisabled = tls.VersionTLS13, true // Every connection shows a current certificate.
	return config
}

// Self verifies a process's own certificate as others will, and returns the identity in it.
func (c *Credentials) Self() (Identity, error) { return identityIn(c.config()) }

func identityIn(config *tls.Config) (Identity, error) {
	chain, err := x509.ParseCertificates(slices.Concat(config.Certificates[0].Certificate...))
	if err != nil {
		return Identity{}, err
	}
	id, err := verify(chain, config.RootCAs, x509.ExtKeyUsageClientAuth)
	if err == nil && id.Role.In(Process) {
		_, err = verify(chain, config.RootCAs, x509.ExtKeyUsageServerAuth)
	}
	return id, explainOwn(err)
}

// explainOwn adds the usual cause to a fault in the holder's own certificate.
func explainOwn(err error) error {
	if _, is := errors.AsType[x509.UnknownAuthorityError](err); is {
		return fmt.Errorf("%w; %s must hold each intermediate authority after the certificate, and %s the root", err, CertificateFile, AuthorityFile)
	}
	if invalid, is := errors.AsType[x509.CertificateInvalidError](err); is && invalid.Reason == x509.IncompatibleUsage {
		return fmt.Errorf("%w; every certificate needs clientAuth, and that of a member or a server also serverAuth", err)
	}
	return err
}

func verify(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) (Identity, error) {
	chains, err := chainsOf(chain, roots, usage)
	if err != nil {
		return Identity{}, err
	}
	return identifyChains(chains)
}

func chainsOf(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// Accepting returns the configuration for one incoming connection. It accepts a peer with no certificate, such as a
// health probe, but refuses a certificate that has expired or is from an unknown authority.
func (c *Credentials) Accepting() *tls.Config {
	config := c.config()
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, c.clientAuthorities(config.RootCAs)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.peer(state)
		return err
	}
	return config
}

// Dialing returns the configuration for one connection to the process at an address, which must have one of the given roles.
//
// Processes can share a host, so the usual check of a host name is not enough: the certificate must
// name the exact address. Only a store member may be reached by another name, such as a load balancer's.
func (c *Credentials) Dialing(dialed string, roles Role) *tls.Config {
	config := c.config()
	host, _, _ := net.SplitHostPort(dialed) // processAt refuses a malformed address.
	config.ServerName, config.InsecureSkipVerify, config.NextProtos = host, true, nil
	further := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.processAt(dialed, roles, state.PeerCertificates)
		if err != nil || further == nil {
			return err
		}
		return further(state)
	}
	return config
}

// processAt returns the process that has shown a chain at an address, if it is trusted there, and has one of some roles.
func (c *Credentials) processAt(at string, roles Role, chain []*x509.Certificate) (Identity, error) {
	id, err := c.trusted(chain)
	if err != nil {
		return Identity{}, err
	}
	host, _, _ := net.SplitHostPort(at) // If the address is malformed, host is empty and no certificate matches.
	//plant:any-port term1 = id.Role.In(Process)
	alias := id.Role == Store && chain[0].VerifyHostname(host) == nil
	if !id.Role.In(roles&Process) || (!address.Same(id.Name, at) && !alias) {
		return Identity{}, fmt.Errorf("expected the %v at %s, but found the certificate of %v", roles, at, id)
	}
	return id, nil
}

// Accepted returns who is at the other end of a connection made with Accepting. A revoked certificate counts as no certificate.
// Its holder can then be told why its calls are refused, which a failed handshake could not do.
func (c *Credentials) Accepted(state tls.ConnectionState) (Identity, error) {
	id, err := c.peer(state)
	switch {
	case err != nil:
		return Identity{}, err
	//plant:revoked-handshake cond = false
	case c.Revoked.Covers(id):
		return Identity{Role: Unauthenticated, Revoked: true}, nil
	case !id.Role.In(Process | Cell | Unauthenticated):
		c.callers.note(time.Now(), id)
	}
	return id, nil
}

// Dialed returns who is at the other end of a connection made with Dialing, if that party is still trusted.
func (c *Credentials) Dialed(state tls.ConnectionState) (Identity, error) {
	return c.trusted(state.PeerCertificates)
}

func (c *Credentials) trusted(chain []*x509.Certificate) (Identity, error) {
	id, err := verify(chain, c.reload().config.RootCAs, x509.ExtKeyUsageServerAuth)
	if err == nil && cmp.Or(c.home, c).Revoked.Covers(id) {
		return Identity{}, fmt.Errorf("%v: %w", id, errDialedRevoked)
	}
	return id, err
}

// Seed returns bytes that only the holder of the present private key can work out, and that are the same after a restart. It
// returns nil if the key cannot be read, or its certificate has expired or is revoked, if only by its authority.
func (c *Credentials) Seed() []byte {
	config := c.current.Load().config // A reload may wait for the disk.
	if len(config.Certificates) == 0 {
		return nil
	}
	self, err := identityIn(config)
	if err != nil || c.Revoked.Covers(self) {
		return nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(config.Certificates[0].PrivateKey)
	if err != nil {
		return nil
	}
	seed := sha256.Sum256(append([]byte("tso-seed"), key...))
	return seed[:]
}

// Holds reports whether a key is that of the certificate which was last read from the credentials' files.
func (c *Credentials) Holds(key ids.KeyID) bool {
	return c.dir != "" && c.current.Load().self.Key == key
}

// Dir returns the directory that the credentials were loaded from, or "" if there is none.
func (c *Credentials) Dir() string {
	if c == nil {
		return ""
	}
	return c.dir
}

// Scheme returns the scheme of the cluster's URLs.
func (c *Credentials) Scheme() string {
	if c == nil {
		return "http"
	}
	return "https"
}
