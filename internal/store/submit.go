package store

import (
	"fmt"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
)

const (
	// maxProposed is how many operators' submissions may be in the log and not yet applied. A fence
	// queues behind them all, and its tenants wait meanwhile; before their seal they do not.
	maxProposed = 16
	maxWaiting  = 8192
)

// submissions are operators' commands that the leader has taken, and the catalog does not show yet.
type submissions struct {
	waiting  []*catalog.Submit
	proposed int
}

func (s *submissions) any() bool { return len(s.waiting)+s.proposed > 0 }

// Submit proposes an operator's operation. Its outcome appears in Outcomes, unless
// this member stops leading first; then the operator repeats it elsewhere.
func (m *Member) Submit(now clock.Instant, request catalog.RequestID, op catalog.Operation) error {
	m.now = now
	defer m.settle()
	if op.Kind == catalog.Advance {
		if _, err := m.Plan(now, op); err != nil {
			return err
		}
	}
	if !m.Leading() || !m.serving() {
		return m.NotLeader()
	}
	return m.submit(request, op)
}

// caughtUp reports whether this member leads, and its catalog holds all that earlier leaders committed.
func (m *Member) caughtUp() bool {
	return m.Leading() && m.serving() && m.catalog.Applied.Term == m.log.hard.GetTerm()
}

// Plan returns the transfers that an operation would start, and changes nothing.
func (m *Member) Plan(now clock.Instant, op catalog.Operation) ([]*catalog.Transfer, error) {
	m.now = now
	if !m.caughtUp() {
		return nil, m.NotLeader()
	}
	transfers, err := m.catalog.Plan(op)
	if err != nil {
		return nil, err
	}
	for _, p := range m.peers {
		if len(transfers) > 0 && transfers[0].Unheld && !m.voter(p) {
			return nil, &catalog.Error{
				Problem: "store member " + string(p.address) + " is down, and an advance that it misses could be lost with one more disk",
				Next:    "bring it back, or add --force",
			}
		}
	}
	return transfers, nil
}

// Backup returns a backup of the catalog. Only the leader gives one, so that it is not needlessly old.
func (m *Member) Backup() (*catalog.Backup, error) {
	if !m.caughtUp() {
		return nil, m.NotLeader()
	}
	backup, err := m.catalog.Backup()
	if err != nil {
		return nil, err
	}
	return backup, nil
}

// NotLeader is the error that sends an operator to the leader.
func (m *Member) NotLeader() error {
	if m.role.leader == nil || m.Leading() {
		return &NotLeaderError{}
	}
	return &NotLeaderError{Leader: m.role.leader.address}
}

// submit takes an operator's command into the log, as soon as it is its turn.
func (m *Member) submit(request catalog.RequestID, ops ...catalog.Operation) error {
	s := &m.role.duties.submissions
	if len(s.waiting) >= maxWaiting {
		return &catalog.Error{Problem: fmt.Sprintf("%d commands are waiting already", maxWaiting), Next: "retry in a moment"}
	}
	s.waiting = append(s.waiting, &catalog.Submit{Request: request, Operations: ops})
	m.proposeWaiting()
	return nil
}

func (m *Member) proposeWaiting() {
	s := &m.role.duties.submissions
	for len(s.waiting) > 0 && s.proposed < maxProposed && m.propose(&catalog.Command{Submit: s.waiting[0]}) {
		s.waiting, s.proposed = s.waiting[1:], s.proposed+1
	}
}
