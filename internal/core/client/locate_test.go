package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// idle lets some time pass, in which the shell calls Poll. It returns what the client sends.
func (s *fixture) idle(d time.Duration, network func(ids.Address, wire.Request)) (sent []Send) {
	for end := s.at.Add(d); s.at < end; {
		wait := s.core.Poll(s.at, 1)
		s.flush()
		sent = append(sent, s.record(wait, network)...)
	}
	return sent
}

// membersAt answers at one address, for a store that has changed some times. Every other address is silent.
func (s *fixture) membersAt(address ids.Address, cluster ids.ClusterID, changes uint8, member ids.Address) func(ids.Address, wire.Request) {
	return func(to ids.Address, r wire.Request) {
		if to == address && r.Mode == wire.Locate {
			s.reply(r, wire.Reply{Verdict: wire.Redirected, Cluster: cluster, Membership: changes, Route: routeTo(100*ids.Revision(changes), member)})
		}
	}
}

// Old disks at the configured address have started a second store, whose position is later, since it has restarted.
func TestClientNeverReturnsToAFormerMember(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	s.idle(5*time.Second, s.membersAt("store", 7, 1, "second"))
	secondStore := s.membersAt("store", 7, 2, "store")
	s.idle(10*time.Second, secondStore)
	s.call(1)
	s.live(10*time.Second, secondStore)
	if !slices.Equal(s.core.Store(), []ids.Address{"second"}) {
		t.Errorf("the client looks for the store at %v", s.core.Store())
	}
}

func TestIdleClientFollowsAChangeSoonAfterALongOutage(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	s.idle(40*time.Second, silence)
	s.idle(3*time.Second, s.membersAt("store", 7, 1, "second"))
	if !slices.Equal(s.core.Store(), []ids.Address{"second"}) {
		t.Errorf("the client looks for the store at %v", s.core.Store())
	}
}

func TestIdleClientSendsLittle(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	if sent := s.idle(time.Minute, s.membersAt("store", s.core.Cluster(), 0, "store")); len(sent) < 20 || len(sent) > 30 {
		t.Errorf("%d datagrams in a minute", len(sent))
	}
	if sent := s.idle(time.Minute, silence); len(sent) > 31 {
		t.Errorf("%d datagrams in the first minute of an outage", len(sent))
	}
}

// A removed member refuses calls with a new tag, and then refuses to say what has changed. The two refusals once moved the client
// on twice, which among an even number of addresses never led to half of them.
func TestClientAsksEveryMemberThoughRemovedOnesRefuse(t *testing.T) {
	for _, members := range [][]ids.Address{{"a", "b"}, {"a", "b", "c", "d"}} {
		s := newFixture(t, Config{Store: members})
		s.call(1)
		asked := map[ids.Address]bool{}
		s.live(time.Second, func(_ ids.Address, r wire.Request) { s.refuse(r, wire.NoStore) })
		s.live(5*time.Second, func(to ids.Address, r wire.Request) {
			asked[to] = true
			s.reply(r, wire.Reply{Verdict: wire.Refused, Reason: wire.NoStore, Membership: 4})
		})
		if len(asked) < len(members) {
			t.Errorf("of %v, the client asked only %v", members, asked)
		}
	}
}

// idleWithoutUDP is idle, where only what goes on a stream is answered, and only by one member. It returns the
// time that is left until the next poll.
func (s *fixture) idleWithoutUDP(d time.Duration, member ids.Address, changes uint8, members ...ids.Address) (untilPoll time.Duration) {
	for end := s.at.Add(d); s.at < end; {
		wait := s.core.Poll(s.at, 1)
		s.flush()
		for _, send := range s.take() {
			if send.To == member && send.Stream {
				reply := wire.Reply{ID: send.Requests[0].ID, Verdict: wire.Redirected, Cluster: 7, Membership: changes, Route: routeTo(100*ids.Revision(changes), members...)}
				s.core.Receive(s.at, &reply, true)
			}
		}
		untilPoll = max(wait-end.Sub(s.at), 0)
		s.pass(wait - untilPoll)
	}
	return untilPoll
}

func TestIdleClientWithoutUDPFollowsAChangeThoughItsMemberIsGone(t *testing.T) {
	for _, startsOver := range []bool{false, true} {
		for _, left := range []ids.Address{"b", "c", "d"} {
			config := Config{Cluster: 7, Store: []ids.Address{"a", "b", "c", "d"}}
			s := newFixture(t, config)
			s.idleWithoutUDP(5*time.Minute, "a", 0, "a")
			s.pass(time.Second) // A poll that follows an answer more closely is skipped.
			s.core.Unreachable(s.at, "a")
			if old := s.core; startsOver {
				s = newFixture(t, config)
				s.core.KeepTransport(old)
			}
			s.idleWithoutUDP(3*time.Second, left, 1, "new")
			if !slices.Equal(s.core.Store(), []ids.Address{"new"}) {
				t.Errorf("with %s left, the client looks for the store at %v", left, s.core.Store())
			}
		}
	}
}

func TestIdleClientWithoutUDPFollowsAChangeWheneverItsMemberGoes(t *testing.T) {
	for phase := time.Duration(0); phase < time.Minute; phase += 100 * ms {
		for _, left := range []ids.Address{"b", "c", "d"} {
			s := newFixture(t, Config{Cluster: 7, Store: []ids.Address{"a", "b", "c", "d"}})
			untilPoll := s.idleWithoutUDP(5*time.Minute+phase, "a", 0, "a")
			s.core.Unreachable(s.at, "a")
			s.pass(untilPoll)
			s.idleWithoutUDP(3*time.Second-untilPoll, left, 1, "new")
			if !slices.Equal(s.core.Store(), []ids.Address{"new"}) {
				t.Errorf("at %v, with %s left, the client looks for the store at %v", phase, left, s.core.Store())
			}
		}
	}
}

// A restart of the store voids a client's ticket, which to the core is the same as UDP that has just been blocked.
func TestIdleClientFollowsAChangeJustAfterItsDatagramsHaveStoppedWorking(t *testing.T) {
	if knownbug.Expect(t, `still looks for the store`) {
		return
	}
	s := beginWith(t, Config{Cluster: 7})
	s.idle(5*time.Second, s.membersAt("store", 7, 0, "store"))
	s.idleWithoutUDP(3*time.Second, "store", 1, "new")
	if !slices.Equal(s.core.Store(), []ids.Address{"new"}) {
		t.Errorf("the client still looks for the store at %v", s.core.Store())
	}
}

func TestIdleClientDoubtsItsTicketWhenPollsGoUnanswered(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	if sent := s.idle(10*time.Second, silence); !slices.ContainsFunc(sent, func(send Send) bool { return send.Ignored }) {
		t.Error("no poll has cast doubt on the ticket")
	}
}

func TestServerAtAMembersAddressIsPassedOver(t *testing.T) {
	store := []ids.Address{"a", "b", "c"}
	for _, streamsOnly := range []bool{false, true} {
		for _, server := range store {
			s := newFixture(t, Config{Store: store, StreamsOnly: streamsOnly})
			call := s.call(1)
			s.live(time.Second, func(to ids.Address, r wire.Request) {
				switch to {
				case server:
					s.reply(r, wire.Reply{Verdict: wire.Redirected})
				case "primary":
					s.issue(r, 200)
				default:
					s.redirect(r, 10, "primary")
				}
			})
			s.expect(call, 200)
		}
	}
}

// The README's program may dial before `tso dev` is started again, or before a restore.
func TestPollsBindNoClientThatWasNeverCalled(t *testing.T) {
	s := newFixture(t, Config{})
	s.idle(5*time.Second, s.membersAt("store", 7, 1, "new"))
	if !slices.Equal(s.core.Store(), []ids.Address{"new"}) || s.core.Cluster() != 0 {
		t.Errorf("the client looks for cluster %d at %v; want any at the new address", s.core.Cluster(), s.core.Store())
	}
}

func TestIdleClientSettlesForNoStrangerWhileItsOwnMembersAreSilent(t *testing.T) {
	store := []ids.Address{"a", "b", "c", "d"}
	s := newFixture(t, Config{Store: store})
	sent := s.idle(time.Minute, func(to ids.Address, r wire.Request) {
		if to == "a" && r.Cluster != 9 {
			s.reply(r, wire.Reply{Verdict: wire.WrongCluster, Cluster: 9})
		} else {
			s.membersAt("a", 9, 1, "stranger")(to, r)
		}
	})
	if !slices.Equal(s.core.Store(), store) || s.core.clusterName() == 9 || len(sent) > 200 {
		t.Errorf("after %d datagrams, the client looks for cluster %d at %v", len(sent), s.core.clusterName(), s.core.Store())
	}
}

// The cluster has been restored at the configured address, after it had left it.
func TestClientThatWasNeverCalledReturnsToItsConfiguredAddresses(t *testing.T) {
	for _, idleFor := range []time.Duration{0, time.Minute} {
		s := newFixture(t, Config{})
		s.idle(5*time.Second, s.membersAt("store", 9, 1, "new"))
		s.idle(idleFor, silence)
		call := s.call(1)
		s.live(5*time.Second, func(to ids.Address, r wire.Request) {
			switch to {
			case "store":
				s.reply(r, wire.Reply{Verdict: wire.Redirected, Cluster: 7, Route: routeTo(10, "primary")})
			case "primary":
				s.issue(r, 200)
			}
		})
		s.expect(call, 200)
	}
}

func TestClientThatWasNeverCalledDropsFormerMembersAgainAfterAnOutage(t *testing.T) {
	s := newFixture(t, Config{})
	s.idle(5*time.Second, s.membersAt("store", 7, 1, "new"))
	s.idle(time.Minute, silence)
	s.idle(20*time.Second, s.membersAt("new", 7, 1, "new"))
	if !slices.Equal(s.core.Store(), []ids.Address{"new"}) {
		t.Errorf("the client looks for the store at %v", s.core.Store())
	}
}

func TestClientThatWasNeverCalledFollowsAliasesThoughOneIsSilent(t *testing.T) {
	if knownbug.Expect(t, `still looks for the store at`) {
		return
	}
	s := newFixture(t, Config{Store: []ids.Address{"a", "b", "c", "dead"}})
	s.idle(time.Minute, func(to ids.Address, r wire.Request) {
		switch {
		case to == "dead":
		case r.Cluster != 7:
			s.reply(r, wire.Reply{Verdict: wire.WrongCluster, Cluster: 7})
		default:
			s.membersAt(to, 7, 1, "new")(to, r)
		}
	})
	if !slices.Contains(s.core.Store(), "new") {
		t.Errorf("the client still looks for the store at %v", s.core.Store())
	}
}

// A stranger has one alias while the client's own cluster is down. It moves away, and that cluster returns. The first call
// then meets a stall.
func TestClientThatWasNeverCalledFollowsNoStranger(t *testing.T) {
	const ours, theirs = 7, 9
	s := newFixture(t, Config{Store: []ids.Address{"a", "b", "c"}})
	answer := func(clusters map[ids.Address]ids.ClusterID) func(ids.Address, wire.Request) {
		return func(to ids.Address, r wire.Request) {
			switch cluster := clusters[to]; {
			case cluster == 0:
			case r.Cluster != cluster:
				s.reply(r, wire.Reply{Verdict: wire.WrongCluster, Cluster: cluster})
			case r.Mode == wire.Locate && cluster == theirs:
				s.membersAt(to, theirs, 1, "new")(to, r)
			default:
				s.reply(r, wire.Reply{Verdict: wire.UnknownTenant, Cluster: cluster, Membership: 1})
			}
		}
	}
	s.idle(time.Minute, answer(map[ids.Address]ids.ClusterID{"a": theirs, "new": theirs}))
	s.idle(time.Minute, answer(map[ids.Address]ids.ClusterID{"a": ours, "b": ours, "c": ours, "new": theirs}))
	s.call(1)
	s.live(3*time.Second, answer(map[ids.Address]ids.ClusterID{"new": theirs}))
	if s.core.Cluster() == theirs {
		t.Error("the client has gone over to the stranger")
	}
}

// The client knows no live member. Its last server is a thief, which takes care to answer after the honest one.
func TestThiefsListOfMembersDisplacesNoHonestServers(t *testing.T) {
	s := begin(t)
	for range 5 {
		s.pass(2 * time.Second)
		s.take()
		s.core.FindMembers(s.at, 1)
		s.flush()
		for _, send := range s.take() {
			member := map[ids.Address]ids.Address{"standby": "live", "primary": "invented"}[send.To]
			s.reply(send.Requests[0], wire.Reply{Verdict: wire.Redirected, Route: routeTo(1, member)})
		}
		if !slices.Contains(s.core.Store(), "live") {
			t.Fatalf("the client looks for the store at %v", s.core.Store())
		}
	}
}

// After an outage, a patient crowd sent the servers a tenth more requests, only to ask for the addresses of members that were answering.
func TestClientAsksNoServerForTheMembersWhileTheyAnswer(t *testing.T) {
	s := begin(t)
	s.call(1)
	questions := 0
	for range 20 {
		var queued []wire.Request
		s.live(1500*ms, func(to ids.Address, r wire.Request) {
			switch {
			case to == "store":
				questions++
				s.redirect(r, 10, "primary", "standby")
			case r.Mode == wire.Locate:
				t.Fatalf("it asks %s", to)
			default:
				queued = append(queued, r)
			}
		})
		for _, r := range queued {
			s.core.Receive(s.at, &wire.Reply{ID: r.ID, Verdict: wire.Parked, Reason: wire.NoLease}, false)
			s.flush()
		}
	}
	if questions < 5 {
		t.Errorf("the store got only %d questions, so the test has missed its point", questions)
	}
}
