package report

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// The database of a tenant that is missing may be using another oracle. To create the tenant would then give it two, whose
// timestamps are in no order. So no error simply advises that.

// NoTenant words the absence of a tenant, and what is safe to do. The time of its deletion is zero if there is no record of one.
func NoTenant(id ids.TenantID, deleted stamp.Timestamp) (problem, next string) {
	if deleted == 0 {
		return fmt.Sprint("there is no tenant ", id), "check the ID and the cluster, and create a tenant only for a database that no other oracle serves"
	}
	return fmt.Sprintf("there is no tenant %d: it was deleted at %s", id, deleted.Time().UTC().Format(time.RFC3339)),
		"if its database has moved, ask the oracle that it moved to, and bring it back only as docs/migration.md says"
}

// Absence is the error for the tenant that an outline was asked for, and lacks.
func (r Status) Absence(id ids.TenantID) error {
	if r.Elsewhere != "" {
		return errors.New(r.Elsewhere)
	}
	problem, next := NoTenant(id, r.DeletedAt)
	return fmt.Errorf("%s; %s", problem, next)
}

// NoTenantHere is NoTenant for a process that does not have the store's record of deletions.
func NoTenantHere(id ids.TenantID) string {
	problem, next := NoTenant(id, 0)
	return fmt.Sprintf("%s; `tso tenant show %d` says if it was deleted, as when its database moves out; %s", problem, id, next)
}
