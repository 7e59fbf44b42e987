package cluster

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// secure makes the cluster's authority, and the credentials of its operator.
func (c *Cluster) secure() (err error) {
	c.authority, err = trust.OpenAuthority(filepath.Join(c.config.Dir, "certs"))
	if err != nil {
		return err
	}
	dir, err := c.Certify(trust.Identity{Role: trust.Operator, Name: "local"})
	if err == nil {
		c.operator, err = trust.Load(dir, slog.Default())
	}
	return err
}

// Certify makes or renews credentials in a secure cluster, and returns their directory.
func (c *Cluster) Certify(id trust.Identity) (dir string, err error) {
	if id.Expires.IsZero() {
		id.Expires = time.Now().Add(cmp.Or(c.config.CertificateLife, trust.DefaultLife))
	}
	return c.authority.Issue(id)
}

// Credentials returns the operator's credentials, which may also be used to ask for timestamps. They are nil
// without Config.Secure.
func (c *Cluster) Credentials() *trust.Credentials { return c.operator }
