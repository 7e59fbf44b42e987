package api

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/listing"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// maxShortReads leaves half of the reads that a member can confirm at once to clients.
	maxShortReads = 256
	// maxListings bounds the copies of the groups that listings keep in memory.
	maxListings = 2
	// maxPageWait is how long a listing keeps its turn while its reader takes no page.
	maxPageWait = 10 * time.Second
)

// readers makes the calls that only look at the cluster take turns, so that any number of them cost a member as much as a few.
// A short read never queues behind a long one, nor an operator behind viewers.
type readers struct {
	operators, viewers *queues
	working            sync.Mutex // Short reads share one core.
}

type queues struct {
	short, listings turns
	whole           wholeStatus
}

func newQueues() *queues {
	return &queues{short: make(turns, maxShortReads), listings: make(turns, maxListings), whole: wholeStatus{turn: make(turns, 1)}}
}

func (r *readers) queuesOf(ctx context.Context) *queues {
	if identityOf(ctx).Role == trust.Viewer {
		return r.viewers
	}
	return r.operators
}

// turns is a semaphore whose waiters are served in order.
type turns chan struct{}

func (t turns) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turns) end() { <-t }

// confirm fails if the caller has left, or wants only the leader's answer and this member is not the leader.
func (s *adminService) confirm(ctx context.Context, leaderOnly bool) error {
	if ctx.Err() != nil || !leaderOnly {
		return ctx.Err()
	}
	return s.store.ConfirmLead()
}

// Status answers a call for a part of the status. See wholeStatus for the rest.
func (s *adminService) Status(ctx context.Context, p *tsov1.StatusRequest) (*tsov1.StatusResponse, error) {
	var unknown string
	text, err := s.readBriefly(ctx, p.LeaderOnly, func() func() any {
		if o := p.GetOutline(); o != nil {
			focus := report.Focus{Tenant: ids.TenantID(o.Tenant), Group: ids.GroupID(o.Group), LimitsOf: convert.IDs[ids.TenantID](o.LimitsOf)}
			return func() any {
				outline := s.store.Outline(focus)
				if p.LeaderOnly && (focus.Tenant != 0 || focus.Group != 0) { // The caller would believe that there is none.
					unknown = outline.NotServing
				}
				return outline
			}
		}
		whole := s.store.Status()
		return func() any { return whole.Summary(ids.Address(p.GetSummary().GetServer())) }
	})
	if unknown != "" {
		return nil, errNotServing(unknown)
	}
	return &tsov1.StatusResponse{Json: text}, err
}

func (s *adminService) Activity(ctx context.Context, p *tsov1.ActivityRequest) (*tsov1.ActivityResponse, error) {
	of := report.Subject{Tenant: ids.TenantID(p.Tenant), Group: ids.GroupID(p.Group), Server: ids.Address(p.Server)}
	rows := int(cmp.Or(min(p.Rows, math.MaxInt32), math.MaxInt32))
	text, err := s.readBriefly(ctx, p.LeaderOnly, func() func() any {
		var busiest []report.Usage
		if of.HasGroups() && !p.WithoutGroups {
			busiest = s.store.BusiestGroups()
		}
		return func() any {
			activity := s.store.Activity(of)
			activity.Top = activity.WithGroups(busiest, of, rows).First(rows)
			if p.WithoutEvents {
				activity.Events, activity.Slowdowns = []report.Event{}, nil
			}
			return activity
		}
	})
	return &tsov1.ActivityResponse{Json: text}, err
}

// readBriefly returns a description of the cluster in JSON. It calls await, which waits for whatever the member works out once for many
// readers, and then in its turn the function that await returns.
func (s *adminService) readBriefly(ctx context.Context, leaderOnly bool, await func() (describe func() any)) (string, error) {
	queue := s.readers.queuesOf(ctx).short
	if err := queue.take(ctx); err != nil {
		return "", adminError(err)
	}
	defer queue.end()
	if err := s.confirm(ctx, leaderOnly); err != nil {
		return "", adminError(err)
	}
	describe := await()
	s.readers.working.Lock()
	defer s.readers.working.Unlock()
	if ctx.Err() != nil {
		return "", adminError(ctx.Err())
	}
	return asJSON(describe()), nil
}

// asJSON encodes a value of package report. If that fails, the result is empty, and the caller's decoder refuses it.
func asJSON(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

func (s *adminService) List(p *tsov1.ListRequest, stream tsov1.Admin_ListServer) error {
	ctx := stream.Context()
	queue := s.readers.queuesOf(ctx).listings
	if err := checkCluster(ctx, s.store); err != nil {
		return err
	}
	if err := awaitListing(queue, stream); err != nil {
		return err
	}
	defer queue.end()
	if err := s.confirm(ctx, p.LeaderOnly); err != nil {
		return adminError(err)
	}
	seen := s.store.Status().Narrow(report.Subject{Group: ids.GroupID(p.Group), Server: ids.Address(p.Server)}.Itself())
	if p.LeaderOnly && seen.NotServing != "" {
		return errNotServing(seen.NotServing)
	}
	// Only the handler's return ends a Send that waits for the reader, so another goroutine sends.
	stalled, sent := time.NewTimer(maxPageWait), make(chan error, 1)
	go func() {
		sent <- listing.Send(seen, !p.WithoutTenants, func(page *tsov1.ListResponse) error {
			stalled.Reset(maxPageWait)
			return stream.Send(page)
		})
	}()
	select {
	case err := <-sent:
		return err
	case <-stalled.C:
		return status.Errorf(codes.Unavailable, "the caller has read no page for %v; call again", maxPageWait)
	}
}

// awaitListing takes a turn. Meanwhile it sends empty pages, by which the reader can tell a queue from a member that has stopped.
func awaitListing(queue turns, stream tsov1.Admin_ListServer) error {
	taken := make(chan error, 1)
	go func() { taken <- queue.take(stream.Context()) }() // One wait, so that the call keeps its place.
	for {
		select {
		case err := <-taken:
			return adminError(err)
		case <-time.After(admin.EmptyPageInterval):
			_ = stream.Send(&tsov1.ListResponse{}) // It fails only once the call has ended, and then so does the wait.
		}
	}
}
