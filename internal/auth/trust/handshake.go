package trust

import (
	"context"
	"crypto/tls"
)

// Handshake returns the identity that a store member shows now. The hints are ALPN names, such as ProcessHint.
func (c *Credentials) Handshake(ctx context.Context, member string, hints ...string) (Identity, error) {
	config := c.Dialing(member, Store)
	config.NextProtos = append([]string{"http/1.1"}, hints...)
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", member)
	if err != nil {
		return Identity{}, err
	}
	defer conn.Close()
	return c.Dialed(conn.(*tls.Conn).ConnectionState())
}

// IgnoringRevocations returns credentials for one call that must reach its process even if that has a revoked key. The call must
// give nothing away, and its answer must be harmless if false.
func (c *Credentials) IgnoringRevocations() *Credentials {
	if c == nil {
		return nil
	}
	lenient := &Credentials{supplier: c.supplier}
	lenient.current.Store(c.reload())
	return lenient
}
