package api

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// emptyStore takes any restore that has waited.
type emptyStore struct {
	Store
	restored bool
}

func (s *emptyStore) Submit(_ context.Context, op catalog.Operation) (catalog.Outcome, error) {
	if op.Waited == 0 {
		return catalog.Outcome{}, store.ErrRestoreMustWait
	}
	s.restored = true
	return catalog.Outcome{}, nil
}

// olderCall is the call of a command that gives no go-ahead.
type olderCall struct {
	tsov1.Admin_RestoreServer
	ctx     context.Context
	request *tsov1.RestoreRequest
}

func (c *olderCall) Context() context.Context                  { return c.ctx }
func (c *olderCall) SendAndClose(*tsov1.RestoreResponse) error { return nil }

func (c *olderCall) Recv() (request *tsov1.RestoreRequest, _ error) {
	if c.request == nil {
		return nil, io.EOF
	}
	request, c.request = c.request, nil
	return request, nil
}

// Such a caller may have died, or found the old cluster running, long before a paused member reads its call.
func TestRestoreTakesNoEffectForACallerThatGivesNoGoAhead(t *testing.T) {
	empty := &emptyStore{}
	s := &adminService{store: empty, log: slog.New(slog.DiscardHandler)}
	b := &catalog.Backup{Peers: []ids.Address{"old"}, Groups: []catalog.SavedGroup{{ID: 1}}, LastGroup: 1, Initial: catalog.Initial{Groups: 1}}
	request := &tsov1.RestoreRequest{Part: backup.Encode(b), WaitedMs: uint64(restoreWait.Milliseconds())}
	err := s.Restore(&olderCall{ctx: t.Context(), request: request})
	if empty.restored || err == nil || !strings.Contains(err.Error(), "awaits_go_ahead") {
		t.Errorf("the call gave %v, and restored: %v", err, empty.restored)
	}
}
