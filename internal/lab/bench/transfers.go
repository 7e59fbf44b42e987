package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	singleMoves      = 20
	singleMovePause  = 100 * time.Millisecond
	movers           = 8
	drainedPrimaries = 120
	mergesAtOnce     = 500
)

func (t *trial) move(ctx context.Context, tenant, to uint64) error {
	move := &tsov1.MoveTenants{Tenants: []uint64{tenant}, To: to}
	return t.atOnce(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MoveTenants{MoveTenants: move}})
}

// moveOne moves the busiest tenant back and forth between its own group and the group of the busiest tenant on
// another server. Both tenants ask so often that any pause shows in their waits.
func moveOne(ctx context.Context, t *trial) error {
	status, err := t.cluster.Status(ctx)
	if err != nil {
		return err
	}
	tenant := t.popular[0]
	home := status.GroupOf(tenant)
	i := slices.IndexFunc(t.popular, func(other uint64) bool { return status.GroupOf(other).Primary != home.Primary })
	if i < 0 {
		return errors.New("this trial needs load on two servers")
	}
	ends := []cluster.Group{status.GroupOf(t.popular[i]), home}
	addAll(t.moved, tenant)
	addAll(t.targets, slices.Concat(ends[0].Tenants, ends[1].Tenants)...)
	if err := t.pushAhead(ctx, tenant); err != nil {
		return err
	}
	_, err = t.timed(ctx, func() error {
		for i := range singleMoves {
			if err := errors.Join(t.move(ctx, tenant, ends[i%2].ID), sleep(ctx, singleMovePause)); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// moveMany has a few operators each move one busy tenant from group to group, with one command for each move.
func moveMany(ctx context.Context, t *trial) error {
	if t.Groups < 2*movers || len(t.popular) < movers {
		return fmt.Errorf("this trial needs %d groups, and load on %d tenants", 2*movers, movers)
	}
	tenants := t.popular[:movers]
	addAll(t.moved, tenants...)
	if err := t.pushAhead(ctx, tenants...); err != nil {
		return err
	}
	var moves atomic.Int64
	took, err := t.timed(ctx, func() error {
		group, ctx := errgroup.WithContext(ctx)
		for i, tenant := range tenants {
			group.Go(func() error {
				for to := i; Now() < t.began+t.Duration; to = (to + movers) % t.Groups {
					if err := t.move(ctx, tenant, uint64(to+1)); err != nil {
						return err
					}
					moves.Add(1)
				}
				return nil
			})
		}
		return group.Wait()
	})
	t.found.add("moves_per_s", int(float64(moves.Load())/took.Seconds()))
	return err
}

// drain times the whole command, from the start of its process.
func drain(ctx context.Context, t *trial) error {
	if err := (Fault{Primaries: min(drainedPrimaries, t.Groups)}).prepare(ctx, t.cluster); err != nil {
		return err
	}
	status, err := t.cluster.Status(ctx)
	if err != nil {
		return err
	}
	server := busiest(status)
	if err := t.prepareSources(ctx, slices.DeleteFunc(status.Groups, func(g cluster.Group) bool { return g.Primary != server.Address })); err != nil {
		return err
	}
	took, err := t.timed(ctx, func() error {
		_, err := t.cluster.Run(ctx, "server", "drain", server.Address)
		return err
	})
	t.found.add("primaries", server.Primaries)
	t.found.addWait("took", took)
	return err
}

// merge sends mergesAtOnce merge commands at the same moment, spread over the given number of target groups.
func merge(ctx context.Context, t *trial, targets int) error {
	status, err := t.cluster.Status(ctx)
	if err != nil {
		return err
	}
	if len(status.Groups) < mergesAtOnce+targets {
		return fmt.Errorf("this trial needs %d groups", mergesAtOnce+targets)
	}
	// The first target group gets the busiest tenant, so that any pause of that group shows in the waits.
	hot := slices.IndexFunc(status.Groups, func(g cluster.Group) bool { return slices.Contains(g.Tenants, t.popular[0]) })
	status.Groups[hot], status.Groups[mergesAtOnce] = status.Groups[mergesAtOnce], status.Groups[hot]
	sources := status.Groups[:mergesAtOnce]
	var requests []*tsov1.ChangeRequest
	for i, source := range sources {
		target := status.Groups[mergesAtOnce+i%targets]
		addAll(t.targets, target.Tenants...)
		merge := &tsov1.MergeGroups{Sources: []uint64{source.ID}, Into: target.ID}
		requests = append(requests, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MergeGroups{MergeGroups: merge}})
	}
	if err := t.prepareSources(ctx, sources); err != nil {
		return err
	}
	took, err := t.timed(ctx, func() error { return t.atOnce(ctx, requests...) })
	t.found.add("merges", len(requests))
	t.found.addWait("took", took)
	return err
}

// prepareSources records that the groups' tenants will all be moved, and pushes each group ahead of real time.
func (t *trial) prepareSources(ctx context.Context, groups []cluster.Group) error {
	var oneOfEach []uint64
	for _, g := range groups {
		addAll(t.moved, g.Tenants...)
		oneOfEach = append(oneOfEach, g.Tenants[:min(len(g.Tenants), 1)]...)
	}
	return t.pushAhead(ctx, oneOfEach...)
}
