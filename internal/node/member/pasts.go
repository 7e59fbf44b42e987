package member

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

// The leader takes over another cell's pasts before it removes that cell, and when the cell says that it has been emptied, since it
// may be switched off first. See cells/pasts.go.

var errTellsNoPasts = errors.New("it runs release 0.4.0")

// inheritance says how much of a cell's pasts to take.
type inheritance int

const (
	justLook inheritance = iota
	ifEmpty
	evenIfOccupied
)

// unreachedError is another cell's failure to answer, as opposed to this store's to act.
type unreachedError struct{ error }

func (e unreachedError) Unwrap() error { return e.error }

// inherit takes over a cell's pasts, and returns how many tenants it has. Meanwhile that cell can create none: see answerProbe.
func (n *Node) inherit(ctx context.Context, from ids.ClusterID, how inheritance) (tenants uint64, _ error) {
	n.Do(func(clock.Instant) { n.cells.inheriting[from]++ })
	defer n.Do(func(clock.Instant) { n.cells.inheriting[from]-- })
	var logs bool
	peer, err := n.connectTo(from, func(c *catalog.Catalog) { logs = c.Version >= version.InheritedPasts && how != justLook })
	if err != nil {
		return 0, err
	}
	defer peer.disconnect()
	for next := (&cells.PastsFrom{Tenant: 1}); next != nil; {
		answer, err := peer.ask(ctx, cells.Call{Pasts: next})
		if err == nil && answer.Pasts == nil {
			err = errTellsNoPasts
		}
		if err != nil {
			return 0, unreachedError{err}
		}
		tenants, next = max(tenants, answer.Pasts.Tenants), answer.Pasts.Next
		if tenants > 0 && how != evenIfOccupied {
			return tenants, nil
		}
		if !logs {
			return tenants, n.Read(func(c *catalog.Catalog) *catalog.Error { return c.CheckCanInherit(answer.Pasts) })
		}
		if err := n.takePasts(ctx, catalog.CellOperands{Pasts: answer.Pasts}); err != nil {
			return 0, err
		}
	}
	err = n.redirect(ctx, peer)
	if err != nil || tenants > 0 {
		return tenants, err
	}
	return 0, n.takePasts(ctx, catalog.CellOperands{Pasts: new(cells.Pasts), To: peer.at, EmptiedAt: peer.Traffic()})
}

// redirect asks a cell what has become of the tenants that went there.
func (n *Node) redirect(ctx context.Context, peer *peer) error {
	sent := func(func(ids.TenantID) bool) {}
	n.Do(func(clock.Instant) { sent = n.member.Catalog().SentTo(peer.at) })
	return peer.lookUp(ctx, cells.Call{}, sent, func(answer *cells.Answer) error {
		operands := catalog.CellOperands{Pasts: new(cells.Pasts), To: peer.at}
		n.Do(func(clock.Instant) { operands.Adopted = n.member.Catalog().Redirections(answer) })
		if len(operands.Adopted) == 0 {
			return nil
		}
		return n.takePasts(ctx, operands)
	})
}

// dropReplaced asks a cell which of the withheld tenants had been deleted, and their IDs given to tenants of its own.
func (n *Node) dropReplaced(ctx context.Context, cell ids.ClusterID) error {
	var tenants iter.Seq[ids.TenantID]
	peer, err := n.connectTo(cell, func(c *catalog.Catalog) { tenants = c.WithheldToMend() })
	if err != nil {
		return err
	}
	defer peer.disconnect()
	err = peer.lookUp(ctx, cells.Call{Restored: true}, tenants, func(answer *cells.Answer) error {
		var operands *catalog.CellOperands
		n.Do(func(clock.Instant) { operands = n.member.Catalog().MendWithheld(peer.at, answer) })
		if operands == nil {
			return nil
		}
		return n.takePasts(ctx, *operands)
	})
	if errors.Is(err, cells.ErrWithholding) { // It is sure of no ID.
		return nil
	}
	return err
}

func (n *Node) takePasts(ctx context.Context, operands catalog.CellOperands) error {
	_, err := n.Submit(ctx, catalog.Operation{Kind: catalog.Exchange, Cell: &operands})
	return err
}

// askToRetire reports whether a cell agrees to take no tenant. See cells/retirement.go.
func (n *Node) askToRetire(ctx context.Context, cell ids.ClusterID) (agrees bool, _ error) {
	var keeps, bystander bool
	peer, err := n.connectTo(cell, func(c *catalog.Catalog) {
		keeps, bystander = c.Version >= version.InheritedPasts, c.Cells.IsBystander()
	})
	if err != nil {
		return false, err
	}
	defer peer.disconnect()
	if !keeps {
		return false, nil
	}
	answer, err := peer.ask(ctx, cells.Call{Retire: true, Bystander: bystander})
	if answer == nil { // One that objects may still tell its pasts.
		return false, unreachedError{err}
	}
	return err == nil && !answer.Declines, nil
}

// retire asks for a cell's promise and then for its pasts, so that those are its last. It returns how many tenants the cell has.
func (n *Node) retire(ctx context.Context, cell ids.ClusterID, removal *catalog.Operation) (tenants uint64, err error) {
	removal.Cell.Retired, err = n.askToRetire(ctx, cell)
	if err != nil {
		return 0, err
	}
	if removal.Force {
		return n.inherit(ctx, cell, evenIfOccupied)
	}
	return n.inherit(ctx, cell, ifEmpty)
}

// PrepareRemoval implements api.Cells.
func (n *Node) PrepareRemoval(ctx context.Context, op *catalog.Operation, dryRun bool) error {
	var cell cells.Cell
	err := n.Read(func(c *catalog.Catalog) *catalog.Error {
		if at, found := c.Cells.Named(op.Cell.Name); found && at != cells.Here && len(c.Groups) > 0 && !c.Carries(*op) {
			cell = c.Cells.Cells[at]
		}
		return nil
	})
	owesAnswer := len(cell.Leaving) > 0 || cell.AskFrom != 0 // The catalog refuses that in its own words.
	if err != nil || cell.ID == 0 || !op.Force && (cell.Standing == cells.Removed && !cell.RunsOn || owesAnswer) {
		return err
	}
	if _, err := n.Plan(*op); err != nil { // A command that is refused must not retire the cell.
		return err
	}
	began := clock.Now()
	var tenants uint64
	if dryRun || !op.Force {
		tenants, err = n.inherit(ctx, cell.ID, justLook)
	}
	if !dryRun && err == nil && tenants == 0 {
		tenants, err = n.retire(ctx, cell.ID, op)
	}
	op.Cell.RunsOn, op.Cell.Lost = tenants > 0, err != nil
	_, unreached := errors.AsType[unreachedError](err)
	_, refused := errors.AsType[*catalog.Error](err)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case op.Force && (unreached || refused):
	case unreached || err == nil && tenants > 0 && !op.Force:
		return catalog.RefuseRemoval(cell.Contact, tenants, err)
	case err != nil:
		return err
	}
	if dryRun {
		return nil
	}
	return n.awaitUsualLead(ctx, *op, began)
}

// awaitUsualLead returns once a new tenant starts above the timestamps that another cell had given by some time, with no advance.
func (n *Node) awaitUsualLead(ctx context.Context, op catalog.Operation, since clock.Instant) error {
	var wait time.Duration
	n.Do(func(now clock.Instant) { wait = n.member.Catalog().UsualLeadWait(op) - now.Sub(since) })
	dial.Sleep(ctx, wait)
	return ctx.Err()
}

// HandOver implements api.Cells.
func (n *Node) HandOver(ctx context.Context) error {
	var others []cells.Contact
	n.Do(func(clock.Instant) { others = n.member.Catalog().Cells.Others() })
	errs := make([]error, len(others))
	var telling sync.WaitGroup
	for i, cell := range others {
		telling.Go(func() {
			peer, err := n.connectTo(cell.ID, func(*catalog.Catalog) {})
			if err == nil {
				defer peer.disconnect()
				_, err = peer.ask(ctx, cells.Call{Emptied: true})
			}
			if err != nil {
				errs[i] = fmt.Errorf("cell %s: %w", cell.Label(), err)
			}
		})
	}
	telling.Wait()
	return errors.Join(errs...)
}

// answerEmptied takes over the pasts of a cell that says that it has been emptied. That goes on though the caller gives up.
func (n *Node) answerEmptied(call *cells.Call) (*cells.Answer, error) {
	answer, err := n.answerProbe(n.Running, &cells.Call{Header: call.Header, To: call.To})
	if err != nil || answer.Problem != "" {
		return answer, err
	}
	if _, err := n.inherit(n.Running, call.Header[0].ID, ifEmpty); err != nil {
		answer.Problem = err.Error()
	}
	return answer, nil
}
