package control

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// MustBeNew and MustExist would fail a change that took effect twice, and each read follows a change that is complete.
func TestEachChangeTakesEffectOnceThroughChangesOfLeader(t *testing.T) {
	rig.LongTest(t)
	const workers = 4
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Idle: true})
	c := newClient(r)
	live := func(tenant tso.TenantID) {
		ctx, only := rig.Deadline(t, rig.Patience), []tso.TenantID{tenant}
		made, err := c.CreateTenants(ctx, admin.CreateOptions{MustBeNew: true}, tenant)
		if err != nil || !slices.Equal(made.Created, only) {
			t.Errorf("creating tenant %d gave %+v, %v", tenant, made, err)
		}
		if _, err := c.Tenant(ctx, tenant); err != nil {
			t.Errorf("after its creation: %v", err)
		}
		issued, err := r.Library.Next(ctx, tenant)
		if err != nil {
			t.Error(err)
		}
		gone, err := c.DeleteTenants(ctx, admin.DeleteOptions{MustExist: true}, tenant)
		if err != nil || !slices.Equal(gone.Deleted, only) || gone.Bound < issued {
			t.Errorf("deleting tenant %d, which had %d, gave %+v, %v", tenant, issued, gone, err)
		}
		_, err = c.Tenant(ctx, tenant)
		fails(t, err, admin.ErrNotFound, "")
	}

	var lives [workers]atomic.Uint64
	var working sync.WaitGroup
	defer working.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range uint64(workers) {
		working.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); lives[i].Add(1) {
				live(tso.TenantID(1000 + lives[i].Load()*workers + i))
			}
		})
	}
	allGoOn := func() {
		for i := range lives {
			enough := lives[i].Load() + 2
			rig.Eventually(t, "every worker goes on", func() bool { return t.Failed() || lives[i].Load() >= enough })
		}
	}
	for range 2 {
		allGoOn()
		leader := r.Leader()
		leader.Kill()
		allGoOn()
		r.Restart(leader)
		r.HasVoters(4)

		leader = r.Leader()
		leader.Pause()
		allGoOn()
		leader.Resume()
	}
}

func TestWithoutALeaderOnlyTheStatusIsAnswered(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	c, dead := newClient(r), r.Members()[:2]
	r.Outage(func() {
		rig.KillAll(dead)
		equal(t, assert.Must(c.Status(rig.Deadline(t, rig.Patience))).Unconfirmed, true)
		_, err := c.Tenant(rig.Deadline(t, 2*time.Second), 555)
		fails(t, err, context.DeadlineExceeded, "")
		fails(t, c.PauseBalancer(rig.Deadline(t, time.Second)), context.DeadlineExceeded, "may still take effect")
		r.Restart(dead...)
	})
	equal(t, assert.Must(c.Tenant(rig.Deadline(t, rig.Patience), 1)).Group, 1)
}

func TestAProgramOutlivesEveryAddressThatItWasGiven(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	first := r.Members()[0]
	c := assert.Must(admin.New([]string{first.Address}))
	defer c.Close()
	newcomer := r.StartMember()
	r.Must(newcomer.Start())
	ctx := rig.Deadline(t, 2*rig.Patience)
	fails(t, c.RemoveMembers(ctx, admin.MemberOptions{}, r.Store()[:2]...), admin.ErrRefused, "the fewest")
	r.Must(c.ReplaceMember(ctx, admin.MemberOptions{}, first.Address, newcomer.Address))
	first.Kill()

	r.Must(c.PauseBalancer(ctx))
	var members []string
	for _, m := range assert.Must(c.Status(ctx)).Members {
		members = append(members, m.Address)
	}
	if !slices.Contains(members, newcomer.Address) || slices.Contains(members, first.Address) {
		t.Errorf("the members are %v", members)
	}
}

// The client's first look at the store finds no leader, and so does not show it the cluster.
func TestAProgramKeepsToTheClusterThatItHasChanged(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	c, dead := newClient(r), r.Members()[:2]
	r.Outage(func() {
		rig.KillAll(dead)
		equal(t, assert.Must(c.Status(rig.Deadline(t, rig.Patience))).Unconfirmed, true)
		r.Restart(dead...)
	})
	r.Must(c.PauseBalancer(rig.Deadline(t, rig.Patience)))

	r.Tenants = nil
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
		r.Must(member.Start())
	}
	for _, member := range r.Members() {
		r.Must(member.WaitReady(rig.Deadline(t, rig.Patience)))
	}
	r.Must(newClient(r).PauseBalancer(rig.Deadline(t, rig.Patience)))
	fails(t, c.ResumeBalancer(rig.Deadline(t, rig.Patience)), admin.ErrUnreachable, "cluster")
}
