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
	check := func(t *testing.T, leader notingStore) {
		leader.catalog = catalog.New()
		leader.catalog.Groups[1] = &catalog.Group{ID: 1}
		forBackup, forRebalance, log := leader, leader, slog.New(slog.DiscardHandler)
		_, backup := (&adminService{store: &forBackup, log: log}).Backup(operatorContext(t), &tsov1.BackupRequest{})
		_, rebalance := (&adminService{store: &forRebalance, log: log}).rebalance(operatorContext(t), &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_Rebalance{Rebalance: &tsov1.Rebalance{}}})
		if (backup == nil) != leader.saves || (rebalance == nil) != leader.saves {
			t.Errorf("the history has %d events, and the commands returned %v and %v", len(leader.catalog.History.Events()), backup, rebalance)
		}
	}
	t.Run("the note is saved", func(t *testing.T) { check(t, notingStore{saves: true}) })
	t.Run("the leader is deposed", func(t *testing.T) { check(t, notingStore{deposed: true}) })
	t.Run("the store cannot save", func(t *testing.T) {
		if knownbug.Expect(t, `the history has 0 events`) {
			return
		}
		check(t, notingStore{})
	})
}

// localConn is a connection that has only an address.
type localConn struct{ charged }

func (localConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func operatorContext(t *testing.T) context.Context {
	return peer.NewContext(t.Context(), &peer.Peer{AuthInfo: peerInfo{conn: localConn{}}})
}
