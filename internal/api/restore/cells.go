package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// Noted is how far ahead a cell's tenants were when another sent them there, or was removed. That cell would tell a restore so itself,
// and so the note matters only once it is gone.
type Noted struct {
	Leads      catalog.Leads
	Cell, Path string // The other cell's name, and the file.
}

func (n Noted) evidence() evidence {
	return evidence{
		leads:  n.Leads,
		what:   fmt.Sprintf("this machine has a note of advanced tenants, which cell %s can no longer tell of", n.Cell),
		unless: fmt.Sprintf("if no database will use those IDs again, delete %s", n.Path),
	}
}

// CheckCovered returns an error unless a restored cluster, of which b is a backup, gives every tenant its noted lead.
func (n Noted) CheckCovered(b *catalog.Backup) error {
	p, err := newPlan(b, Advances{Tenants: map[ids.TenantID]stamp.Timestamp{}}, b.Time)
	if err != nil {
		return err
	}
	return p.lacks([]evidence{n.evidence()})
}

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
