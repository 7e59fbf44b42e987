package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// A restore looks at the new cluster every cellsPause, and waits for cellsPatience while another cell does not answer.
const (
	cellsPause    = 200 * time.Millisecond
	cellsPatience = 10 * time.Second
)

// awaitCells waits while the restored cluster asks other cells which tenants have moved, and fails if one does not say.
func awaitCells(ctx context.Context, store admin.Client) error {
	store.LeaderOnly = true
	for calm := time.Now(); ; {
		status, err := store.Outline(ctx, report.Focus{})
		if err != nil || !status.Withholding && status.Due == 0 {
			return err
		}
		at := slices.IndexFunc(status.Cells, func(c report.Cell) bool { return c.Unasked && c.Trouble != "" })
		if at < 0 {
			calm = time.Now()
		}
		if time.Since(calm) > cellsPatience || !dial.Sleep(ctx, cellsPause) {
			return unanswered(status, at)
		}
	}
}

func unanswered(status report.Status, troubled int) error {
	if !status.Withholding {
		return nil
	}
	words := status.WithholdingProblem()
	if troubled >= 0 {
		words += fmt.Sprintf("\ncell %s: %s", status.Cells[troubled].Name, status.Cells[troubled].Trouble)
	}
	return errors.New("no tenant is served yet. " + words + "\nthe cluster goes on asking, and serves once it has heard; the restore need not be repeated")
}

// recordRaises adds to the receipt the tenants that other cells' pasts have put further ahead than was planned. Such a past stands
// still while its tenant runs on, so a second restore that only asked again would send that tenant back.
func (a *attempt) recordRaises(ctx context.Context, planned catalog.Leads, o *Outcome) error {
	now, err := a.into.Summary(ctx, "")
	if err == nil && now.CellID == "" {
		return nil
	}
	var made *catalog.Backup
	if err == nil {
		made, err = a.backUp(ctx)
	}
	if err != nil {
		return fmt.Errorf("the store has taken the restore, but what other cells have told it could not be read back; repeat the command: %w", err)
	}
	found := made.Leads(0, a.now)
	maps.DeleteFunc(found.Tenants, func(tenant ids.TenantID, offset stamp.Timestamp) bool { // The other cell tells a move's offset again.
		return offset <= max(planned.OffsetOf(tenant), made.Cells.Moves.Of(tenant).Terms.Offset)
	})
	whom := "every tenant"
	switch {
	case found.Least > planned.Least:
	case len(found.Tenants) > 0:
		whom = report.Some("tenant", slices.Sorted(maps.Keys(found.Tenants)))
	default:
		return nil
	}
	o.Advice += fmt.Sprintf("\nwhat another cell may have given those IDs has put %s further ahead; take a backup, as after any advance", whom)
	for tenant, offset := range a.leads.Tenants {
		found.Tenants[tenant] = max(found.Tenants[tenant], offset)
	}
	a.leads.Least, a.leads.Tenants = found.Least, found.Tenants
	o.Unrecorded = a.record(now.Store, false)
	return nil
}
