package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// sessionLife is half of the 10 s in which a revocation takes effect.
const sessionLife = 5 * time.Second

// session is a client as one command has it. That calls fixed addresses, and believes a member for good once another has said
// that its key is not revoked. So a session takes calls only for sessionLife, and the next begins afresh.
type session struct {
	store      hedged.Client
	disconnect func()
	users      int // Its calls, and one more while it is current.
}

// sessions keeps a current session while there are calls, and carries what one has learned over to the next.
type sessions struct {
	borrowed bool // given is a command's own, and is the only session.

	mu      sync.Mutex
	given   hedged.Client // Its Cluster is set once it is known.
	members []string      // As the leader last listed them.
	current *session
	closed  bool
}

func (s *sessions) acquire() (_ hedged.Client, release func(), _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil && s.current.store.Renewed() { // The old key may be revoked at any moment.
		s.retire()
	}
	switch {
	case s.closed:
		return hedged.Client{}, nil, ErrClosed
	case s.borrowed:
		return s.given, func() {}, nil
	case s.current == nil:
		s.begin()
	}
	own := s.current
	own.users++
	return own.store, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		own.release()
	}, nil
}

func (s *sessions) begin() {
	store := s.given
	store.Members = slices.Compact(slices.Sorted(slices.Values(slices.Concat(store.Members, s.members))))
	own := &session{users: 1}
	own.store, own.disconnect = store.Connected()
	s.current = own

	ctx, cancel := context.WithCancel(context.Background())
	closeConnections := own.disconnect
	own.disconnect = func() {
		cancel()
		closeConnections()
	}
	go s.look(ctx, own.store)
	time.AfterFunc(sessionLife, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.current == own {
			s.retire()
		}
	})
}

// look asks the store what there is to learn.
func (s *sessions) look(ctx context.Context, store hedged.Client) {
	if seen, err := store.Outline(ctx, report.Focus{}); err == nil {
		s.learn(seen.Store, !seen.Unconfirmed)
	}
}

// noteAnswered follows a call that a leader has answered. The session's own look may have found no leader, and the next
// call must go to the same cluster.
func (s *sessions) noteAnswered(ctx context.Context, store hedged.Client) {
	s.mu.Lock()
	known := s.borrowed || s.given.Cluster != 0
	s.mu.Unlock()
	if !known {
		s.look(ctx, store)
	}
}

// learn takes the cluster's ID and its members from a leader that can be believed.
func (s *sessions) learn(seen report.Store, confirmed bool) {
	cluster, err := ids.ParseCluster(seen.Cluster)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || !confirmed || s.borrowed || s.given.Cluster != 0 && s.given.Cluster != cluster {
		return
	}
	s.given.Cluster = cluster
	s.members = report.List(seen.Members, func(m report.Member) string { return string(m.Address) })
	isNew := func(member string) bool { return !slices.Contains(s.current.store.Members, member) }
	if s.current != nil && (s.current.store.Cluster == 0 || slices.ContainsFunc(s.members, isNew)) {
		s.retire()
	}
}

func (s *sessions) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	if s.current != nil {
		s.retire()
	}
}

func (s *sessions) retire() {
	s.current.release()
	s.current = nil
}

func (s *session) release() {
	s.users--
	if s.users == 0 {
		s.disconnect()
	}
}
