package trust

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A cluster may be told the authorities of other cells. They never join its own. A store member that one of them vouches for has
// the role Cell here, whatever name it bears, and every other certificate of theirs is refused.

// ParseAuthorities reads the contents of an AuthorityFile.
func ParseAuthorities(file []byte) (authorities []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			return nil, fmt.Errorf("it holds a %s, and should hold only certificates, as %s does", block.Type, AuthorityFile)
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		if !certificate.IsCA {
			return nil, fmt.Errorf("it holds a certificate that is no authority's; give %s", AuthorityFile)
		}
		authorities = append(authorities, certificate)
	}
	if len(authorities) == 0 {
		return nil, errors.New("it holds no certificate; give " + AuthorityFile)
	}
	return authorities, nil
}

// Authorities returns what the AuthorityFile holds now, as ParseAuthorities reads it.
func (c *Credentials) Authorities() (file []byte) {
	for _, authority := range c.reload().authorities {
		if authority.IsCA {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw})...)
		}
	}
	return file
}

// IsNextStep reports whether one AuthorityFile may follow another while an authority is replaced: they differ, and have one in common.
// A cell that is trusted only under an intermediate authority does not list that, and so cannot widen the trust to its root.
func IsNextStep(file, next []byte) bool {
	old, _ := ParseAuthorities(file)
	all, _ := ParseAuthorities(next)
	isIn := func(list []*x509.Certificate) func(*x509.Certificate) bool {
		return func(c *x509.Certificate) bool { return slices.ContainsFunc(list, c.Equal) }
	}
	added, dropped := slices.DeleteFunc(slices.Clone(all), isIn(old)), slices.DeleteFunc(slices.Clone(old), isIn(all))
	return len(added) < len(all) && len(added)+len(dropped) > 0
}

// AcceptCells replaces the authorities whose store members may connect as a Cell.
func (c *Credentials) AcceptCells(authorities []*x509.Certificate) {
	if len(authorities) > 0 || c.cells.Load() != nil {
		c.cells.Store(&authorities)
	}
}

// ForCell returns credentials that show the present certificate, and trust only another cell's authorities. They refuse the
// keys that c refuses, also on a connection that is older than the revocation.
func (c *Credentials) ForCell(authorities []*x509.Certificate) *Credentials {
	files := *c.reload()
	files.config = files.config.Clone()
	files.config.RootCAs = withAuthorities(x509.NewCertPool(), authorities)
	//plant:cell-revoked-key home = nil
	foreign := &Credentials{home: c}
	foreign.current.Store(&files)
	return foreign
}

func withAuthorities(pool *x509.CertPool, authorities []*x509.Certificate) *x509.CertPool {
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool
}

// clientAuthorities returns all the authorities whose certificates may pass a handshake.
func (c *Credentials) clientAuthorities(own *x509.CertPool) *x509.CertPool {
	if cells := c.cells.Load(); cells != nil && len(*cells) > 0 {
		return withAuthorities(own.Clone(), *cells)
	}
	return own
}

// peer returns who is at the other end of a connection made with Accepting. It does not check for revocation.
func (c *Credentials) peer(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{Role: Unauthenticated}, nil
	}
	//plant:cell-authority-is-own cond = true
	if c.cells.Load() == nil {
		return identifyChains(state.VerifiedChains)
	}
	roots := c.current.Load().config.RootCAs
	own := slices.DeleteFunc(slices.Clone(state.VerifiedChains), func(chain []*x509.Certificate) bool {
		_, err := chainsOf(chain[len(chain)-1:], roots, x509.ExtKeyUsageAny) // This checks no signature, if it is in the pool.
		return err != nil
	})
	if len(own) > 0 {
		return identifyChains(own)
	}
	id, err := identifyChains(state.VerifiedChains)
	if err == nil && id.Role != Store {
		return Identity{}, fmt.Errorf("the certificate of %v is another cell's, of which only store members are trusted here", id)
	}
	id.Role = Cell
	return id, err
}

// IsOfUnknownAuthority reports whether a Rejection is the caller's own, of the certificate that it was shown.
func IsOfUnknownAuthority(err error) bool {
	return errors.Is(err, ErrRejected) && strings.Contains(err.Error(), lacksAuthority)
}
