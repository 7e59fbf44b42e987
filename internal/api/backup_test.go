package api

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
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

// restoreCall is the call of an older command, which gives no go-ahead.
type restoreCall struct {
	tsov1.Admin_RestoreServer
	ctx context.Context
}

func (c restoreCall) Context() context.Context { return c.ctx }

func TestRestoreTakesNoEffectIfItsCallExpiredWhileTheMemberWasPaused(t *testing.T) {
	s := &adminService{store: emptyStore{}, log: slog.New(slog.DiscardHandler)}
	op := catalog.Operation{Kind: catalog.Restore, Backup: &catalog.Backup{Peers: []ids.Address{"old"}}}
	if s.finishRestore(restoreCall{ctx: overdue{t.Context()}}, op, upload{waited: restoreWait}) == nil {
		t.Error("the restore took effect")
	}
}
