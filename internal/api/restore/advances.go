package restore

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Advances is a value of --advanced-to: the furthest that any tenant was advanced, and the furthest that some were.
type Advances struct {
	Any     stamp.Timestamp                  `cbor:"1,keyasint,omitempty"`
	Tenants map[ids.TenantID]stamp.Timestamp `cbor:"2,keyasint,omitempty"`
}

// parseAdvances reads lists of "none", TIMESTAMP and TENANT=TIMESTAMP, with commas or line breaks between.
func parseAdvances(lists []string) (Advances, error) {
	a := Advances{Tenants: map[ids.TenantID]stamp.Timestamp{}}
	words := strings.FieldsFunc(strings.TrimSpace(strings.Join(lists, ",")), func(r rune) bool { return r == ',' || r == '\n' })
	if len(words) == 0 {
		words = []string{""} // An empty list must not pass for "none".
	}
	for _, word := range words {
		if err := a.add(strings.TrimSpace(word)); err != nil {
			return a, err
		}
	}
	return a, nil
}

func (a *Advances) add(word string) error {
	if word == "none" {
		return nil
	}
	name, digits, named := strings.Cut(word, "=")
	if !named {
		digits = word
	}
	number, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 64)
	to := stamp.Timestamp(number)
	switch {
	case err != nil:
		return fmt.Errorf(`--advanced-to has %q; it takes a timestamp in decimal, TENANT=TIMESTAMP with commas between, or "none"`, word)
	case to > stamp.Max:
		return fmt.Errorf("--advanced-to is %d, and the limit is %d\nif a restore printed it, a lower value could send timestamps back: "+
			"restore that one's file again, as docs/recovery.md says, or a backup of the cluster that it made", to, stamp.Max)
	case !named:
		a.Any = max(a.Any, to)
		return nil
	}
	tenant, err := ids.Parse("tenant", name)
	if err != nil {
		return fmt.Errorf("--advanced-to has %q: %w", word, err)
	}
	a.Tenants[ids.TenantID(tenant)] = max(a.Tenants[ids.TenantID(tenant)], to)
	return nil
}

// String returns the value as the flag takes it.
func (a Advances) String() string {
	var words []string
	if a.Any != 0 {
		words = append(words, fmt.Sprintf("%d", a.Any))
	}
	for _, tenant := range slices.Sorted(maps.Keys(a.Tenants)) {
		words = append(words, fmt.Sprintf("%d=%d", tenant, a.Tenants[tenant]))
	}
	return strings.Join(words, ",")
}

// covers reports whether a takes every tenant as far as another does.
func (a Advances) covers(other Advances) bool {
	for tenant, to := range other.Tenants {
		if max(a.Any, a.Tenants[tenant]) < to {
			return false
		}
	}
	return a.Any >= other.Any
}

// since leaves out the targets that real time had passed by some date. They need no offset.
func (a Advances) since(date stamp.Timestamp) Advances {
	a.Tenants = maps.Clone(a.Tenants)
	maps.DeleteFunc(a.Tenants, func(_ ids.TenantID, to stamp.Timestamp) bool { return to < date })
	if a.Any < date {
		a.Any = 0
	}
	return a
}

// after returns what a restore of another backup must be given, once b has been restored with a.
func (a Advances) after(b *catalog.Backup, now stamp.Timestamp) Advances {
	if b.Advances(a.Any) {
		return Advances{Any: b.AdvancedToAfter(a.Any, now)}
	}
	named := a.since(b.Time)
	for tenant, to := range named.Tenants {
		named.Tenants[tenant] = b.TargetAfter(to, now)
	}
	return named
}
