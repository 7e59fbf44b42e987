package api

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/cells"
)

func TestTrustedCellSpeaksOnlyForItself(t *testing.T) {
	const here, east, west = 1, 2, 3
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	dir := assert.Must(authority.Issue(trust.Identity{Role: trust.Store, Name: "127.0.0.1:7001", Expires: time.Now().Add(time.Hour)}))
	file := assert.Must(os.ReadFile(filepath.Join(dir, trust.AuthorityFile)))
	member := trust.Identity{Role: trust.Cell, Issuers: []ids.KeyID{trust.KeyOf(assert.Must(trust.ParseAuthorities(file))[0])}}
	for name, c := range map[string]struct {
		trusted  []cells.Authority
		from, to ids.ClusterID
		admitted bool
	}{
		"for itself":                {[]cells.Authority{{Certificates: file, ID: east}}, east, here, true},
		"for another":               {[]cells.Authority{{Certificates: file, ID: east}}, west, here, false},
		"before it has answered":    {[]cells.Authority{{Certificates: file}}, east, here, false},
		"to ask who is here":        {[]cells.Authority{{Certificates: file}}, east, 0, true},
		"after the trust has ended": {nil, east, 0, false},
	} {
		call := &cells.Call{Header: cells.Header{{Contact: cells.Contact{ID: c.from}}}, To: c.to}
		if err := admitCell(member, call, c.trusted); (err == nil) != c.admitted {
			t.Errorf("a call %s: got %v", name, err)
		}
	}
	for call, roles := range access {
		switch call {
		case "/ledgerline.tso.v1.Admin/Exchange", "/ledgerline.tso.v1.Admin/Position", "/ledgerline.tso.v1.Admin/Revoked":
		default:
			if trust.Cell.In(roles) {
				t.Errorf("another cell may call %s", call)
			}
		}
	}
}
