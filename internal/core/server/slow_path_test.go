package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Under TLS a server forwards only while its view is current, since it might otherwise have missed a key's revocation.
func TestViewIsCurrentOnAPathSlowerThanTheLeaseButOnlyAsOfItsLastRound(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		s := beginWithLease(t, lease.AdaptiveCap)
		for range 2 * roundTrip / time.Millisecond {
			s.pass(time.Millisecond)
			for _, m := range s.Outbox.Messages {
				if r := m.Message.Renew; r != nil {
					grant := &msg.Grant{Incarnation: r.Incarnation, Round: r.Round, Nonce: r.Nonce, Link: r.Links.Last(), CanCommit: true}
					s.after(roundTrip, func() { s.Step(s.at, m.To, &msg.Message{Grant: grant}) })
				}
			}
			s.Outbox.Reset()
			for _, do := range s.due[s.at] {
				do()
			}
		}
		if s.Ready(s.at) != nil || s.current.holder.Holds(s.at) {
			t.Fatalf("at a round trip of %v, the server does not serve without a lease", roundTrip)
		}
		if current, age := s.ViewIsCurrent(s.at), s.at.Sub(s.ViewAsOf()); !current || age < roundTrip {
			t.Errorf("at a round trip of %v, the view is current: %t, as of %v ago", roundTrip, current, age)
		}
	}
}
