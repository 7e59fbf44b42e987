package test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// fillDisks makes the members' every write to a file fail, which needs no root.
// Before it gives the space back, free waits until each has logged the failure.
func (r *rig) fillDisks(members ...*cluster.Process) (free func()) {
	r.t.Helper()
	var frees []func() error
	for _, p := range members {
		free, err := p.FillDisk()
		r.must(err)
		frees = append(frees, free)
	}
	return func() {
		r.t.Helper()
		for i, p := range members {
			awaitLog(r.t, p, unix.EFBIG.Error())
			if !p.Running() {
				r.t.Fatalf("%v exited; it should wait for space", p)
			}
			r.must(frees[i]())
		}
	}
}

func TestLeaderWithAFullDiskGivesWayAndRecovers(t *testing.T) {
	r := start(t, shape{ahead: true})
	full := r.leader()
	free := r.fillDisks(full)

	r.pushAhead(1)
	r.primary(1).Kill()
	r.servesAll()

	free()
	r.must(full.WaitReady(deadline(t, patience)))
	without(r.Members(), full)[0].Kill() // Now no entry commits without the recovered member.
	r.pushAhead(1)
}

func TestNothingIsAcknowledgedOrLostWhileEveryDiskIsFull(t *testing.T) {
	r := start(t, shape{ahead: true})
	r.pushAhead(1)

	r.outage(func() {
		free := r.fillDisks(r.Members()...)
		if _, err := r.Run(deadline(t, longLease), "tenant", "create", "1000"); err == nil {
			t.Error("a tenant was created though no disk could hold it")
		}
		free()
	})
	r.servesAll()
	r.pushAhead(1)

	r.outage(func() { // What the failed writes left on disk must be readable.
		for _, p := range r.Processes() {
			p.Kill()
		}
		for _, p := range r.Processes() {
			r.must(p.Start())
		}
	})
}

// No member can tell whether the revocation is committed, and clients need to hear which keys are revoked.
func TestStuckRevocationStopsOnlyTheThief(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	thief := load(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	refuses := func(p *cluster.Process) bool {
		return tryHTTP(t, thief, p.Address, takeTimestamp) == http.StatusForbidden
	}
	if refuses(r.primary(1)) {
		t.Fatal("the thief is refused before the revocation")
	}

	defer r.fillDisks(without(r.Members(), r.leader())[:2]...)()
	if _, err := r.Run(deadline(t, promise), "cert", "revoke", certificateIn(thief.Dir())); err == nil {
		t.Fatal("the revocation was confirmed though only half of the disks could hold it")
	}
	time.Sleep(ticket.CurrentFor + ticket.CheckLife) // No answer to an earlier check counts after that.
	r.servesAll()
	for _, p := range r.Servers() {
		if !refuses(p) {
			t.Errorf("%v does not refuse the thief", p)
		}
	}
}

func TestStuckRemovalStopsNoClientThoughAnotherMemberIsDead(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	full := without(r.Members(), r.leader())[:2]
	defer r.fillDisks(full[0])()
	_, err := full[1].FillDisk()
	r.must(err)
	time.Sleep(3 * time.Second) // The leader proposes the removal only if it takes the members that stay for healthy.
	if _, err := r.Run(deadline(t, longLease), "member", "remove", string(full[0].Address)); err == nil {
		t.Fatal("the removal was confirmed though only half of the disks could hold it")
	}
	full[1].Kill()
	time.Sleep(ticket.CurrentFor + ticket.CheckLife) // No answer to an earlier check counts after that.
	r.servesAll()
}

func TestMembersStartInTurnThoughHalfOfTheDisksAreFull(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure})
	leader := r.leader()
	followers := without(r.Members(), leader)
	defer r.fillDisks(followers[:2]...)()
	for _, p := range []*cluster.Process{followers[2], leader} {
		p.Kill()
		r.must(p.Start())
		awaitLog(t, p, "granting leases meanwhile")
		time.Sleep(3 * time.Second) // Every server must complete a round or two before this member counts.
	}
	time.Sleep(ticket.CurrentFor + ticket.CheckLife) // No answer to an earlier check counts after that.
	r.servesAll()
}

// Between a fence and its carry lie a few milliseconds, too few for a load to hit.
// Full disks stretch them: leases go on, but the carry cannot commit.
func TestNobodyServesATenantBetweenFenceAndCarry(t *testing.T) {
	const moving, staying = 1, 4
	r := startTransfers(t, shape{})
	source, target := r.primary(groupA), r.primary(groupB)
	// Each request asks for the server's own answer. A server would keep an HTTP request for seconds, and forward it.
	served := func(p *cluster.Process, tenant uint64) bool {
		stream, sent := r.openStream(p), bench.Now()
		r.must(stream.Send(&tsov1.ReserveStreamRequest{Tenant: tenant, Count: 1, Mode: tsov1.Mode_MODE_DIRECT}))
		reply, err := stream.Recv()
		r.must(err)
		if reply.Verdict != tsov1.Verdict_VERDICT_ISSUED {
			return false
		}
		r.record(history.Call{Client: probeClient, Tenant: tenant, Sent: sent, First: reply.First, Count: 1})
		return true
	}
	source.Pause()
	moved := r.begin("tenant move %d --to %d", moving, groupB)
	r.awaitTransfer(groupA, "sealed")

	free := r.fillDisks(r.Members()...)
	source.Resume()
	eventually(t, "the source stops serving the moving tenant, and only that", func() bool {
		return served(source, staying) && !served(source, moving) && served(source, staying)
	})
	if served(target, moving) {
		t.Error("the target served the tenant before the carry")
	}
	// Nor may any server get a timestamp by forwarding. Waiting for their refusals would keep the disks full for seconds.
	var asking sync.WaitGroup
	var freed atomic.Bool
	for _, p := range r.Servers() {
		statuses := r.queueAt(p, []uint64{moving})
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
	r.expectIn(groupB, moving)
}
