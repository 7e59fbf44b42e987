package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// The members answer at once until a cut, but their grants are slow to arrive. A key may be revoked right after the cut,
// and under TLS a server forwards for a fixed time from when its view lacked nothing.
func TestLateGrantsDoNotMakeAViewSeemNewer(t *testing.T) {
	for _, lag := range []time.Duration{time.Millisecond, 900 * time.Millisecond, 2700 * time.Millisecond} {
		s := beginWithLease(t, lease.Max)
		cut, asOf := s.at.Add(2*lease.Max), s.at
		for s.at < cut.Add(2*lease.Max) {
			s.pass(time.Millisecond)
			for _, m := range s.Outbox.Messages {
				if r := m.Message.Renew; r != nil && s.at < cut {
					grant := &msg.Grant{Incarnation: r.Incarnation, Round: r.Round, Nonce: r.Nonce, Link: r.Links.Last(), CanCommit: true}
					s.after(lag, func() { s.Step(s.at, m.To, &msg.Message{Grant: grant}) })
				}
			}
			s.Outbox.Reset()
			for _, do := range s.due[s.at] {
				do()
			}
			if s.ViewIsCurrent(s.at) {
				asOf = s.ViewAsOf()
			}
		}
		if age := cut.Sub(asOf); age < 0 || age > lease.Overdue(lease.Max) {
			t.Errorf("with grants %v late, the view is as of %v before the cut", lag, age)
		}
	}
}
