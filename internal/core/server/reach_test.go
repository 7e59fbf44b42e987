package server

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// sent takes the messages so far, and returns the last that matches, or nil.
func (s *fixture) sent(match func(*msg.Message) bool) *msg.Message {
	s.noteRenewal()
	defer s.Outbox.Reset()
	for _, m := range slices.Backward(s.Outbox.Messages) {
		if match(m.Message) {
			return m.Message
		}
	}
	return nil
}

func isRelay(m *msg.Message) bool { return m.Relay != nil }

// live lets time pass while only some members answer.
func (s *fixture) live(d time.Duration, answering ...ids.Address) {
	for end := s.at.Add(d); s.at < end; {
		s.pass(s.interval())
		s.grant(answering...)
	}
}

func TestServerThatReachesOnlyAMinorityComplainsBeforeItsLeaseLapses(t *testing.T) {
	s := begin(t)
	s.live(leaseLength/2, "a")
	if s.sent(func(m *msg.Message) bool { return m.Renew != nil }).Renew.Ready {
		t.Error("it calls itself well, with no round confirmed for half a lease")
	}
	s.ask(wire.Request{Tenant: 1, Leased: true})
	s.expect(wire.Issued)
}

func TestRevokedServerTakesNoGroupsBackUntilItCouldHoldALease(t *testing.T) {
	s := begin(t)
	registration := func(m *msg.Message) bool { return m.Proposal != nil && m.Proposal.Register != nil }
	s.live(leaseLength, "a")
	s.revoke("me")
	if s.live(time.Second, "a"); s.sent(registration) != nil {
		t.Error("it registers while it reaches one member of three")
	}
	if s.live(time.Second, "a", "b"); s.sent(registration) == nil {
		t.Error("it does not register, though it reaches a majority")
	}
}

func TestStandbyClaimsAGroupWhoseRelaysAreOfNoUse(t *testing.T) {
	for name, c := range map[string]struct {
		gap, roundTrip time.Duration // Of relays. The primary answers none if roundTrip is zero.
		want           bool
	}{
		"answered in time":          {gap: 100 * time.Millisecond, roundTrip: 100 * time.Millisecond},
		"answered too late":         {roundTrip: relayLimit + 100*time.Millisecond, want: true},
		"answered slowly":           {roundTrip: claimWait - 100*time.Millisecond},
		"answered just in time":     {roundTrip: relayLimit - 100*time.Millisecond},
		"lost, and one client asks": {gap: 2 * time.Second, want: true},
	} {
		s, claimed := begin(t), false
		for range 4 {
			s.ask(wire.Request{Tenant: 2, Quiet: true, Group: 2, Seen: s.catalog.Changed})
			relay := s.sent(func(m *msg.Message) bool { return m.Relay != nil }).Relay
			if s.live(c.roundTrip, members...); c.roundTrip != 0 {
				s.Step(s.at, "other", &msg.Message{Relayed: &wire.Reply{ID: relay.ID, Verdict: wire.Issued, First: 1}})
			}
			s.live(c.gap, members...)
			claimed = s.sent(func(m *msg.Message) bool { return m.Proposal != nil && m.Proposal.Claim != nil }) != nil || claimed
			s.current.unansweredSince = 0 // As if the store had answered our raises.
		}
		if claimed != c.want {
			t.Errorf("relays are %s: claimed is %v", name, claimed)
		}
	}
}

// A client takes a long hold for silence, and asks the other standby too.
func TestRefusedRelayDoesNotKeepItsClientWaiting(t *testing.T) {
	s := begin(t)
	s.ask(wire.Request{Tenant: 2, Quiet: true, Group: 2, Seen: s.catalog.Changed})
	relay := s.sent(func(m *msg.Message) bool { return m.Relay != nil }).Relay
	s.Step(s.at, "other", &msg.Message{Relayed: &wire.Reply{ID: relay.ID, Verdict: wire.Refused, Reason: wire.NoLease}})
	s.pass(blockedLimit + s.interval())
	s.expect(wire.Refused)
}

func TestAnOverloadedPrimarysClientsCannotFloodItThroughAStandby(t *testing.T) {
	s := begin(t)
	for range 2 {
		for range 2 * maxRelays {
			s.Ask(s.at, wire.Request{Tenant: 2, Count: 1, Quiet: true, Group: 2, Seen: s.catalog.Changed}, nil)
		}
		relays := slices.DeleteFunc(s.Outbox.Messages, func(m msg.Addressed) bool { return m.Message.Relay == nil })
		if len(relays) != maxRelays {
			t.Fatalf("the standby sent %d relays; want %d", len(relays), maxRelays)
		}
		s.Outbox.Reset()
		s.live(relayLimit+blockedLimit, members...) // They expire, and make room for others.
	}
}

func TestRequestsThatWaitForRoomShareARelayButNoValue(t *testing.T) {
	s := begin(t)
	ask := func(id wire.RequestID, count uint32) {
		s.Ask(s.at, wire.Request{ID: id, Tenant: 2, Count: count, Quiet: true, Group: 2, Seen: s.catalog.Changed}, nil)
	}
	issue := func(id wire.RequestID, first stamp.Timestamp) {
		s.Step(s.at, "other", &msg.Message{Relayed: &wire.Reply{ID: id, Verdict: wire.Issued, First: first}})
	}
	for range maxRelays {
		ask(1, 1)
	}
	last := s.sent(isRelay).Relay
	ask(2, 3)
	ask(3, 4)
	ask(4, stamp.MaxCount) // It does not fit with those two.
	issue(last.ID, 1)
	shared := s.sent(func(m *msg.Message) bool { return m.Relay != nil }).Relay
	ask(5, 1) // Too late: the primary may have issued already.
	issue(shared.ID, 100)

	got := map[wire.RequestID]stamp.Timestamp{}
	for _, answer := range s.Outbox.Answers {
		got[answer.Reply.ID] = answer.Reply.First
	}
	if want := (map[wire.RequestID]stamp.Timestamp{2: 100, 3: 103}); shared.Count != 7 || !maps.Equal(got, want) {
		t.Errorf("asked for %d values, and answered %v; want 7, and %v", shared.Count, got, want)
	}
}

func TestOnlyTheServerThatWasAskedMayAnswerARelay(t *testing.T) {
	s := begin(t)
	s.ask(wire.Request{Tenant: 2, Quiet: true, Group: 2, Seen: s.catalog.Changed})
	relay := s.sent(func(m *msg.Message) bool { return m.Relay != nil }).Relay
	s.Step(s.at, "third", &msg.Message{Relayed: &wire.Reply{ID: relay.ID, Verdict: wire.Issued, First: 1}})
	s.Step(s.at, "other", &msg.Message{Relayed: &wire.Reply{ID: relay.ID, Verdict: wire.Issued, First: 2}})
	if reply := s.expect(wire.Issued); reply.First != 2 {
		t.Errorf("passed on %d, which did not come from the primary", reply.First)
	}
}

func TestStandbyDoesNotClaimFromAPrimaryThatDidNothingWrong(t *testing.T) {
	relay := func(m *msg.Message) bool { return m.Relay != nil }
	for name, meanwhile := range map[string]func(*fixture){
		"one relay was lost": func(s *fixture) {
			s.live(2*s.interval(), members...)
			s.Step(s.at, "other", &msg.Message{Relayed: &wire.Reply{ID: s.sent(relay).Relay.ID, Verdict: wire.Issued, First: 1}})
		},
		"the whole network stalled":                func(s *fixture) { s.live(leaseLength / 2) },
		"it has restarted, and has its group back": func(s *fixture) { s.view.Servers["other"].Incarnation++ },
	} {
		s := begin(t)
		for range 2 {
			s.ask(wire.Request{Tenant: 2, Quiet: true, Group: 2, Seen: s.catalog.Changed})
			s.Outbox.Reset()
			meanwhile(s)
			s.live(time.Second, members...)
			if s.sent(func(m *msg.Message) bool { return m.Proposal != nil && m.Proposal.Claim != nil }) != nil {
				t.Errorf("it claimed the group, though %s", name)
			}
		}
	}
}

func TestPrimaryThatStalledOnceKeepsItsGroupByAnsweringTheNextRelay(t *testing.T) {
	s := begin(t)
	quiet := wire.Request{Tenant: 2, Quiet: true, Group: 2, Seen: s.catalog.Changed}
	s.ask(quiet)
	s.live(time.Second, members...)
	s.ask(quiet)
	s.live(s.interval(), members...)
	s.Step(s.at, "other", &msg.Message{Relayed: &wire.Reply{ID: s.sent(isRelay).Relay.ID, Verdict: wire.Issued, First: 1}})
	s.live(time.Second, members...)
	if s.sent(func(m *msg.Message) bool { return m.Proposal != nil && m.Proposal.Claim != nil }) != nil {
		t.Error("the standby claimed the group of a primary that answers")
	}
}

func TestCongestedStandbyIsSlowerToClaimButDoes(t *testing.T) {
	const step = 100 * time.Millisecond
	s := begin(t)
	for waited := time.Duration(0); waited < busyClaimWait+time.Second; waited += step {
		for range leastCongestion {
			s.congestion.count(true)
		}
		s.ask(wire.Request{Tenant: 2, Quiet: true, Group: 2, Seen: s.catalog.Changed})
		s.live(step, members...)
		s.current.unansweredSince = 0 // As if the store had answered our raises.
		if s.sent(func(m *msg.Message) bool { return m.Proposal != nil && m.Proposal.Claim != nil }) != nil {
			if waited < busyClaimWait {
				t.Errorf("after only %v it claimed from a primary that may just be busy", waited)
			}
			return
		}
	}
	t.Error("it never claimed from a primary that answers nobody")
}
