// Package control tests the public package admin, as a control plane uses it.
package control

import (
	"testing"

	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func newClient(r *rig.Rig, options ...admin.Option) *admin.Client {
	if credentials := r.Credentials(); credentials != nil && options == nil {
		options = append(options, admin.WithCertificates(credentials.Dir()))
	}
	c, err := admin.New(r.Store(), options...)
	r.Must(err)
	r.T.Cleanup(c.Close)
	return c
}
