package restore

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Advances is a value of --advanced-to: the furthest that any tenant was advanced, and the furthest that some were.
type Advances struct {
	Any     stamp.Timestamp                  `cbor:"1,keyasint,omitempty"`
	Tenants map[ids.TenantID]stamp.Timestamp `cbor:"2,keyasint,omitempty"`
}

// longNumber matches what may be a timestamp.
var longNumber = regexp.MustCompile(`\d{15}`)

// parseAdvances reads lists of "none", TIMESTAMP and TENANT=TIMESTAMP, with commas or line breaks between. A line may have quotes,
// as in a member's log, and a comment.
func parseAdvances(lists []string) (Advances, error) {
	a := Advances{Tenants: map[ids.TenantID]stamp.Timestamp{}}
	var words []string
	for line := range strings.FieldsFuncSeq(strings.Join(lists, "\n"), func(r rune) bool { return r == '\r' || r == '\n' }) {
		list, comment, _ := strings.Cut(line, "#")
		if longNumber.MatchString(comment) { // Lines may have been joined.
			return a, fmt.Errorf("--advanced-to has a timestamp in the comment %q; take the comment out, or end it with a line break", "#"+comment)
		}
		if err := ids.CheckUngrouped(list); err != nil {
			return a, fmt.Errorf("--advanced-to: %w", err)
		}
		for word := range strings.SplitSeq(list, ",") {
			words = append(words, address.Unquoted(word))
		}
	}
	words = slices.DeleteFunc(words, func(word string) bool { return word == "" })
	if len(words) == 0 {
		words = []string{""} // An empty list must not pass for "none".
	}
	for _, word := range words {
		if err := a.add(word); err != nil {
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

// checkTargets refuses a target that is too low to be any advance's. Such a number is a slip, and would count as "none".
// Unless forced, it also refuses one that looks like a Unix time, which would set tenants ahead by centuries.
func (a Advances) checkTargets(b *catalog.Backup, force bool) error {
	for _, to := range append(slices.Sorted(maps.Values(a.Tenants)), a.Any) {
		if to != 0 && to+stamp.Ancient < b.Time {
			return fmt.Errorf("--advanced-to has %d, which is no timestamp since the backup: it stands for the year %d\n"+
				"give whole timestamps with no separators, such as %d, and each tenant its own TENANT=TIMESTAMP", to, to.Time().UTC().Year(), b.Time)
		}
		if guess := to.Mistaken(b.Time); guess != "" && !force {
			return fmt.Errorf("--advanced-to has %d, which stands for the year %d: %s\n"+
				"nothing can undo it; add --force if a tenant was really advanced so far", to, to.Time().UTC().Year(), guess)
		}
	}
	return nil
}

// split tells the targets that real time had passed by some date, which need no offset, from the others.
func (a Advances) split(date stamp.Timestamp) (passed, ahead Advances) {
	passed.Tenants, ahead.Tenants = maps.Clone(a.Tenants), maps.Clone(a.Tenants)
	maps.DeleteFunc(passed.Tenants, func(_ ids.TenantID, to stamp.Timestamp) bool { return to >= date })
	maps.DeleteFunc(ahead.Tenants, func(_ ids.TenantID, to stamp.Timestamp) bool { return to < date })
	if a.Any < date {
		passed.Any = a.Any
	} else {
		ahead.Any = a.Any
	}
	return passed, ahead
}

func (a Advances) isEmpty() bool { return a.Any == 0 && len(a.Tenants) == 0 }
