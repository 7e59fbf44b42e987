package trust

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Role is the kind of party that holds a certificate. Roles are bits, and can be or-ed into a set.
type Role uint8

// The roles.
const (
	Unauthenticated Role = 1 << iota // Showed no certificate.
	Store
	Server
	Client
	Operator
	Viewer // Reads what an operator may read of the cluster's state, and changes nothing.
	Issuer // A certificate authority. No connection has this role.
	Cell   // A store member of another authority. No certificate bears this role: see cells.go.

	Process   = Store | Server
	Certified = Process | Client | Operator | Viewer
	Anyone    = Certified | Unauthenticated
)

var roleNames = map[Role]string{Unauthenticated: "unauthenticated", Store: "store", Server: "server", Client: "client", Operator: "operator", Viewer: "viewer", Issuer: "authority", Cell: "cell"}

func (r Role) String() string {
	var names []string
	for one := Unauthenticated; one != 0; one <<= 1 {
		if r.In(one) {
			names = append(names, roleNames[one])
		}
	}
	return strings.Join(names, " or ")
}

// In reports whether r is one of a set of roles.
func (r Role) In(set Role) bool { return r&set != 0 }

// scheme marks the URI that holds an identity, among a certificate's alternative names:
//
//	tso://store/10.0.0.1:7001    tso://client/billing?tenants=7,100-199
//	tso://server/10.0.0.9:7101   tso://operator/alice
const scheme = "tso"

// Identity is what a certificate says about its holder.
type Identity struct {
	Role    Role
	Name    string    // For a process, its advertised address.
	Tenants Tenants   // The tenants that a client may ask for. Other roles are never limited.
	Expires time.Time // Once the certificate is verified, that is no later than its authorities' expiry.

	Key     ids.KeyID
	Issuers []ids.KeyID // The keys of the authorities above the certificate, intermediate ones included.
	Revoked bool        // The holder showed a revoked certificate, and so has the role Unauthenticated.
}

// DependsOn reports whether revoking a key would revoke the identity.
func (id Identity) DependsOn(key ids.KeyID) bool {
	return id.Key == key || slices.Contains(id.Issuers, key)
}

// Unchecked is the identity of every peer in a cluster without TLS. It has every role.
var Unchecked = Identity{Role: Anyone, Name: "unchecked"}

func (id Identity) String() string {
	if id.Role == Anyone || id.Role == Unauthenticated {
		return "someone with no certificate"
	}
	return id.Role.String() + " " + id.Name
}

// DirName returns the name of the directory in which an Authority puts the identity's credentials.
func (id Identity) DirName() string {
	return id.Role.String() + "-" + strings.ReplaceAll(id.Name, ":", "-")
}

func (id Identity) uri() *url.URL {
	uri := &url.URL{Scheme: scheme, Host: id.Role.String(), Path: "/" + id.Name}
	if id.Tenants != nil {
		uri.RawQuery = "tenants=" + id.Tenants.String()
	}
	return uri
}

// Describe returns what a certificate, which may be an authority's, says about its holder. It verifies nothing.
func Describe(certificate *x509.Certificate) (Identity, error) {
	if certificate.IsCA {
		return Identity{Role: Issuer, Name: strconv.Quote(certificate.Subject.CommonName), Expires: certificate.NotAfter, Key: KeyOf(certificate)}, nil
	}
	return identify(certificate)
}

// identifyChains reads the identity of a certificate that has been verified, given its chains to trusted authorities.
func identifyChains(chains [][]*x509.Certificate) (Identity, error) {
	id, err := identify(chains[0][0])
	id.Expires = lastExpiry(chains)
	for _, chain := range chains {
		for _, issuer := range chain[1:] {
			id.Issuers = append(id.Issuers, KeyOf(issuer))
		}
	}
	return id, err
}

// identify reads the identity in a certificate. The caller must verify the certificate.
func identify(certificate *x509.Certificate) (Identity, error) {
	var ours []*url.URL
	for _, uri := range certificate.URIs {
		if uri.Scheme == scheme {
			ours = append(ours, uri)
		}
	}
	if len(ours) != 1 {
		return Identity{}, fmt.Errorf("the certificate of %q has %d names of the form tso://ROLE/NAME, and needs one", certificate.Subject, len(ours))
	}
	id, err := parseIdentity(ours[0])
	if err != nil {
		return Identity{}, fmt.Errorf("the certificate names %s: %w", ours[0], err)
	}
	id.Expires, id.Key = certificate.NotAfter, KeyOf(certificate)
	return id, nil
}

// parseIdentity parses an identity's URI. It refuses anything that it does not understand, so that a mistyped limit
// cannot mean no limit.
func parseIdentity(uri *url.URL) (id Identity, err error) {
	id.Name = strings.TrimPrefix(uri.Path, "/")
	for role, name := range roleNames {
		if name == uri.Host && role.In(Certified) {
			id.Role = role
		}
	}
	tenants, limited := strings.CutPrefix(uri.RawQuery, "tenants=")
	switch {
	case id.Role == 0:
		return id, fmt.Errorf("a role is %v", Certified)
	case id.Name == "" || strings.ContainsAny(id.Name, "/?=") || uri.Fragment != "":
		return id, errors.New("the role must be followed by one name")
	case limited && id.Role == Client:
		id.Tenants, err = ParseTenants(strings.ReplaceAll(tenants, "%2C", ","))
	case uri.RawQuery != "":
		return id, errors.New("the only limit is ?tenants=, on a client")
	case id.Role.In(Process):
		_, _, err = net.SplitHostPort(id.Name)
	}
	return id, err
}
