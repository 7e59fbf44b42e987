package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// CreateOptions are the flags of `tso tenant create`. The zero value is the usual one.
type CreateOptions struct {
	Group GroupID // Zero is the smallest.
	// Above is a value that all the tenants' timestamps must exceed, as when a database moves in from another oracle.
	// Nothing can undo that. The change is refused if a tenant exists and has not passed the value: use AdvanceTenant for that.
	Above tso.Timestamp
	// Force allows what is otherwise taken for a slip: an Above that is over a day ahead or over ten years old, and MustBeNew
	// for a tenant that was deleted. It also goes ahead though a linked cell cannot be asked whether it has the IDs.
	Force bool
	// MustBeNew refuses the whole change if one of the tenants exists or, without Above, was deleted. The client's own retries
	// never count as that.
	MustBeNew bool
}

// Creation is what CreateTenants has done. Its lists are in order.
type Creation struct {
	Created, Existed []tso.TenantID
	// Compared is false if the store could not tell which tenants existed, and the lists are then empty: too many changes
	// came while this one was being retried, or it began below cluster version 3.
	Compared bool
	// Advanced start ahead, above AdvancedTo at most, since a linked cell that is restored, silent or lost may have had their IDs.
	// Take a backup, as after any advance.
	Advanced   []tso.TenantID
	AdvancedTo tso.Timestamp
	// AdvancedAbove holds the same tenants, by the value that each starts above.
	AdvancedAbove map[tso.Timestamp][]tso.TenantID
}

// CreateTenants makes tenants. One that was deleted continues above every timestamp that it had.
func (c *Client) CreateTenants(ctx context.Context, options CreateOptions, tenants ...tso.TenantID) (Creation, error) {
	create := &tsov1.CreateTenants{Tenants: numbers(tenants), Group: uint64(options.Group), Above: uint64(options.Above), Force: options.Force}
	req := &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_CreateTenants{CreateTenants: create}}
	if options.MustBeNew {
		req.Operation = &tsov1.ChangeRequest_CreateNewTenants{CreateNewTenants: create}
	} else if options.Above != 0 {
		plan, _, err := c.preview(ctx, req)
		if err != nil {
			return Creation{}, err
		}
		if len(tenantsIn(plan, catalog.Advance)) > 0 { // Some exist, so a leader that would advance them must refuse.
			req.Operation = &tsov1.ChangeRequest_CreateTenantsAbove{CreateTenantsAbove: create}
		}
	}
	done, err := c.submitAbove(ctx, req, tenants, options.Above)
	var made Creation
	if done.GetCompared() {
		made = Creation{Created: except(create.Tenants, done.Unchanged), Existed: except(done.Unchanged, nil), Compared: true}
	}
	if len(done.GetAdvanced()) > 0 {
		made.Advanced, made.AdvancedTo = except(done.Advanced, nil), tso.Timestamp(done.AdvancedTo)
		made.AdvancedAbove = map[tso.Timestamp][]tso.TenantID{}
	}
	for i, to := range done.GetAdvancedEach()[:min(len(done.GetAdvancedEach()), len(made.Advanced))] {
		made.AdvancedAbove[tso.Timestamp(to)] = append(made.AdvancedAbove[tso.Timestamp(to)], tso.TenantID(done.Advanced[i]))
	}
	for to, tenants := range made.AdvancedAbove {
		_, _, _ = c.noteAdvance(ctx, tenants, to) // The tenants exist, and a note is only one more witness.
	}
	return made, err
}

// DeleteOptions are the flags of `tso tenant delete`.
type DeleteOptions struct {
	// MustExist refuses the whole change if one of the tenants does not exist. The client's own retries never count as that.
	MustExist bool
}

// Deletion is what DeleteTenants has done. Its lists are in order.
type Deletion struct {
	Deleted, DeletedBefore []tso.TenantID
	Unknown                []tso.TenantID // The cluster has no record of these, so DeleteTenants has failed.
	Compared               bool           // As in Creation.

	Bound        tso.Timestamp // No timestamp of the tenants exceeded it. It is zero only beside an error, or in a dry run.
	FirstDeleted tso.Timestamp // When the first of DeletedBefore was deleted.
}

// DeleteTenants stops serving tenants. To move a database to another oracle, start that one above the result's Bound.
//
// If the cluster has no record of a tenant, it can give no bound. The error then matches both ErrRefused and ErrNotFound,
// and nothing is deleted.
func (c *Client) DeleteTenants(ctx context.Context, options DeleteOptions, tenants ...tso.TenantID) (Deletion, error) {
	remove := &tsov1.DeleteTenants{Tenants: numbers(tenants)}
	req := &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_DeleteTenants{DeleteTenants: remove}}
	if options.MustExist {
		req.Operation = &tsov1.ChangeRequest_DeleteExistingTenants{DeleteExistingTenants: remove}
	} else {
		unknown, err := c.checkKnown(ctx, req)
		if err != nil {
			return Deletion{Unknown: unknown}, err
		}
	}
	done, err := c.submit(ctx, req)
	if err == nil && done.Bound == 0 && c.plan == nil {
		err = ErrNoBound
	}
	d := Deletion{Compared: done.GetCompared(), Bound: tso.Timestamp(done.GetBound())}
	if d.Compared {
		d.Deleted, d.DeletedBefore, d.Unknown = except(remove.Tenants, done.Unchanged), except(done.Unchanged, done.Unknown), except(done.Unknown, nil)
	}
	if len(d.DeletedBefore) > 0 {
		d.FirstDeleted = tso.Timestamp(done.DeletedAt)
	}
	return d, err
}

// ErrNoBound means that DeleteTenants has taken effect, but has no bound to return.
var ErrNoBound = errors.New("the tenants were deleted, but the cluster can give no bound: another command has created one of them again, or its record is gone")

// checkKnown refuses a delete that the cluster could give no true bound for. Below version 3 a cluster remembers no deletion, and
// would give a bound for any ID.
func (c *Client) checkKnown(ctx context.Context, req *tsov1.ChangeRequest) (unknown []tso.TenantID, _ error) {
	plan, answer, err := c.preview(ctx, req)
	if err != nil {
		return nil, err
	}
	next := "check the ID, and that this is the right cluster"
	unknown = except(answer.Unknown, nil)
	if !answer.Compared {
		unknown = except(req.GetDeleteTenants().Tenants, tenantsIn(plan, catalog.Delete))
		next += ". Until `tso upgrade finalize`, it does not remember the tenants that it has deleted"
	}
	if len(unknown) == 0 {
		return nil, nil
	}
	return unknown, unknownTenants(fmt.Sprintf("nothing was deleted: this cluster has no record of %s, and so can give no bound; %s", report.Some("tenant", unknown), next))
}

// unknownTenants is the refusal of such a delete.
type unknownTenants string

func (u unknownTenants) Error() string { return string(u) }
func (unknownTenants) Unwrap() []error { return []error{ErrRefused, ErrNotFound} }

// preview makes a dry run of a request, and returns its transfers and its answer.
func (c *Client) preview(ctx context.Context, req *tsov1.ChangeRequest) (plan []report.Transfer, answer *tsov1.ChangeResponse, err error) {
	answer, err = (&Client{c.sessions, &plan}).submit(ctx, req)
	return plan, answer, err
}

// tenantsIn returns, in order, the tenants that a plan has transfers of one kind for.
func tenantsIn(plan []report.Transfer, kind catalog.Kind) (tenants []uint64) {
	for _, t := range plan {
		if t.Kind == string(kind) {
			tenants = append(tenants, numbers(t.Tenants)...)
		}
	}
	slices.Sort(tenants)
	return tenants
}

// MoveTenants takes tenants to another group. They wait for a moment; other tenants do not.
func (c *Client) MoveTenants(ctx context.Context, to GroupID, tenants ...tso.TenantID) error {
	move := &tsov1.MoveTenants{Tenants: numbers(tenants), To: uint64(to)}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MoveTenants{MoveTenants: move}})
}

// AdvanceOptions are the flags of `tso tenant advance`.
type AdvanceOptions struct {
	Force bool // Allow a jump of over a day, or a value over ten years old. Either is otherwise taken for a slip.
}

// AdvanceTenant makes all later timestamps of a tenant exceed a value. Nothing can undo it.
func (c *Client) AdvanceTenant(ctx context.Context, options AdvanceOptions, tenant tso.TenantID, to tso.Timestamp) error {
	advance := &tsov1.AdvanceTenant{Tenant: uint64(tenant), To: uint64(to), Force: options.Force}
	req := &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AdvanceTenant{AdvanceTenant: advance}}
	_, err := c.submitAbove(ctx, req, []tso.TenantID{tenant}, to)
	return err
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
