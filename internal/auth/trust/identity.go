// Package trust says who is at the other end of a connection: it makes certificates,
// reads roles out of them, and keeps them fresh. docs/security.md has the threat model.
package trust

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"
)

// Role is what a certificate's holder is. Roles can be or-ed into a set.
type Role uint8

// The roles.
const (
	Unauthenticated Role = 1 << iota // Showed no certificate.
	Store
	Server
	Client
	Operator

	Process   = Store | Server
	Certified = Process | Client | Operator
	Anyone    = Certified | Unauthenticated
)

var roleNames = map[Role]string{Unauthenticated: "unauthenticated", Store: "store", Server: "server", Client: "client", Operator: "operator"}

func (r Role) String() string {
	var names []string
	for one := Unauthenticated; one <= Operator; one <<= 1 {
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

// Identity is what an authority has said of someone.
type Identity struct {
	Role    Role
	Name    string  // Of a process, the address that it advertises.
	Tenants Tenants // Only a client is ever limited.
	Expires time.Time

	// Authorities are those that were believed when the certificate was checked. Only an incoming connection has them.
	Authorities Fingerprint
}

// Unchecked is everyone, in a cluster without TLS.
var Unchecked = Identity{Role: Anyone, Name: "unchecked"}

func (id Identity) String() string {
	if id.Role == Anyone || id.Role == Unauthenticated {
		return "someone with no certificate"
	}
	return id.Role.String() + " " + id.Name
}

func (id Identity) uri() *url.URL {
	uri := &url.URL{Scheme: scheme, Host: id.Role.String(), Path: "/" + id.Name}
	if id.Tenants != nil {
		uri.RawQuery = "tenants=" + id.Tenants.String()
	}
	return uri
}

// identify reads a certificate, which the caller verifies.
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
	id.Expires = certificate.NotAfter
	return id, nil
}

// parseIdentity refuses what it does not know: a mistyped limit must not mean no limit.
func parseIdentity(uri *url.URL) (id Identity, err error) {
	id.Name = strings.TrimPrefix(uri.Path, "/")
	for role, name := range roleNames {
		if name == uri.Host && role.In(Certified) {
			id.Role = role
		}
	}
	switch tenants, limited := strings.CutPrefix(uri.RawQuery, "tenants="); {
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
