package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Under TLS a server forwards only while its view is current, since it might otherwise have missed a key's revocation.
func TestViewIsCurrentOnAPathSlowerThanTheLeaseUnlessItsNewsIsOld(t *testing.T) {
	for roundTrip, want := range map[time.Duration]bool{400 * time.Millisecond: true, 800 * time.Millisecond: true, 2 * time.Second: false} {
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
		if got := s.ViewIsCurrent(s.at); got != want {
			t.Errorf("at a round trip of %v, the view is current: %t; want %t", roundTrip, got, want)
		}
	}
}
