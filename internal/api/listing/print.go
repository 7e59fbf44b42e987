package listing

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"github.com/ledgerline/tso/internal/core/report"
)

// These functions leave it to Flush to report a failed write, unless much work would be done in vain before it.

// WriteJSON writes a value as JSON, with the tenants put back in its groups. Those must be groups of the listing, and be
// given in the order in which the value holds them.
func (l *Listing) WriteJSON(out io.Writer, value any, groups []report.Group) error {
	rest, err := json.Marshal(value)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(out, pageBytes)
	for _, g := range groups {
		if g.Unlisted == 0 {
			continue
		}
		// No string can hold this text, since its quotes would be escaped.
		before, after, found := bytes.Cut(rest, fmt.Appendf(nil, `],"unlisted_tenants":%d`, g.Unlisted))
		if !found {
			return errMalformed
		}
		if _, err := w.Write(before); err != nil {
			return err
		}
		if err := l.writeTenantsOf(w, g); err != nil {
			return err
		}
		w.WriteByte(']')
		rest = after
	}
	w.Write(rest)
	return w.Flush()
}

func (l *Listing) writeTenantsOf(w *bufio.Writer, g report.Group) error {
	next := l.tenants.open(g.ID)
	for i := range g.Unlisted {
		tenant, err := next()
		if err != nil {
			return err
		}
		if i > 0 {
			w.WriteByte(',')
		}
		w.Write(tenant.AppendJSON(w.AvailableBuffer()))
	}
	return nil
}

// WriteTenantsJSON writes an object whose one field, "tenants", lists every report.Tenant.
func (l *Listing) WriteTenantsJSON(out io.Writer) error {
	w, separator := bufio.NewWriterSize(out, pageBytes), ""
	w.WriteString(`{"tenants":[`)
	for tenant, err := range l.Tenants() {
		if err != nil {
			return err
		}
		row, err := json.Marshal(tenant)
		if err != nil {
			return err
		}
		w.WriteString(separator)
		if _, err := w.Write(row); err != nil {
			return err
		}
		separator = ","
	}
	w.WriteString("]}")
	return w.Flush()
}

// WriteTenantsTable writes every tenant for a person, as report.Table would.
func (l *Listing) WriteTenantsTable(out io.Writer) error {
	if l.Highest == 0 {
		_, err := io.WriteString(out, report.NoRows("tenants"))
		return err
	}
	w, table := bufio.NewWriterSize(out, pageBytes), report.NewTenantTable(l.Groups, l.Highest)
	w.Write(table.Header())
	for tenant, err := range l.Tenants() {
		if err != nil {
			return err
		}
		w.WriteByte('\n')
		if _, err := w.Write(table.AppendRow(w.AvailableBuffer(), tenant)); err != nil {
			return err
		}
	}
	return w.Flush()
}
