package cli

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
)

func (o certOptions) runIn(dir string) error {
	cmd := new(cobra.Command)
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	o.dir, o.life = dir, time.Hour
	return o.run(cmd)
}

func TestAMistypedLimitMakesNoClientForEveryTenant(t *testing.T) {
	dir := t.TempDir()
	for _, clients := range [][]string{
		{"billing:7,100-199"}, {"billing 7"}, {"billing: 7 8"}, {"billing[7]"}, {"billing,7"}, {"a,b=7"}, {"a\nb"}, {"x=7", "x=100-199"}, {"x=7", "x"},
	} {
		if (certOptions{clients: clients}).runIn(dir) == nil {
			t.Errorf("%q was certified", clients)
		}
	}
	if err := (certOptions{clients: []string{"db-7", "db7", "db.7", "node 7=7", "y=7", "y=7"}, operators: []string{"Alice Smith"}}).runIn(dir); err != nil {
		t.Error(err)
	}
}

func TestMembersKeepTheStoresAliasesUnlessToldOtherwise(t *testing.T) {
	dir := t.TempDir()
	certifies := func(member string, aliases []string, want ...string) {
		t.Helper()
		assert.NoError(certOptions{members: []string{member + ":1"}, aliases: aliases}.runIn(dir))
		issued := assert.Must(trust.Register(dir).Issued())
		if got := issued[len(issued)-1].X509.DNSNames; !slices.Equal(got, want) {
			t.Errorf("member %s has the names %q; want %q", member, got, want)
		}
	}
	certifies("retired", nil, "retired")
	certifies("a", []string{"store", "first"}, "a", "store", "first")
	certifies("b", []string{"store"}, "b", "store")
	certifies("c", nil, "c", "store")
	certifies("a", nil, "a", "store", "first")
	certifies("a", []string{"other"}, "a", "other")
}
