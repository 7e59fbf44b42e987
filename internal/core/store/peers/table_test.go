package peers

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

const ownNonce = 1

// store is the table of member "a", whose peers are scripted.
type store struct{ Table }

func newStore() *store {
	s := new(store)
	s.Advance(clock.Instant(time.Hour))
	s.Set("a", []ids.Address{"a", "b", "c", "d", "newcomer"}, func(a ids.Address) bool { return a != "newcomer" })
	return s
}

func (s *store) pass(d time.Duration) { s.Advance(s.now.Add(d)) }

// hear delivers a heartbeat that echoes what this member sent a round trip ago, and says whom its sender hears directly.
func (s *store) hear(from ids.Address, roundTrip time.Duration, direct ...ids.Address) (fresh bool) {
	heartbeat := &msg.Heartbeat{
		Origin: msg.Origin{Nonce: 2, Sent: s.now}, Echoes: []msg.Origin{{Nonce: ownNonce, Sent: s.now.Add(-roundTrip)}}, Direct: direct,
	}
	return s.Accept(s.At(from), heartbeat, Echoed(heartbeat, ownNonce))
}

func TestOnlyAFreshHeartbeatMakesAMemberReachableAndOnlyForAWhile(t *testing.T) {
	s := newStore()
	ofEarlierStart := &msg.Heartbeat{Echoes: []msg.Origin{{Nonce: ownNonce + 1, Sent: s.now}}}
	if s.hear("b", time.Second) || s.Accept(s.At("b"), ofEarlierStart, Echoed(ofEarlierStart, ownNonce)) || s.ReachableAt("b") {
		t.Fatal("a delayed heartbeat, or one for an earlier start, was believed")
	}
	if !s.hear("b", time.Millisecond) || s.hear("b", time.Millisecond) || !s.ReachableAt("b") {
		t.Fatal("a fresh heartbeat was not believed exactly once")
	}
	s.pass(ReachTimeout)
	if s.ReachableAt("b") {
		t.Error("a silent member is still reachable")
	}
}

func TestNewcomerIsHeardButNotCounted(t *testing.T) {
	s := newStore()
	s.hear("b", 0)
	s.hear("newcomer", 0)
	if got := s.Count(s.Reachable); got != 2 || s.Majority() != 3 || !s.ReachableAt("newcomer") {
		t.Errorf("%d members are reachable, and %d are a majority", got, s.Majority())
	}
}

func TestMessagesTakeADetourOnlyWhileTheDirectLinkIsBroken(t *testing.T) {
	s := newStore()
	s.hear("b", 0, "a", "c")
	for want, cHears := range map[*Peer][]ids.Address{s.At("c"): {"a", "b"}, s.At("b"): {"b"}, nil: {"d"}} {
		s.pass(time.Millisecond)
		s.hear("c", 0, cHears...)
		if got := s.NextHop(s.At("c")); got != want {
			t.Errorf("while c hears %v, the next hop to it is %+v", cHears, got)
		}
	}
}

func TestDistanceIsThatOfTheNearestMajorityAndAStallDoesNotChangeIt(t *testing.T) {
	const far = 900 * time.Millisecond
	s := newStore()
	run := func(d, toC time.Duration) {
		for range d / HeartbeatInterval {
			s.pass(HeartbeatInterval)
			s.hear("b", 0)
			s.hear("c", toC)
			s.hear("d", far)
		}
	}
	run(5*time.Second, 0)
	run(HeartbeatInterval, far)
	if s.Distance() != 0 || s.ReachableAt("d") {
		t.Errorf("with a majority nearby, the distance is %v, and the far member is reachable: %t", s.Distance(), s.ReachableAt("d"))
	}
	run(5*time.Second, far)
	if s.Distance() != far-nearRoundTrip || !s.ReachableAt("d") {
		t.Errorf("with half far away, the distance is %v, and they are reachable: %t", s.Distance(), s.ReachableAt("d"))
	}
}

// This member's clock stands still throughout.
func TestLeaderIsSilentByTheClocksOfAMajorityButNotByOneThatRaces(t *testing.T) {
	const timeout = 200 * time.Millisecond
	s := newStore()
	for _, other := range []ids.Address{"b", "c"} {
		if s.LeaderIsSilent(s.now, timeout) {
			t.Fatalf("the leader was given up before %s was heard", other)
		}
		for _, sent := range []clock.Instant{1, clock.Instant(1).Add(overdueFactor * timeout)} {
			s.KeepPaceWith(s.At(other), msg.Origin{Nonce: 2, Sent: sent}, s.now, false)
		}
	}
	if !s.LeaderIsSilent(s.now, timeout) {
		t.Error("a member with a frozen clock keeps its leader")
	}
}

func TestHeartbeatWaitsForItsIntervalUnlessItHasNews(t *testing.T) {
	s := newStore()
	s.SetOwn(new(msg.Heartbeat))
	if s.SetOwn(&msg.Heartbeat{SyncTime: 1}) || !s.SetOwn(&msg.Heartbeat{Suspects: []ids.Incarnation{1}}) {
		t.Error("a heartbeat without news was sent early, or a suspect had to wait")
	}
	s.pass(HeartbeatInterval)
	if !s.SetOwn(&msg.Heartbeat{Suspects: []ids.Incarnation{1}}) {
		t.Error("a heartbeat that is due was not sent")
	}
}
