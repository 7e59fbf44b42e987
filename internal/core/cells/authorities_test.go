package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

func TestCellsWordOnItsAuthorityYieldsToTheOperators(t *testing.T) {
	const thief, issuer = 7, 8
	revoke := func(key ids.KeyID) catalog.Operation {
		return catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: key, Until: (dawn + 24*hour).Time().UnixMilli()}}}
	}
	given := catalog.Operation{Kind: catalog.AddCell, Members: []ids.Address{"b:1"}, Cell: &catalog.CellOperands{Name: "b", Authority: []byte("given")}}
	for name, c := range map[string]struct {
		op   catalog.Operation
		want string
	}{
		"another key is revoked":   {revoke(9), "third"},
		"the first key is revoked": {revoke(thief), "ca"},
		"its issuer is revoked":    {revoke(issuer), "ca"},
		"an authority is given":    {given, "given"},
		"the cell is removed":      {remove("b", true), ""},
	} {
		for _, first := range []bool{false, true} {
			w := newWorld(t, 0, 0, 0).linkAll()
			a, b := w.cells[0], w.cells[1]
			a.trust(b)
			if first {
				a.must(c.op)
			}
			a.exchange(catalog.CellOperands{Renewal: &cells.Renewal{Cell: b.id, Old: []byte("ca"), New: []byte("second"), Vouchers: []ids.KeyID{thief, issuer}}})
			a.exchange(catalog.CellOperands{Renewal: &cells.Renewal{Cell: b.id, Old: []byte("second"), New: []byte("third"), Vouchers: []ids.KeyID{20, 21}}})
			a.reload()
			if !first {
				a.must(c.op)
			}
			if got := string(a.Cells.AuthorityOf(b.id, "")); got != c.want {
				t.Errorf("%s (first: %v): the authority is %q; want %q", name, first, got, c.want)
			}
		}
	}
}
