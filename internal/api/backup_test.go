package api

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
)

// emptyStore takes any restore that has waited.
type emptyStore struct{ Store }

func (emptyStore) Submit(_ context.Context, op catalog.Operation) (catalog.Outcome, error) {
	if op.Waited == 0 {
		return catalog.Outcome{}, store.ErrRestoreMustWait
	}
	return catalog.Outcome{}, nil
}

// overdue is a context whose deadline has passed during a pause, and whose timer has yet to fire.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Now().Add(-time.Second), true }

func TestRestoreTakesNoEffectIfItsCallExpiredWhileTheMemberWasPaused(t *testing.T) {
	s := &adminService{store: emptyStore{}, log: slog.New(slog.DiscardHandler)}
	if s.submitRestore(overdue{t.Context()}, catalog.Operation{Kind: catalog.Restore}, 0) == nil {
		t.Error("the restore took effect")
	}
}
