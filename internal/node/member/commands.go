package member

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/placement"
)

// This file takes operators' commands to the core, and waits for their outcomes.

// submission is the result of submitting a command: the catalog's outcome, or the reason that there is none.
type submission struct {
	outcome catalog.Outcome
	err     error
}

// conclude gives a result to the goroutine that submitted a request, if that goroutine is still waiting.
func (n *Node) conclude(request catalog.RequestID, result submission) {
	if waiter := n.submitted[request]; waiter != nil {
		delete(n.submitted, request)
		waiter <- result
	}
}

// Submit implements api.Store. While the catalog refuses the operation as busy, Submit repeats it until ctx ends.
func (n *Node) Submit(ctx context.Context, op catalog.Operation) (outcome catalog.Outcome, err error) {
	err = n.repeat.whileBusy(ctx, func(ctx context.Context) error {
		outcome, err = n.submit(ctx, func(now clock.Instant, request catalog.RequestID) error {
			if n.member.Leading() && len(n.member.Catalog().Cells.Cells) > 1 && op.Kind == catalog.Create {
				return errMustProbe
			}
			return n.member.Submit(now, request, op)
		})
		if err == errMustProbe {
			outcome, err = n.create(ctx, op)
		}
		return err
	})
	return outcome, err
}

// Rebalance implements api.Store.
func (n *Node) Rebalance(ctx context.Context, basis *ids.Position, dryRun bool) (done []catalog.Operation, err error) {
	if dryRun {
		n.awaitHealthyServers(ctx)
		if err := n.ConfirmLead(); err != nil {
			return nil, err
		}
		n.Do(func(now clock.Instant) { done, err = n.member.Rebalance(now, 0, nil) })
		return done, err
	}
	err = n.repeat.whileBusy(ctx, func(ctx context.Context) error {
		ops, err := n.rebalanceFully(ctx, basis)
		done = append(done, ops...)
		return err
	})
	return done, err
}

// rebalanceFully runs rounds of the balancer until one finds nothing to do.
func (n *Node) rebalanceFully(ctx context.Context, basis *ids.Position) (done []catalog.Operation, _ error) {
	for {
		n.awaitHealthyServers(ctx)
		var ops []catalog.Operation
		_, err := n.submit(ctx, func(now clock.Instant, request catalog.RequestID) (err error) {
			ops, err = n.member.Rebalance(now, request, basis)
			return err
		})
		done = append(done, ops...)
		if (err != nil && !isBusy(err)) || len(ops) == 0 {
			return done, err
		}
		if slices.ContainsFunc(ops, func(op catalog.Operation) bool { return op.Kind == catalog.Split }) {
			// Wait until the load of the new group has been measured. Before then, the group's server would look
			// idle.
			if !dial.Sleep(ctx, placement.MeasureTime) {
				return done, ctx.Err()
			}
		}
	}
}

// awaitHealthyServers waits until no server is degraded, for a second at most. Under a short lease one late renewal
// degrades a server for a moment, and a round that was planned just then would leave that server without its share.
func (n *Node) awaitHealthyServers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for degraded := true; degraded && dial.Sleep(ctx, lease.Min); {
		n.Do(func(clock.Instant) { degraded = len(n.member.DegradedServers()) > 0 })
	}
}

// submit calls start under the core's lock with a new request ID, and waits for the outcome of that request.
func (n *Node) submit(ctx context.Context, start func(clock.Instant, catalog.RequestID) error) (catalog.Outcome, error) {
	request, done := catalog.RequestID(entropy.Uint64()|1), make(chan submission, 1)
	n.Do(func(now clock.Instant) {
		n.submitted[request] = done
		if err := start(now, request); err != nil {
			n.conclude(request, submission{err: err})
		}
	})
	select {
	case <-ctx.Done():
		n.Do(func(clock.Instant) { delete(n.submitted, request) })
		return catalog.Outcome{}, ctx.Err()
	case result := <-done:
		if result.outcome.Err != nil {
			return catalog.Outcome{}, result.outcome.Err
		}
		return result.outcome, result.err
	}
}

// Overrule implements api.Store.
func (n *Node) Overrule(witnesses []ids.Address) {
	n.Do(func(now clock.Instant) { n.member.Overrule(now, witnesses) })
}

// OverruleFiles implements api.Store.
func (n *Node) OverruleFiles(servers []ids.Address) {
	n.Do(func(now clock.Instant) { n.member.OverruleFiles(now, servers) })
}

// Note implements api.Store.
func (n *Node) Note(e catalog.Event) {
	n.Do(func(now clock.Instant) { n.member.Note(now, e) })
}
