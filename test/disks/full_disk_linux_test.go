package disks

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

func TestLeaderWithAFullDiskGivesWayAndRecovers(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	full := r.Leader()
	free := r.FillDisks(full)

	r.PushGroupAhead(1)
	r.Primary(1).Kill()
	r.ServesAll()

	free()
	r.Must(full.WaitReady(rig.Deadline(t, rig.Patience)))
	rig.Without(r.Members(), full)[0].Kill() // Now no entry commits without the recovered member.
	r.PushGroupAhead(1)
}

func TestNothingIsAcknowledgedOrLostWhileEveryDiskIsFull(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.PushGroupAhead(1)

	r.Outage(func() {
		free := r.FillDisks(r.Members()...)
		if _, err := r.Run(rig.Deadline(t, rig.LongLease), "tenant", "create", "1000"); err == nil {
			t.Error("a tenant was created though no disk could hold it")
		}
		free()
	})
	r.ServesAll()
	r.PushGroupAhead(1)

	r.Outage(func() { // What the failed writes left on disk must be readable.
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.Must(p.Start())
		}
	})
}

// No member can tell whether the revocation is committed, and clients need to hear which keys are revoked.
func TestStuckRevocationStopsOnlyTheThief(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	thief := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	refuses := func(p *cluster.Process) bool {
		return rig.TryHTTP(t, thief, p.Address, rig.TakeTimestamp) == http.StatusForbidden
	}
	if refuses(r.Primary(1)) {
		t.Fatal("the thief is refused before the revocation")
	}

	free := r.FillDisks(rig.Without(r.Members(), r.Leader())[:2]...)
	if _, err := r.Run(rig.Deadline(t, rig.Promise), "cert", "revoke", rig.CertificateIn(thief.Dir())); err == nil {
		t.Fatal("the revocation was confirmed though only half of the disks could hold it")
	}
	time.Sleep(ticket.CurrentFor + ticket.CheckLife) // No answer to an earlier check counts after that.
	r.ServesAll()
	for _, p := range r.Servers() {
		if !refuses(p) {
			t.Errorf("%v does not refuse the thief", p)
		}
	}
	free()
	r.Must(r.WaitReady(rig.Deadline(t, rig.Patience)))
}

func TestStuckRemovalStopsNoClientThoughAnotherMemberIsDead(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	full := rig.Without(r.Members(), r.Leader())[:2]
	free := r.FillDisks(full[0])
	_, err := full[1].FillDisk()
	r.Must(err)
	time.Sleep(3 * time.Second) // By now all four count as healthy, since no majority has quicker disks.
	if _, err := r.Run(rig.Deadline(t, rig.LongLease), "member", "remove", string(full[0].Address)); err == nil {
		t.Fatal("the removal was confirmed though only half of the disks could hold it")
	}
	full[1].Kill()
	time.Sleep(ticket.CurrentFor + ticket.CheckLife) // No answer to an earlier check counts after that.
	r.ServesAll()

	free() // If the removal took effect now, it would leave three seats with a dead member.
	r.PushGroupAhead(1)
	r.Primary(1).Kill()
	r.ServesAll()
}

func TestMembersStartInTurnThoughHalfOfTheDisksAreFull(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	leader := r.Leader()
	followers := rig.Without(r.Members(), leader)
	free := r.FillDisks(followers[:2]...)
	for _, p := range []*cluster.Process{followers[2], leader} {
		p.Kill()
		r.Must(p.Start())
		rig.AwaitLog(t, p, "granting leases meanwhile")
		time.Sleep(3 * time.Second) // Every server must complete a round or two before this member counts.
	}
	time.Sleep(ticket.CurrentFor + ticket.CheckLife) // No answer to an earlier check counts after that.
	r.ServesAll()
	free()
	r.Must(r.WaitReady(rig.Deadline(t, rig.Patience)))
}

// Between a fence and its carry lie a few milliseconds, too few for a load to hit.
// Full disks stretch them: leases go on, but the carry cannot commit.
func TestNobodyServesATenantBetweenFenceAndCarry(t *testing.T) {
	const moving, staying = 1, 4
	r := rig.StartTransfers(t, rig.Shape{})
	source, target := r.Primary(rig.GroupA), r.Primary(rig.GroupB)
	// Each request asks for the server's own answer. A server would keep an HTTP request for seconds, and forward it.
	served := func(p *cluster.Process, tenant uint64) bool {
		stream, sent := r.OpenStream(p), bench.Now()
		r.Must(stream.Send(&tsov1.ReserveStreamRequest{Tenant: tenant, Count: 1, Mode: tsov1.Mode_MODE_DIRECT}))
		reply, err := stream.Recv()
		r.Must(err)
		if reply.Verdict != tsov1.Verdict_VERDICT_ISSUED {
			return false
		}
		r.Record(history.Call{Client: rig.ProbeClient, Tenant: tenant, Sent: sent, First: reply.First, Count: 1})
		return true
	}
	source.Pause()
	moved := r.Begin("tenant move %d --to %d", moving, rig.GroupB)
	r.AwaitTransfer(rig.GroupA, "sealed")

	free := r.FillDisks(r.Members()...)
	source.Resume()
	rig.Eventually(t, "the source stops serving the moving tenant, and only that", func() bool {
		return served(source, staying) && !served(source, moving) && served(source, staying)
	})
	if served(target, moving) {
		t.Error("the target served the tenant before the carry")
	}
	// Nor may any server get a timestamp by forwarding. Waiting for their refusals would keep the disks full for seconds.
	var asking sync.WaitGroup
	var freed atomic.Bool
	for _, p := range r.Servers() {
		statuses := r.QueueAt(p, []uint64{moving})
		asking.Go(func() {
			if statuses()[0] == http.StatusOK && !freed.Load() {
				t.Errorf("%v served the tenant over HTTP before the carry", p)
			}
		})
	}
	defer asking.Wait()
	time.Sleep(500 * time.Millisecond) // A forwarder has asked the primary and both standbys by then.

	freed.Store(true)
	free()
	moved()
	r.ExpectIn(rig.GroupB, moving)
}
