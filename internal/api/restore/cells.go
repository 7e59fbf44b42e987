package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/dial"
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
