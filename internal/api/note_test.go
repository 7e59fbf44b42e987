package api

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"google.golang.org/grpc/peer"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// notingStore is a leader to which something happens once it has been given a note.
type notingStore struct {
	Store
	catalog        *catalog.Catalog
	saves, deposed bool
	noted          bool
}

func (s *notingStore) Note(e catalog.Event) {
	s.noted = true
	if s.saves {
		s.catalog.History.ByKind[e.Kind] = append(s.catalog.History.ByKind[e.Kind], &e)
	}
}

func (s *notingStore) Read(read func(*catalog.Catalog) *catalog.Error) error {
	if s.noted && s.deposed {
		return &store.NotLeaderError{}
	}
	read(s.catalog)
	return nil
}

func (s *notingStore) Rebalance(context.Context, *ids.Position, bool) ([]catalog.Operation, error) {
	return nil, nil
}

func TestBackupOrRebalanceThatSucceedsIsInTheHistory(t *testing.T) {
	commands := map[string]func(context.Context, *adminService) error{
		"backup": func(ctx context.Context, s *adminService) error {
			_, err := s.Backup(ctx, &tsov1.BackupRequest{})
			return err
		},
		"rebalance": func(ctx context.Context, s *adminService) error {
			_, err := s.rebalance(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_Rebalance{Rebalance: &tsov1.Rebalance{}}})
			return err
		},
	}
	leaders := map[string]notingStore{"the note is saved": {saves: true}, "the leader is deposed": {deposed: true}, "the store cannot save": {}}
	for command, run := range commands {
		for fate, leader := range leaders {
			t.Run(command+", and "+fate, func(t *testing.T) {
				if command == "backup" && fate == "the store cannot save" && knownbug.Expect(t, `the history has 0 events`) {
					return
				}
				leader.catalog = catalog.New()
				leader.catalog.Groups[1] = &view.Group{ID: 1}
				ctx, cancel := context.WithTimeout(operatorContext(t), 2*noteLimit)
				defer cancel()
				err := run(ctx, &adminService{store: &leader, log: slog.New(slog.DiscardHandler)})
				if (err == nil) != leader.saves {
					t.Errorf("the history has %d events, and the command returned %v", len(leader.catalog.History.Events()), err)
				}
			})
		}
	}
}

// localConn is a connection that has only an address.
type localConn struct{ charged }

func (localConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func operatorContext(t *testing.T) context.Context {
	return peer.NewContext(t.Context(), &peer.Peer{AuthInfo: peerInfo{conn: localConn{}}})
}
