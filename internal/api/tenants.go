package api

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// describeTenants adds to the response to a create or a delete what the catalog knew of its tenants. The outcome is nil for a
// dry run.
func (s *adminService) describeTenants(response *tsov1.ChangeResponse, op catalog.Operation, outcome *catalog.Outcome) error {
	numbers := func(tenants []ids.TenantID) []uint64 {
		return report.List(tenants, func(t ids.TenantID) uint64 { return uint64(t) })
	}
	if outcome != nil {
		response.Unchanged, response.Compared = numbers(outcome.Unchanged), outcome.Compared
	}
	if op.Kind != catalog.Delete && (op.Kind != catalog.Create || outcome != nil) {
		return nil
	}
	return adminError(s.store.Read(func(c *catalog.Catalog) *catalog.Error {
		if outcome == nil {
			response.Unchanged, response.Compared = numbers(c.Unchanged(op)), true
		}
		if op.Kind == catalog.Delete {
			absence := c.AbsenceAfter(op)
			response.Unknown, response.DeletedAt = numbers(absence.Unknown), uint64(absence.Since)
			if outcome != nil {
				response.Bound = uint64(absence.Bound)
			}
		}
		return nil
	}))
}
