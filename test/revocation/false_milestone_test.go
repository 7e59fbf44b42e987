package revocation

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
	"github.com/ledgerline/tso/test/rig"
)

// These tests use the theft of stolen_server_test.go.

// madeUp is a milestone that the cluster lacks, as a thief with a server's key could make it.
var madeUp = ids.MilestoneOf(5, rig.EndOfTime)

// signed returns a milestone that the cluster lacks, as it would be had the cluster's disks gone on to make that change.
func signed(s *rig.Theft, number uint64) ids.Milestone {
	leader := s.Leader()
	leader.Pause()
	defer leader.Resume()
	return rig.ReplayDisk(s.T, leader.DataDir).MilestoneKey.Sign(ids.MilestoneOf(number, rig.EndOfTime))
}

func TestStolenServerCannotPlantAMilestoneForGood(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	s.Plant(madeUp)
}

// A thief that has once had a member's key or disk can sign. To the client, that looks like the next test.
func TestThiefWithAMembersLogCannotPlantAMilestoneForGood(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `deadline exceeded`) {
		return
	}
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	s.Plant(signed(s, 5))
}

// From here on, the stand-in is an honest server of the real store, which has changed its members and advanced the tenant.
// The cluster plays a second store.

func TestClientStaysOutOfASecondStoreThatRevokesTheServerWhichServedIt(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	stayOutOfASecondStore(s, s.Revoke, realValue(s))
}

func TestOneValueKeepsAClientUnderTLSOutOfASecondStore(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	stayOutOfASecondStore(s, func() { s.Restart(s.Server) }, realValue(s))
}

func TestClientStaysOutOfASecondStoreInWhichAKeyIsRevoked(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	stayOutOfASecondStore(s, func() {
		s.Restart(s.Server)
		s.Operate("cert revoke %s", rig.CertificateIn(rig.CertificatesOf(rig.Without(s.Servers(), s.Server)[0])))
	}, realValue(s))
}

// Both stores list the key. The client has only just heard of it.
func TestOldRevocationDoesNotUndoAForwardedMilestone(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	s.Operate("cert revoke %s", rig.CertificateIn(assert.Must(s.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"}))))
	time.Sleep(rig.Promise) // The time in which a revocation takes effect, and the tickets' secrets are replaced.
	s.Secrets = s.Rig.Secrets(s.Key)
	forwarded := realValue(s)
	forwarded.Forwarded = true
	stayOutOfASecondStore(s, func() { s.Restart(s.Server) }, forwarded)
}

// After the real value, the server's key is stolen.
func TestFalseMilestoneDoesNotDisplaceATrueOne(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	real := realValue(s)
	stayOutOfASecondStore(s, s.Revoke, real, wire.Reply{Verdict: wire.Issued, First: real.First + 1, Milestone: madeUp})
}

func realValue(s *rig.Theft) wire.Reply {
	return wire.Reply{Verdict: wire.Issued, First: stamp.Timestamp(s.Last) + stamp.Span(time.Hour), Milestone: signed(s, 4)}
}

// stayOutOfASecondStore has the stand-in give some replies. Then meanwhile must start the server again.
func stayOutOfASecondStore(s *rig.Theft, meanwhile func(), replies ...wire.Reply) {
	clients := s.EachTransport()
	s.ServeFromAnotherHistory(replies, clients)
	meanwhile()
	s.ExpectTrueValue(s.Client)
	for name, client := range clients {
		if got, err := client.Next(rig.Deadline(s.T, rig.Promise), 1); err == nil {
			s.T.Errorf("the client of %s went back to %d from %d", name, got, replies[0].First)
		}
	}
}

// The client starts after the revocation, and at first hears only the thief, who can sign.
func TestRevokedMemberCannotPlantAMilestoneInANewClient(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `10 s after the other members returned: .*deadline exceeded`) {
		return
	}
	r, member, key, dir := stealMember(t)
	honest, own := rig.Without(r.Members(), member), uint64(r.OwnCluster())
	list := wire.Reply{Verdict: wire.Redirected, Membership: 99, Milestone: signed((&rig.Theft{Rig: r}), 99)}
	list.Route = wire.Route{Seen: rig.EndOfTime, Members: []ids.Address{ids.Address(member.Address)}}
	var planted atomic.Bool
	rig.AnswerStreamsAt(t, key, member.Address, func(request wire.Request) wire.Reply {
		if request.Milestone == list.Milestone {
			planted.Store(true)
		}
		return list
	})
	client := r.Dial(tso.WithCertificates(dir), tso.WithStreamsOnly(), tso.WithCluster(own))
	for _, p := range honest {
		p.Pause()
	}
	client.Next(rig.Deadline(t, rig.Promise), 1)
	for _, p := range honest {
		p.Resume()
	}
	if !planted.Load() {
		t.Fatal("no request has carried the thief's milestone")
	}
	if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
		t.Errorf("10 s after the other members returned: %v", err)
	}
}
