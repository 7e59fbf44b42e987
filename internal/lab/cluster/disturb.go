package cluster

import (
	"context"
	"errors"
	"fmt"
	"strconv"
)

// Disturb takes tenant 1 of a cluster with three groups through a kill, a pause, a move and a merge. After each step
// it calls check, which should wait until the application under test has made progress.
func (c *Cluster) Disturb(ctx context.Context, check func(after string)) error {
	run := func(args ...string) error {
		_, err := c.Run(ctx, args...)
		return err
	}
	steps := []func(Status) error{
		func(s Status) error {
			primary, leader := c.Process(s.GroupOf(1).Primary), c.Process(s.Store.Leader)
			primary.Kill()
			leader.Kill()
			check("the death of the primary and of the store's leader")
			return errors.Join(primary.Start(), leader.Start())
		},
		func(s Status) error {
			primary := c.Process(s.GroupOf(1).Primary)
			primary.Pause()
			check("a pause of the primary")
			primary.Resume()
			check("its waking")
			return nil
		},
		func(Status) error {
			err := run("tenant", "move", "1", "--to", "2")
			check("a move")
			return err
		},
		func(s Status) error {
			err := run("group", "merge", strconv.FormatUint(s.GroupOf(1).ID, 10), "--into", "3")
			check("a merge")
			return err
		},
	}
	for _, step := range steps {
		status, err := c.prepareStep(ctx)
		if err != nil {
			return err
		}
		check("an advance")
		if err := step(status); err != nil {
			return err
		}
	}
	return nil
}

// prepareStep waits until the cluster is whole, and pushes tenant 1 ahead so that no clock can hide a lost floor.
func (c *Cluster) prepareStep(ctx context.Context) (Status, error) {
	if err := c.WaitReady(ctx); err != nil {
		return Status{}, err
	}
	if _, err := c.PushAhead(ctx, 1); err != nil {
		return Status{}, err
	}
	return c.WaitStatus(ctx, func(s Status) error {
		if s.Store.Leader == "" || s.GroupOf(1).Primary == "" {
			return fmt.Errorf("the store's leader is %q, and tenant 1's primary %q", s.Store.Leader, s.GroupOf(1).Primary)
		}
		return nil
	})
}
