package test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// These tests use the theft of stolen_server_test.go.

// madeUp is a milestone that the cluster lacks, as a thief with a server's key could make it.
var madeUp = ids.MilestoneOf(5, endOfTime)

// signed returns a milestone that the cluster lacks, as it would be had the cluster's disks gone on to make that change.
func (s *theft) signed(number uint64) ids.Milestone {
	leader := s.leader()
	leader.Pause()
	defer leader.Resume()
	return replayDisk(s.t, leader.DataDir).MilestoneKey.Sign(ids.MilestoneOf(number, endOfTime))
}

// serveFromAnotherHistory gives each client one value in each of some replies. It does so in the server's place, which it
// then leaves.
func (s *theft) serveFromAnotherHistory(replies []wire.Reply, clients ...map[string]*tso.Client) {
	for _, other := range without(s.Servers(), s.server) { // No standby may answer first.
		other.Pause()
		defer other.Resume()
	}
	s.server.Kill()
	var reply atomic.Pointer[wire.Reply]
	reply.Store(&replies[0])
	answer := func(wire.Request) wire.Reply { return *reply.Load() }
	defer s.answerAt(s.server.Address, answer).Close()
	_, streams := answerStreamsAt(s.t, s.key, s.server.Address, answer)
	defer streams.Stop()
	for _, next := range replies {
		reply.Store(&next)
		for _, some := range clients {
			for name, client := range some {
				if got, err := client.Next(deadline(s.t, promise), 1); got != tso.Timestamp(next.First) {
					s.t.Fatalf("the client of %s got %d, %v, and not the stand-in's value", name, got, err)
				}
			}
		}
	}
}

func TestStolenServerCannotPlantAMilestoneForGood(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	s.plant(madeUp)
}

// A thief that has once had a member's key or disk can sign. To the client, that looks like the next test.
func TestThiefWithAMembersLogCannotPlantAMilestoneForGood(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `deadline exceeded`) {
		return
	}
	s := stealServer(t, cluster.Config{Lease: longLease})
	s.plant(s.signed(5))
}

func (s *theft) plant(milestone ids.Milestone) {
	busy, idle := s.eachTransport(), s.eachTransport()
	s.serveFromAnotherHistory([]wire.Reply{{Verdict: wire.Issued, First: 1, Milestone: milestone}}, busy, idle)
	for _, client := range busy {
		defer keepCalling(client)()
	}
	s.revoke()
	for _, clients := range []map[string]*tso.Client{busy, idle} {
		for _, client := range clients {
			s.expectTrueValue(client)
		}
	}
}

// From here on, the stand-in is an honest server of the real store, which has changed its members and advanced the tenant.
// The cluster plays a second store.

func TestClientStaysOutOfASecondStoreThatRevokesTheServerWhichServedIt(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	s.stayOutOfASecondStore(s.revoke, s.realValue())
}

func TestOneValueKeepsAClientUnderTLSOutOfASecondStore(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	s.stayOutOfASecondStore(func() { s.restart(s.server) }, s.realValue())
}

func TestClientStaysOutOfASecondStoreInWhichAKeyIsRevoked(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	s.stayOutOfASecondStore(func() {
		s.restart(s.server)
		s.run("cert revoke %s", certificateIn(certificatesOf(without(s.Servers(), s.server)[0])))
	}, s.realValue())
}

// Both stores list the key. The client has only just heard of it.
func TestOldRevocationDoesNotUndoAForwardedMilestone(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	s.run("cert revoke %s", certificateIn(assert.Must(s.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"}))))
	time.Sleep(promise) // The time in which a revocation takes effect, and the tickets' secrets are replaced.
	s.secrets = s.rig.secrets(s.key)
	forwarded := s.realValue()
	forwarded.Forwarded = true
	s.stayOutOfASecondStore(func() { s.restart(s.server) }, forwarded)
}

// After the real value, the server's key is stolen.
func TestFalseMilestoneDoesNotDisplaceATrueOne(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	real := s.realValue()
	s.stayOutOfASecondStore(s.revoke, real, wire.Reply{Verdict: wire.Issued, First: real.First + 1, Milestone: madeUp})
}

func (s *theft) realValue() wire.Reply {
	return wire.Reply{Verdict: wire.Issued, First: stamp.Timestamp(s.last) + stamp.Span(time.Hour), Milestone: s.signed(4)}
}

// stayOutOfASecondStore has the stand-in give some replies. Then meanwhile must start the server again.
func (s *theft) stayOutOfASecondStore(meanwhile func(), replies ...wire.Reply) {
	clients := s.eachTransport()
	s.serveFromAnotherHistory(replies, clients)
	meanwhile()
	s.expectTrueValue(s.client)
	for name, client := range clients {
		if got, err := client.Next(deadline(s.t, promise), 1); err == nil {
			s.t.Errorf("the client of %s went back to %d from %d", name, got, replies[0].First)
		}
	}
}

// The client starts after the revocation, and at first hears only the thief, who can sign.
func TestRevokedMemberCannotPlantAMilestoneInANewClient(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `10 s after the other members returned: .*deadline exceeded`) {
		return
	}
	r, member, key, dir := stealMember(t)
	honest, own := without(r.Members(), member), uint64(r.ownCluster())
	list := wire.Reply{Verdict: wire.Redirected, Membership: 99, Milestone: (&theft{rig: r}).signed(99)}
	list.Route = wire.Route{Seen: endOfTime, Members: []ids.Address{ids.Address(member.Address)}}
	var planted atomic.Bool
	answerStreamsAt(t, key, member.Address, func(request wire.Request) wire.Reply {
		if request.Milestone == list.Milestone {
			planted.Store(true)
		}
		return list
	})
	client := r.dial(tso.WithCertificates(dir), tso.WithStreamsOnly(), tso.WithCluster(own))
	for _, p := range honest {
		p.Pause()
	}
	client.Next(deadline(t, promise), 1)
	for _, p := range honest {
		p.Resume()
	}
	if !planted.Load() {
		t.Fatal("no request has carried the thief's milestone")
	}
	if _, err := client.Next(deadline(t, promise), 1); err != nil {
		t.Errorf("10 s after the other members returned: %v", err)
	}
}
