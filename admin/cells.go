package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// ErrMoved means that a change names a tenant which has been transferred to another cell. The message says which. Such an error
// matches ErrRefused too.
var ErrMoved = hedged.ErrMoved

// Cell is another cluster, to and from which tenants can be transferred.
type Cell struct {
	Name    string
	Members []string
	Trouble string // Why the latest call to it has failed, if it has.

	ToGo           int    // Tenants that are to go there, and have not arrived.
	Sent, Received uint64 // Since this cluster formed.
	Common         uint64 // IDs of which both cells have a tenant. A client of both gets tso.ErrNamesakes for those.
}

// Cells lists the other cells.
func (c *Client) Cells(ctx context.Context) ([]Cell, error) {
	status, err := callLeader(ctx, c, func(store hedged.Client) (report.Status, error) {
		store.LeaderOnly = true
		return store.Outline(ctx, report.Focus{})
	})
	return report.List(status.Cells, func(cell report.Cell) Cell {
		return Cell{cell.Name, convert.Strings[string](cell.Members), cell.Trouble, cell.Offered + cell.Leaving, cell.Sent, cell.Received, cell.Common}
	}), err
}

// AddCellOptions are the flags of `tso cell add`.
type AddCellOptions struct {
	// Authority is the contents of the other cell's ca.crt, if that is not this cluster's. That cell's members may then transfer
	// tenants, and do nothing else here. The cells are linked once each has been given the other's.
	Authority []byte
}

// AddCell tells the cluster of another cell, by the addresses of that one's store. It also renames a cell, or gives it new addresses.
func (c *Client) AddCell(ctx context.Context, options AddCellOptions, name string, members ...string) error {
	add := &tsov1.AddCell{Name: name, Addresses: members, Authority: options.Authority}
	if err := c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AddCell{AddCell: add}}); err != nil {
		return err
	}
	return c.noteLink(ctx, name, nil)
}

// RemoveCellOptions are the flags of `tso cell remove`.
type RemoveCellOptions struct {
	// Force vouches that the cell is gone for good. It is needed if that cell has tenants, or cannot be asked.
	Force bool
	// Above goes with Force, and vouches that none of the cell's tenants has passed it, deleted ones included. New tenants then
	// start above it. It is needed if the cell cannot be asked, and was below cluster version 6.
	Above tso.Timestamp
}

// RemoveCell takes over the pasts of the tenants that an empty cell has deleted, and ends all dealings with it. A restore then no
// longer waits for it.
func (c *Client) RemoveCell(ctx context.Context, options RemoveCellOptions, name string) error {
	remove := &tsov1.RemoveCell{Name: name, Force: options.Force, Above: uint64(options.Above)}
	return c.noteRemoval(ctx, name, options.Force, func() error {
		return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_RemoveCell{RemoveCell: remove}})
	})
}

// TransferOptions change what TransferTenants tells its caller.
type TransferOptions struct {
	// OnProgress, if set, is called about once a second while tenants are on their way.
	OnProgress func(Progress)
}

// Progress is how far the tenants of a TransferTenants have got.
type Progress struct {
	Arrived, ToGo int
	Stayed        []tso.TenantID // They will not get there.
	Delay         string         // What holds up the rest, if anything does.
}

// TransferTenants moves any number of tenants to another cell, with their limits, and returns once that cell serves them. Each
// waits for a moment, and goes on above all its timestamps.
//
// If the cell refuses some, the rest still go, and the error matches ErrRefused. If the context ends, the stores finish by themselves
// with the tenants that they have been told of, which is 100,000 at a time. CancelTransfer keeps those that have not left.
func (c *Client) TransferTenants(ctx context.Context, options TransferOptions, to string, tenants ...tso.TenantID) (Progress, error) {
	if to == "" {
		return Progress{}, errors.New("admin: name the cell to transfer the tenants to")
	}
	all := slices.Compact(slices.Sorted(slices.Values(numbers(tenants))))
	total, reason := Progress{ToGo: len(all)}, ""
	if err := c.noteLink(ctx, to, tenants); err != nil {
		return total, err
	}
	for part := range inParts(all) {
		if err := c.offer(ctx, to, part); err != nil {
			return total, err
		}
		unoffered := total.ToGo - len(part)
		if c.plan != nil {
			continue
		}
		before := total
		for underWay := true; underWay; {
			p, err := callLeader(ctx, c, func(store hedged.Client) (*tsov1.AwaitTransferResponse, error) {
				return store.AwaitTransfer(ctx, &tsov1.AwaitTransferRequest{Tenants: part, To: to})
			})
			if err != nil {
				return total, unfinished(err, total, unoffered)
			}
			if p.Delay == "" && total.ToGo == unoffered+int(p.UnderWay) { // A new leader may not have tried yet.
				p.Delay = total.Delay
			}
			total = Progress{
				Arrived: before.Arrived + int(p.Arrived), ToGo: unoffered + int(p.UnderWay), Delay: p.Delay,
				Stayed: slices.Concat(before.Stayed, convert.IDs[tso.TenantID](p.Stayed)),
			}
			if len(before.Stayed) == 0 {
				reason = p.Reason
			}
			underWay = p.UnderWay > 0
			if options.OnProgress != nil && total.ToGo > 0 {
				options.OnProgress(total)
			}
		}
	}
	if len(total.Stayed) > 0 {
		return total, hedged.Refusal(fmt.Sprintf("%s did not move, and %d did: %s", report.Some("tenant", total.Stayed), total.Arrived, reason))
	}
	return total, nil
}

func unfinished(err error, p Progress, unoffered int) error {
	if p.Delay != "" {
		err = fmt.Errorf("%w\nthe other cell holds it up: %s", err, p.Delay)
	}
	if unoffered > 0 {
		return fmt.Errorf("%w\nthe stores go on by themselves with %s; repeat the command for the other %d", err, report.Count(p.ToGo-unoffered, "tenant"), unoffered)
	}
	return fmt.Errorf("%w\nwith %s to go, the stores finish the transfer by themselves unless it is cancelled", err, report.Count(p.ToGo, "tenant"))
}

// CancelTransfer keeps some tenants from being transferred. It fails with ErrMoved if one has left, and then changes nothing. It
// keeps 100,000 at a time, so if one of more than that leaves meanwhile, the error says how many have been kept.
func (c *Client) CancelTransfer(ctx context.Context, tenants ...tso.TenantID) error {
	cancel := func(c *Client) error {
		kept := 0
		for part := range inParts(numbers(tenants)) {
			err := c.offer(ctx, "", part)
			if err != nil && kept > 0 && c.plan == nil {
				return fmt.Errorf("%w\nonly the first %d tenants have been kept", err, kept)
			}
			if err != nil {
				return err
			}
			kept += len(part)
		}
		return nil
	}
	if len(tenants) > catalog.MaxCommandTenants && c.plan == nil {
		if _, err := c.DryRun(cancel); err != nil {
			return err
		}
	}
	return cancel(c)
}

// inParts yields an empty list too, for the store to refuse.
func inParts(tenants []uint64) func(func([]uint64) bool) {
	if len(tenants) == 0 {
		return slices.Values([][]uint64{nil})
	}
	return slices.Chunk(tenants, catalog.MaxCommandTenants)
}

func (c *Client) offer(ctx context.Context, to string, tenants []uint64) error {
	transfer := &tsov1.TransferTenants{Tenants: tenants, To: to}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_TransferTenants{TransferTenants: transfer}})
}
