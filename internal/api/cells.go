package api

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Cells is a store member's dealings with other cells.
type Cells interface {
	// Answer answers another cell's call, if admit accepts the authorities that are trusted now.
	Answer(ctx context.Context, call *cells.Call, admit func([]cells.Authority) error) (*cells.Answer, error)
	// Relay makes another cell's call at this store's leader.
	Relay(ctx context.Context, leader ids.Address, request *tsov1.ExchangeRequest) (*tsov1.ExchangeResponse, error)
	// Greet asks which cell is at some addresses, trusting some authorities, or with nil this cluster's own.
	Greet(ctx context.Context, members []ids.Address, authorities []byte) (*cells.Answer, error)
	// Trouble says why the latest call to a cell has failed, if it has.
	Trouble(cell ids.ClusterID) string
	// Consult returns an error if what other cells have stands against a Create, a Delete or an Offer. It changes nothing. For a
	// Delete, it also returns a value that no tenant had exceeded when another cell deleted it.
	Consult(ctx context.Context, op catalog.Operation) (past stamp.Timestamp, _ error)
	// PrepareRemoval takes over the pasts of the cell of a RemoveCell, and completes the operation or refuses it.
	PrepareRemoval(ctx context.Context, op *catalog.Operation, dryRun bool) error
	// HandOver has every linked cell take over the pasts of this one, which is empty.
	HandOver(ctx context.Context) error
}

const (
	// awaitLimit is how long an AwaitTransfer waits. It looks again after awaitPause, and awaitPausePerTenant for each that it names.
	awaitLimit          = time.Second
	awaitPause          = 5 * time.Millisecond
	awaitPausePerTenant = 5 * time.Microsecond

	// linkLimit outlasts the leader's pause between calls to a cell that has refused it, and one such call.
	linkLimit = 7 * time.Second
)

var decodeCall = codec.DecoderUpTo(1 << 16)

func (s *adminService) Exchange(ctx context.Context, p *tsov1.ExchangeRequest) (*tsov1.ExchangeResponse, error) {
	call := new(cells.Call)
	if err := errors.Join(decodeCall(p.Call, call), call.Check()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	who := identityOf(ctx)
	if len(p.Issuers) > 0 && who.Role == trust.Store {
		who = trust.Identity{Role: trust.Cell, Issuers: convert.IDs[ids.KeyID](p.Issuers)}
	}
	answer, err := s.cells.Answer(ctx, call, func(trusted []cells.Authority) error { return admitCell(who, call, trusted) })
	var response *tsov1.ExchangeResponse
	switch follower, follows := errors.AsType[*store.NotLeaderError](err); {
	case err == nil:
		response = &tsov1.ExchangeResponse{Answer: codec.Encode(answer)}
	case errors.Is(err, errCellNotTrusted):
		return nil, status.Error(codes.PermissionDenied, err.Error())
	case follows && p.Relay && follower.Leader != "" && !follower.Outsider:
		response, err = s.relay(ctx, p.Call, who, follower)
		if err != nil {
			return nil, err
		}
	default:
		return nil, adminError(err)
	}
	if who.Role == trust.Cell {
		response.Authority = s.credentials.Authorities()
	}
	return response, nil
}

// relay passes a call on to the leader, which judges the caller's authority as if it had been called itself.
func (s *adminService) relay(ctx context.Context, call []byte, who trust.Identity, follower *store.NotLeaderError) (*tsov1.ExchangeResponse, error) {
	request := &tsov1.ExchangeRequest{Call: call}
	if who.Role == trust.Cell {
		request.Issuers = append(convert.IDs[uint64](who.Issuers), uint64(who.Key))
	}
	response, err := s.cells.Relay(ctx, follower.Leader, request)
	switch {
	case errors.Is(err, admin.ErrRefused):
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	case err != nil:
		return nil, adminError(follower)
	}
	return response, nil
}

var errCellNotTrusted = errors.New("no operator there has trusted this cell's authority; run `tso cell add` there, with --authority")

// admitCell lets a member of another authority speak only for the cell that an operator has trusted that authority for. Until
// that cell has answered, it may only ask who is here.
func admitCell(who trust.Identity, call *cells.Call, trusted []cells.Authority) error {
	if who.Role != trust.Cell {
		return nil
	}
	for _, a := range trusted {
		//plant:cell-speaks-for-another cond = false
		if call.To != 0 && a.ID != call.Header[0].ID {
			continue
		}
		authorities, _ := trust.ParseAuthorities(a.Certificates)
		if slices.ContainsFunc(authorities, func(c *x509.Certificate) bool { return who.DependsOn(trust.KeyOf(c)) }) {
			return nil
		}
	}
	return errCellNotTrusted
}

// involveCells does what a command needs of other cells before it is planned or submitted. A Create asks them as it is submitted.
func (s *adminService) involveCells(ctx context.Context, p *tsov1.ChangeRequest, op *catalog.Operation) (err error) {
	switch {
	case op.Kind == catalog.AddCell:
		return s.addCell(ctx, p, op)
	case op.Kind == catalog.RemoveCell:
		err = s.cells.PrepareRemoval(ctx, op, p.DryRun)
	case op.Kind == catalog.Offer:
		s.awaitLink(ctx, op.Cell.Name)
		_, err = s.consult(ctx, *op)
	case op.Kind == catalog.Create && p.DryRun:
		_, err = s.consult(ctx, *op)
	}
	return adminError(err)
}

// consult is Cells.Consult, for a store that may have no dealings with cells.
func (s *adminService) consult(ctx context.Context, op catalog.Operation) (past stamp.Timestamp, _ error) {
	if s.cells == nil || len(op.Tenants) == 0 {
		return 0, nil
	}
	return s.cells.Consult(ctx, op)
}

// addCell completes an AddCell with the other cell's answer. With an authority, it first records that by itself, since the other
// cell answers only once both operators have spoken.
func (s *adminService) addCell(ctx context.Context, p *tsov1.ChangeRequest, op *catalog.Operation) error {
	add := p.GetAddCell()
	members, err := address.ParseList(address.StorePort, add.Addresses...)
	if err := errors.Join(err, cells.CheckName(add.Name), s.checkAuthority(add.Authority)); err != nil || len(members) == 0 {
		return status.Error(codes.InvalidArgument, fmt.Sprint(errOr(err, "give the addresses of the cell's members")))
	}
	op.Members = convert.Strings[ids.Address](members)
	authority, vouched := add.Authority, true // By an operator.
	var named cells.Cell
	err = s.store.Read(func(c *catalog.Catalog) *catalog.Error {
		if at, found := c.Cells.Named(add.Name); found {
			named = c.Cells.Cells[at]
		}
		if len(authority) == 0 {
			authority, vouched = c.Cells.AuthorityOf(0, add.Name), !c.Cells.IsRenewed(add.Name)
		}
		return c.CheckCellsWork()
	})
	if err != nil {
		return adminError(err)
	}
	if len(authority) > 0 && vouched {
		op.Cell.Authority = authority
	}
	answer, err := s.cells.Greet(ctx, op.Members, authority)
	refusedThere := errors.Is(err, trust.ErrRejected) && !errors.Is(err, ErrUnknownAuthority) || err != nil && strings.Contains(err.Error(), errCellNotTrusted.Error())
	switch {
	case err == nil && answer.Problem == "":
		op.Cell.Answer = &cells.Answer{Header: answer.Header}
		return s.reinstate(ctx, op.Cell.Answer, authority)
	case err == nil:
		return status.Errorf(codes.FailedPrecondition, "the cluster at %s cannot be a cell yet: %s", strings.Join(members, ","), answer.Problem)
	case ctx.Err() != nil:
		return adminError(ctx.Err())
	case refusedThere && named.Standing == cells.Linked && !slices.ContainsFunc(op.Members, named.WasAt): // Its trust would be replaced.
		return status.Errorf(codes.FailedPrecondition, "nothing was added: the name %s belongs to cell %s, at %s; choose another", named.Name, named.ID.Hex(), named.Members)
	case refusedThere && op.Cell.Authority != nil:
	case errors.Is(err, ErrUnknownAuthority) || refusedThere && s.credentials != nil:
		return status.Errorf(codes.FailedPrecondition, "nothing was added: the two cells do not trust each other. "+
			"If they have different authorities, an operator of each must give --authority, with the other's %s: %v", trust.AuthorityFile, err)
	default:
		return status.Errorf(codes.FailedPrecondition, "nothing was added: the leader of this store cannot call that cell: %v", err)
	}
	return nil
}

// reinstate takes an AddCell as the operator's word that either cell has returned to a cluster that was replaced, unless the later
// cluster is still there. See cells/returns.go.
func (s *adminService) reinstate(ctx context.Context, answer *cells.Answer, authority []byte) error {
	var header cells.Header
	var later cells.Contact
	err := s.store.Read(func(c *catalog.Catalog) *catalog.Error {
		header, later = c.Reinstated(answer.Header)
		return nil
	})
	if err != nil || header == nil {
		return adminError(err)
	}
	if later.ID != header[0].ID {
		authority = nil
	}
	there, err := s.cells.Greet(ctx, later.Members, authority)
	untrusted := errors.Is(err, trust.ErrRejected) || errors.Is(err, ErrUnknownAuthority) || errors.Is(err, admin.ErrRefused)
	if untrusted || err == nil && len(there.Header) > 0 && there.Header[0].Cluster == later.Cluster {
		return status.Errorf(codes.FailedPrecondition, "nothing was added: a restore has replaced the cluster of cell %s with cluster %s, and a store still runs at %s. "+
			"Stop one of the two clusters for good", later.Label(), later.Cluster.Hex(), strings.Join(convert.Strings[string](later.Members), ","))
	}
	answer.Header = header
	return adminError(ctx.Err())
}

// awaitLink gives a trusted cell a moment to answer, since its operator may only just have trusted this one.
func (s *adminService) awaitLink(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, linkLimit)
	defer cancel()
	for awaits := true; awaits; {
		err := s.store.Read(func(c *catalog.Catalog) *catalog.Error {
			awaits = c.Cells.Awaits(name)
			return nil
		})
		awaits = awaits && err == nil && dial.Sleep(ctx, 10*awaitPause)
	}
}

// ErrUnknownAuthority is wrapped by the error of a call to a cell whose certificate no trusted authority has signed.
var ErrUnknownAuthority = errors.New("its certificates are of an authority that is not trusted here")

func errOr(err error, otherwise string) error {
	if err == nil {
		return errors.New(otherwise)
	}
	return err
}

func (s *adminService) checkAuthority(file []byte) error {
	switch _, err := trust.ParseAuthorities(file); {
	case len(file) == 0:
		return nil
	case s.credentials == nil:
		return errors.New("this cluster runs without TLS, so it has no use for an authority")
	case len(file) > cells.MaxAuthorityBytes:
		return fmt.Errorf("the authority's file has over %d bytes", cells.MaxAuthorityBytes)
	case err != nil:
		return fmt.Errorf("the authority's file: %w", err)
	}
	return nil
}

func (s *adminService) AwaitTransfer(ctx context.Context, p *tsov1.AwaitTransferRequest) (*tsov1.AwaitTransferResponse, error) {
	for began := time.Now(); ; {
		var state cells.State
		var here owners.Table
		var to cells.Index
		err := s.store.Read(func(c *catalog.Catalog) (err *catalog.Error) {
			state, here = c.Cells.Frozen(), c.Owners
			to, err = c.CellNamed(p.To)
			return cmp.Or(c.CheckServes(), err)
		})
		if err != nil {
			return nil, adminError(err)
		}
		progress := progressOf(&state, here, to, convert.IDs[ids.TenantID](p.Tenants)) // Outside the core's lock.
		if len(p.Tenants) == 0 && here.Len() == 0 {
			if err := s.cells.HandOver(ctx); err != nil {
				progress.Delay = err.Error()
			}
		}
		if progress.UnderWay == 0 {
			return progress, nil
		}
		if time.Since(began) > awaitLimit || !dial.Sleep(ctx, awaitPause+time.Duration(len(p.Tenants))*awaitPausePerTenant) {
			progress.Delay = s.cells.Trouble(state.Cells[to].ID)
			if unanswered := state.Unanswered(); progress.Delay == "" && len(unanswered) > 0 {
				progress.Delay = "this cluster has been restored, and has yet to hear from cell " + strings.Join(unanswered, " and ")
			}
			return progress, nil
		}
	}
}

func progressOf(state *cells.State, here owners.Table, to cells.Index, tenants []ids.TenantID) *tsov1.AwaitTransferResponse {
	progress, stageOf := new(tsov1.AwaitTransferResponse), state.StageOf(to)
	for _, tenant := range tenants {
		switch stage := stageOf(tenant); {
		case to == cells.Here && here.Of(tenant) != 0, to != cells.Here && stage == cells.Arrived:
			progress.Arrived++
		case stage == cells.Offered || stage == cells.Leaving:
			progress.UnderWay++
		default:
			progress.Stayed = append(progress.Stayed, uint64(tenant))
		}
	}
	if len(progress.Stayed) == 0 {
		return progress
	}
	first, cell := ids.TenantID(progress.Stayed[0]), &state.Cells[to]
	switch w := state.Find(first); {
	case cell.Refused.Has(first):
		progress.Reason = fmt.Sprintf("cell %s refuses tenant %d, since %v", cell.Label(), first, cells.Refusal(cell.Refused.Get(first)))
	case here.Of(first) != 0:
		progress.Reason = fmt.Sprintf("another command has called off the transfer of tenant %d, or sent it elsewhere", first)
	case w.Left:
		progress.Reason = fmt.Sprintf("another command has moved tenant %d to cell %s", first, w.Cell.Label())
	default:
		progress.Reason = fmt.Sprintf("tenant %d has been deleted", first)
	}
	return progress
}
