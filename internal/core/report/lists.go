package report

import (
	"cmp"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Tenant is one row of a list of tenants.
type Tenant struct {
	ID       ids.TenantID `json:"id"`
	Group    ids.GroupID  `json:"group"`
	Primary  ids.Address  `json:"primary"`
	OffsetMS uint64       `json:"offset_ms"`
}

// TenantTable formats a list of tenants for a person, one line at a time. Table would keep every row until it knew the widest.
type TenantTable struct{ tenantWidth, groupWidth, primaryWidth int }

// NewTenantTable returns a table for the tenants of some groups, of which the highest is given.
func NewTenantTable(groups []Group, highest ids.TenantID) TenantTable {
	t := TenantTable{max(len("TENANT"), len(fmt.Sprint(highest))), len("GROUP"), len("PRIMARY")}
	for _, g := range groups {
		t.groupWidth, t.primaryWidth = max(t.groupWidth, len(fmt.Sprint(g.ID))), max(t.primaryWidth, utf8.RuneCountInString(string(g.Primary)))
	}
	return t
}

// Header returns the table's first line. No line has an ending.
func (t TenantTable) Header() []byte {
	return t.appendLine(nil, "TENANT", "GROUP", "PRIMARY", "ADVANCED BY")
}

// AppendRow appends a tenant's line to text.
func (t TenantTable) AppendRow(text []byte, row Tenant) []byte {
	advanced := "-"
	if row.OffsetMS != 0 {
		advanced = Brief(int64(min(row.OffsetMS, centuryMS)))
	}
	return t.appendLine(text, strconv.FormatUint(uint64(row.ID), 10), strconv.FormatUint(uint64(row.Group), 10), string(cmp.Or(row.Primary, "-")), advanced)
}

func (t TenantTable) appendLine(text []byte, tenant, group, primary, advanced string) []byte {
	cell := func(content string, width int) {
		text = append(text, content...)
		for range width + columnGap - utf8.RuneCountInString(content) {
			text = append(text, ' ')
		}
	}
	cell(tenant, t.tenantWidth)
	cell(group, t.groupWidth)
	cell(primary, t.primaryWidth)
	return append(text, advanced...)
}
