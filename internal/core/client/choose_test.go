package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The only member left on an old list has an empty disk when the client starts, and so knows of no former members at first.
func TestClientAsksAgainAMemberThatHadYetToLearnOfFormerMembers(t *testing.T) {
	const ours = ids.ClusterID(1)
	s := newFixture(t, Config{Store: []ids.Address{"former1", "former2", "member"}})
	s.call(1)
	member := func(hasLog bool) func(ids.Address, wire.Request) {
		return func(to ids.Address, r wire.Request) {
			switch {
			case to != "member":
			case r.Cluster == ours:
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.UnknownTenant})
			case r.Mode == wire.Locate && (hasLog || r.Cluster == identity.Name("member")):
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.Redirected})
			default:
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.WrongCluster})
			}
		}
	}
	s.live(5*time.Second, member(false))
	if s.core.Cluster() != 0 {
		t.Fatal("one address of three has chosen the cluster")
	}
	s.live(time.Second, member(true))
	if s.core.Cluster() != ours {
		t.Errorf("the member has had every address, and the client's cluster is %d", s.core.Cluster())
	}
}

// A datagram names one cluster for all its replies, and a forbidden request is refused before its cluster is looked at.
func TestForbiddenCallDoesNotChooseTheCluster(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"stale"}})
	s.call(1)
	s.reply(s.sentTo("stale"), wire.Reply{Cluster: 2, Verdict: wire.Forbidden})
	if s.core.Cluster() != 0 {
		t.Errorf("the client has gone over to cluster %d", s.core.Cluster())
	}
}

func TestClientGoesPastADeadMemberThatItsListNamesTwice(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"dead", "dead", "live"}})
	s.core.store.address = "dead"
	call := s.call(1)
	s.live(5*time.Second, func(to ids.Address, r wire.Request) {
		if to == "live" && r.Mode != wire.Locate {
			s.reply(r, wire.Reply{Cluster: 1, Verdict: wire.UnknownTenant})
		}
	})
	if call.Err != ErrUnknownTenant {
		t.Errorf("the live member's answer has not come: %v", call.Err)
	}
}

// The list has DNS names for members that advertise IP addresses, and one of the four is down.
func TestClientWithAliasesChoosesItsClusterThoughItsCallsAreBrief(t *testing.T) {
	const ours = ids.ClusterID(1)
	for _, pause := range []time.Duration{100 * ms, 3 * time.Second} {
		s := newFixture(t, Config{Store: []ids.Address{"a", "b", "c", "dead"}})
		members := func(to ids.Address, r wire.Request) {
			switch {
			case to == "dead":
			case r.Cluster == ours:
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.UnknownTenant})
			default:
				s.reply(r, wire.Reply{Cluster: ours, Verdict: wire.WrongCluster})
			}
		}
		for began := s.at; s.core.Cluster() != ours; s.live(pause, members) {
			call := s.call(1)
			s.live(40*ms, members)
			if err := s.core.ClusterError(); err != nil || s.at.Sub(began) > 10*time.Second {
				t.Fatalf("with pauses of %v, a call after %v got no answer, and the error %v", pause, s.at.Sub(began), err)
			}
			s.cancel(call)
		}
	}
}

func TestClientThatCannotChooseStopsAskingSoonAfterItsLastCall(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"a", "b"}})
	strangers := func(to ids.Address, r wire.Request) {
		s.reply(r, wire.Reply{Cluster: map[ids.Address]ids.ClusterID{"a": 1, "b": 3}[to], Verdict: wire.WrongCluster})
	}
	call := s.call(1)
	s.live(3*time.Second, strangers)
	if err := s.core.ClusterError(); err != errUndecided {
		t.Errorf("the call waits with the error %v", err)
	}
	s.cancel(call)
	s.live(6*time.Second, strangers)
	if sent := s.live(5*time.Second, strangers); sent.datagrams > 0 {
		t.Errorf("an idle client has sent %+v", sent)
	}
}
