package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
)

// --members "a:1, b:1" must not certify the host " b".
func TestASpaceAfterACommaIsNoPartOfACertifiedName(t *testing.T) {
	o := certOptions{dir: t.TempDir(), members: []string{" b:1"}, clients: []string{"app=7, 10-19"}, life: time.Hour}
	cmd := new(cobra.Command)
	hostsFlag(cmd.Flags(), &o.aliases, "aliases", "")
	assert.NoError(cmd.Flags().Set("aliases", " lb"))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := o.run(cmd); err != nil {
		t.Fatal(err)
	}
	issued := assert.Must(trust.Register(o.dir).Issued())
	if member := issued[0]; member.Name != "b:1" || !slices.Equal(member.X509.DNSNames, []string{"b", "lb"}) || issued[1].Tenants.String() != "7,10-19" {
		t.Errorf("it certified %q as %q, and the tenants %v", member.Name, member.X509.DNSNames, issued[1].Tenants)
	}
}

func TestTheNextCommandRemovesTheKeysThatAKilledOneLeft(t *testing.T) {
	o := certOptions{dir: t.TempDir(), operators: []string{"alice"}, life: time.Hour}
	stays := map[string]bool{
		"authority/tls.key.ABCDEFGH23": false, "client-app/tls.key.ZYXWVUTS76": false, "issued.crt.ABCDEFGH23": false,
		"client-app/tls.key.backup": true, "client-app/notes.ABCDEFGH23": true,
	}
	for name := range stays {
		assert.NoError(os.MkdirAll(filepath.Dir(filepath.Join(o.dir, name)), 0o700))
		assert.NoError(os.WriteFile(filepath.Join(o.dir, name), []byte("secret"), 0o600))
	}
	cmd := new(cobra.Command)
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	assert.NoError(o.run(cmd))
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(o.dir, name)); (err == nil) != want {
			t.Errorf("%s: %v; should it stay: %v", name, err, want)
		}
	}
}
