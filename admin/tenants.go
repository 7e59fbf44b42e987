package admin

import (
	"context"
	"slices"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// CreateOptions are the flags of `tso tenant create`. The zero value is the usual one.
type CreateOptions struct {
	Group GroupID // Zero is the smallest.
	// Above is a value that all the tenants' timestamps must exceed, as when a database moves in from another oracle. A
	// tenant that exists is advanced to it. Nothing can undo that.
	Above tso.Timestamp
	Force bool // Allow an Above that is a jump of over a day for a tenant that exists.
	// MustBeNew refuses the whole change if one of the tenants exists. The client's own retries never count as that.
	MustBeNew bool
}

// Creation is what CreateTenants has done. Its lists are in order.
type Creation struct {
	Created, Existed []tso.TenantID
	// Compared is false if the store could not tell which tenants existed, and the lists are then empty: its upgrade to
	// cluster version 3 was not finalized when the change began, or too many changes came while this one was being retried.
	Compared bool
}

// CreateTenants makes tenants. One that was deleted continues above every timestamp that it had.
func (c *Client) CreateTenants(ctx context.Context, options CreateOptions, tenants ...tso.TenantID) (Creation, error) {
	create := &tsov1.CreateTenants{Tenants: numbers(tenants), Group: uint64(options.Group), Above: uint64(options.Above), Force: options.Force}
	req := &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_CreateTenants{CreateTenants: create}}
	if options.MustBeNew {
		req.Operation = &tsov1.ChangeRequest_CreateNewTenants{CreateNewTenants: create}
	}
	done, err := c.submit(ctx, req)
	if !done.GetCompared() {
		return Creation{}, err
	}
	return Creation{except(create.Tenants, done.Unchanged), except(done.Unchanged, nil), true}, err
}

// DeleteOptions are the flags of `tso tenant delete`.
type DeleteOptions struct {
	// MustExist refuses the whole change if one of the tenants does not exist. The client's own retries never count as that.
	MustExist bool
}

// Deletion is what DeleteTenants has done. Its lists are in order.
type Deletion struct {
	Deleted, DeletedBefore []tso.TenantID
	Unknown                []tso.TenantID // The cluster has no record of these. Check the IDs, and the cluster.
	Compared               bool           // As in Creation.

	// Bound is a value that no timestamp of the tenants exceeded. It is zero if one is Unknown, or has been created again.
	Bound        tso.Timestamp
	FirstDeleted tso.Timestamp // When the first of DeletedBefore was deleted.
}

// DeleteTenants stops serving tenants. To move a database to another oracle, start that one above the result's Bound.
func (c *Client) DeleteTenants(ctx context.Context, options DeleteOptions, tenants ...tso.TenantID) (Deletion, error) {
	remove := &tsov1.DeleteTenants{Tenants: numbers(tenants)}
	req := &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_DeleteTenants{DeleteTenants: remove}}
	if options.MustExist {
		req.Operation = &tsov1.ChangeRequest_DeleteExistingTenants{DeleteExistingTenants: remove}
	}
	done, err := c.submit(ctx, req)
	d := Deletion{Compared: done.GetCompared(), Bound: tso.Timestamp(done.GetBound())}
	if d.Compared {
		d.Deleted, d.DeletedBefore, d.Unknown = except(remove.Tenants, done.Unchanged), except(done.Unchanged, done.Unknown), except(done.Unknown, nil)
	}
	if len(d.DeletedBefore) > 0 {
		d.FirstDeleted = tso.Timestamp(done.DeletedAt)
	}
	return d, err
}

// MoveTenants takes tenants to another group. They wait for a moment; other tenants do not.
func (c *Client) MoveTenants(ctx context.Context, to GroupID, tenants ...tso.TenantID) error {
	move := &tsov1.MoveTenants{Tenants: numbers(tenants), To: uint64(to)}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MoveTenants{MoveTenants: move}})
}

// AdvanceOptions are the flags of `tso tenant advance`.
type AdvanceOptions struct {
	Force bool // Allow a jump of over a day, which is otherwise taken for a mistake.
}

// AdvanceTenant makes all later timestamps of a tenant exceed a value. Nothing can undo it.
func (c *Client) AdvanceTenant(ctx context.Context, options AdvanceOptions, tenant tso.TenantID, to tso.Timestamp) error {
	advance := &tsov1.AdvanceTenant{Tenant: uint64(tenant), To: uint64(to), Force: options.Force}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AdvanceTenant{AdvanceTenant: advance}})
}

// Limit is the most that a tenant may take in a second, over all its clients. Zero is no cap.
type Limit struct{ Requests, Values uint32 }

// LimitTenants gives each of some tenants a limit, in place of any earlier one.
func (c *Client) LimitTenants(ctx context.Context, to Limit, tenants ...tso.TenantID) error {
	limit := &tsov1.LimitTenants{Tenants: numbers(tenants), Requests: to.Requests, Values: to.Values}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_LimitTenants{LimitTenants: limit}})
}

func numbers[ID ~uint64](ids []ID) []uint64 { return convert.IDs[uint64](ids) }

// except returns, in order and once each, the tenants that a sorted list lacks.
func except(tenants, sorted []uint64) []tso.TenantID {
	return convert.IDs[tso.TenantID](slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(tenants))), func(tenant uint64) bool {
		_, found := slices.BinarySearch(sorted, tenant)
		return found
	}))
}
