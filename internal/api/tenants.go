package api

import (
	"context"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// describeTenants adds to the response to a create or a delete what the catalog knew of its tenants. The outcome is nil for a
// dry run.
func (s *adminService) describeTenants(ctx context.Context, response *tsov1.ChangeResponse, op catalog.Operation, outcome *catalog.Outcome) error {
	numbers := func(tenants []ids.TenantID) []uint64 {
		return report.List(tenants, func(t ids.TenantID) uint64 { return uint64(t) })
	}
	if outcome != nil {
		response.Unchanged, response.Compared = numbers(outcome.Unchanged), outcome.Compared
		response.Advanced, response.AdvancedEach = numbers(outcome.Advanced), convert.IDs[uint64](outcome.AdvancedTo)
		for _, to := range response.AdvancedEach {
			response.AdvancedTo = max(response.AdvancedTo, to)
		}
	}
	if op.Kind != catalog.Delete && (op.Kind != catalog.Create || outcome != nil) {
		return nil
	}
	var repeated []ids.TenantID
	err := s.store.ReadAbout(len(op.Tenants), func(c *catalog.Catalog) *catalog.Error {
		if outcome == nil {
			response.Unchanged, response.Compared = numbers(c.Unchanged(op)), true
		}
		if op.Kind == catalog.Delete {
			absence := c.AbsenceAfter(op)
			response.Unknown, response.DeletedAt = numbers(absence.Unknown), uint64(absence.Since)
			if outcome != nil {
				response.Bound = uint64(absence.Bound)
			}
			repeated = deletedBefore(op, response)
		}
		return nil
	})
	if err != nil {
		return adminError(err)
	}
	// An ID that was deleted here before this command may have lived in another cell since.
	past, err := s.consult(ctx, catalog.Operation{Kind: catalog.Delete, Tenants: repeated})
	if response.Bound != 0 {
		response.Bound = max(response.Bound, uint64(past))
	}
	return adminError(err)
}

// deletedBefore returns the tenants that a delete may have found deleted, unless it can give no bound anyway.
func deletedBefore(op catalog.Operation, response *tsov1.ChangeResponse) []ids.TenantID {
	switch {
	case len(response.Unknown) > 0:
		return nil
	case !response.Compared:
		return op.Tenants
	}
	return convert.IDs[ids.TenantID](response.Unchanged)
}
