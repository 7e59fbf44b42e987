package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/api/listing"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Each of these calls returns the leader's answer or, if no leader answers, the furthest member's, as Unconfirmed, unless the
// client is LeaderOnly. A member of release 0.1.0 answers a call for a part of the status with the whole, which does as well.

// ErrUnconfirmed means that members have answered, but no leader has. Any other member may lack a confirmed command.
var ErrUnconfirmed = errors.New("the store's leader did not answer")

const (
	// leaderTimeout is how long a call waits for the leader's answer before accepting any member's.
	leaderTimeout = time.Second
	// patientTimeout replaces that in PatientOutline. It is enough for an election.
	patientTimeout = 5 * time.Second

	// EmptyPageInterval is how often a member sends an empty page while a listing waits for its turn.
	EmptyPageInterval = unreachableAfter / 3
)

func outlineRequest(focus report.Focus) *tsov1.StatusRequest {
	outline := &tsov1.Outline{Tenant: uint64(focus.Tenant), Group: uint64(focus.Group), LimitsOf: convert.IDs[uint64](focus.LimitsOf)}
	return &tsov1.StatusRequest{Part: &tsov1.StatusRequest_Outline{Outline: outline}}
}

// Outline returns the store, the servers, and what a focus names.
func (c Client) Outline(ctx context.Context, focus report.Focus) (report.Status, error) {
	seen, _, err := c.status(ctx, outlineRequest(focus))
	return seen, err
}

// Summary returns the summary of the cluster's status, cut for one server if one is given.
func (c Client) Summary(ctx context.Context, server ids.Address) (report.Status, error) {
	seen, _, err := c.status(ctx, &tsov1.StatusRequest{Part: &tsov1.StatusRequest_Summary{Summary: &tsov1.Summary{Server: string(server)}}})
	return seen, err
}

// status also returns the address at which it was answered.
func (c Client) status(ctx context.Context, req *tsov1.StatusRequest) (report.Status, string, error) {
	c, disconnect := c.Connected()
	defer disconnect()
	began := time.Now()
	seen, from, err := preferLeader[report.Status](ctx, c, leaderTimeout, callStatus(req))
	if took := time.Since(began); !from.leader && seen.Store.Leader != "" && (from.late || took > 2*leaderTimeout) { // The leader may only be far away.
		if again, source, _ := preferLeader[report.Status](ctx, c, took, callStatus(req)); source.leader {
			seen, from = again, source
		}
	}
	if err == nil && !from.leader {
		seen, from.address = c.furthest(ctx, req, seen, from.address)
	}
	markUnconfirmed(&seen, !from.leader)
	if err == nil && seen.Unconfirmed && c.OnUnconfirmed != nil {
		c.OnUnconfirmed(seen.Caveat())
	}
	return seen, from.address, err
}

// furthest asks the other members too, and returns the status of the one that has applied the most. The first to answer may lack
// any confirmed command, even the one that made all the tenants.
func (c Client) furthest(ctx context.Context, req *tsov1.StatusRequest, best report.Status, at string) (report.Status, string) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	others := slices.DeleteFunc(slices.Clone(c.Members), func(member string) bool { return member == at })
	all, errs := askEach(ctx, c, others, func(ctx context.Context, one Client) (report.Status, error) {
		timeout := leaderTimeout
		if slices.ContainsFunc(best.Store.Members, func(m report.Member) bool { return m.Reachable && string(m.Address) == one.Members[0] }) {
			timeout = unreachableAfter // It runs, though it may be slow.
		}
		return one.statusOnce(ctx, req, timeout)
	})
	for i, seen := range all {
		if errs[i] == nil && seen.Store.Revision > best.Store.Revision {
			best, at = seen, others[i]
		}
	}
	return best, at
}

// statusOnce asks a client's one member, and does not try again if that is down.
func (c Client) statusOnce(ctx context.Context, req *tsov1.StatusRequest, timeout time.Duration) (seen report.Status, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := hedgedCall(ctx, c, func(ctx context.Context, member services) (jsonResponse, error) {
		response, err := callStatus(req)(ctx, member, false)
		if err != nil {
			cancel()
		}
		return response, err
	})
	if err == nil {
		err = json.Unmarshal([]byte(response.GetJson()), &seen)
	}
	return seen, err
}

func markUnconfirmed(seen *report.Status, unconfirmed bool) {
	seen.Unconfirmed = unconfirmed
	if unconfirmed && seen.Store.Leader != "" {
		seen.Problems = slices.Insert(seen.Problems, 0, seen.Caveat())
	}
}

func callStatus(req *tsov1.StatusRequest) readCall {
	return func(ctx context.Context, member services, leaderOnly bool) (jsonResponse, error) {
		return member.Status(ctx, &tsov1.StatusRequest{LeaderOnly: leaderOnly, Part: req.Part}, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	}
}

// PatientOutline is Outline, but waits longer for the leader. It leaves most of ctx's time to the change that follows, since a
// leader on slow disks can commit a change though it cannot confirm a status.
func (c Client) PatientOutline(ctx context.Context, focus report.Focus) (report.Status, error) {
	timeout := patientTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	seen, from, err := preferLeader[report.Status](ctx, c, timeout, callStatus(outlineRequest(focus)))
	seen.Unconfirmed = err == nil && !from.leader
	return seen, err
}

// Status returns the whole status, with every tenant in memory.
func (c Client) Status(ctx context.Context) (report.Status, error) {
	l, err := c.List(ctx, report.Subject{}, true)
	if err != nil {
		return report.Status{}, err
	}
	defer l.Close()
	return l.Load()
}

// List returns the status with all the groups of a subject, which is a group, a server or the cluster. If the member fails meanwhile,
// List begins again at another. The caller must close the result.
func (c Client) List(ctx context.Context, of report.Subject, withTenants bool) (*listing.Listing, error) {
	c, disconnect := c.Connected()
	defer disconnect()
	req := &tsov1.ListRequest{Group: uint64(of.Group), Server: string(of.Server), WithoutTenants: !withTenants}
	for patience := unreachableAfter; ; patience += unreachableAfter { // A member that seems to have stopped may only be slow.
		// A short call finds the member, and confirms that it is current. Asking all for the listing would cost each of them one.
		first, member, err := c.status(ctx, outlineRequest(report.Focus{}))
		if err != nil {
			return nil, err
		} else if !first.Partial {
			return listing.Of(first.Narrow(of)), nil
		}
		l, err := c.listAt(ctx, member, req, patience)
		if err == nil && l.Store.Cluster == first.Store.Cluster && l.Store.Revision >= first.Store.Revision {
			markUnconfirmed(&l.Status, first.Unconfirmed)
			return l, nil
		}
		if err == nil { // The member has started again, from an older disk.
			l.Close()
		} else if s, fromCall := status.FromError(err); !fromCall || isPermanent(s) {
			return nil, errors.New(s.Message())
		}
		if !dial.Sleep(ctx, retryPause) {
			return nil, lastErrors{member: status.New(codes.Unavailable, "it has not sent the whole list yet")}.explain(ctx.Err())
		}
	}
}

// listAt gets a listing from one member. It gives up if no page comes for some time.
func (c Client) listAt(ctx context.Context, member string, req *tsov1.ListRequest, patience time.Duration) (*listing.Listing, error) {
	conn, err := c.connect(member)
	if err != nil {
		return nil, err
	}
	streaming, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	stream, err := tsov1.NewAdminClient(conn).List(streaming, req)
	if err != nil {
		return nil, err
	}
	from, _ := peer.FromContext(stream.Context())
	l, err := listing.Receive(!req.WithoutTenants, func() (*tsov1.ListResponse, error) {
		silence.Reset(patience)
		defer silence.Stop()
		return stream.Recv()
	})
	if err != nil {
		return nil, err
	}
	if err := c.vet(ctx, member, from, false); err != nil { // The connection may be a new one.
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Activity returns a subject's own load, that of its busiest tenants, and its events.
func (c Client) Activity(ctx context.Context, of report.Subject) (report.Activity, error) {
	return c.activity(ctx, of, &tsov1.ActivityRequest{WithoutGroups: true})
}

// Measure returns the first rows of a subject's Top, and no events. It waits a moment for the first figures of a tenant, or a
// group's tenants, that were not being reported. A primary reports once a second, and a tenant that it has just been asked about
// is in one of the next two reports.
func (c Client) Measure(ctx context.Context, of report.Subject, rows int) (report.Activity, error) {
	for began := time.Now(); ; time.Sleep(retryPause) {
		a, err := c.activity(ctx, of, &tsov1.ActivityRequest{Rows: uint32(rows), WithoutEvents: true})
		if err != nil || len(a.Tenants) > 0 || of.Tenant == 0 && of.Group == 0 || time.Since(began) > unreachableAfter {
			a.Top = a.First(rows)
			return a, err
		}
	}
}

func (c Client) activity(ctx context.Context, of report.Subject, req *tsov1.ActivityRequest) (report.Activity, error) {
	seen, from, err := preferLeader[report.Activity](ctx, c, leaderTimeout, func(ctx context.Context, member services, leaderOnly bool) (jsonResponse, error) {
		req := proto.CloneOf(req)
		req.LeaderOnly, req.Tenant, req.Group, req.Server = leaderOnly, uint64(of.Tenant), uint64(of.Group), string(of.Server)
		return member.Activity(ctx, req, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
	seen.Unconfirmed = err == nil && !from.leader
	if seen.Unconfirmed && c.OnUnconfirmed != nil {
		c.OnUnconfirmed(seen.Caveat())
	}
	return seen, err
}

type jsonResponse interface{ GetJson() string }

type readCall func(_ context.Context, _ services, leaderOnly bool) (jsonResponse, error)

// answerer is the member that has answered a call.
type answerer struct {
	address string
	leader  bool // A majority has confirmed that it leads.
	late    bool // No member had answered at all within the time for the leader.
}

// preferLeader makes a call that only the leader may answer and, if none does within a timeout, a call that any member may. It
// decodes the answer.
func preferLeader[T any](ctx context.Context, c Client, timeout time.Duration, call readCall) (decoded T, _ answerer, _ error) {
	c, disconnect := c.Connected()
	defer disconnect()
	ask := func(ctx context.Context, leaderOnly bool) answer[jsonResponse] {
		c := c
		c.clearedOnly = leaderOnly
		return firstAnswer(ctx, c, func(ctx context.Context, member services) (jsonResponse, error) {
			return call(ctx, member, leaderOnly)
		})
	}
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	askLeader := func() answer[jsonResponse] {
		if c.LeaderOnly {
			return ask(ctx, true)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return ask(ctx, true)
	}
	chosenBefore := c.target.chosen()
	a := askLeader()
	// Members refuse every call until their cluster is chosen. Only a process of no cluster, such as a newcomer, would answer.
	//plant:newcomer-speaks-first cond = false
	for errors.Is(a.err, context.DeadlineExceeded) && ctx.Err() == nil && c.target.choosing() {
		a = askLeader()
	}
	ofLeader, late := a.err == nil, a.err != nil && !a.reached
	switch {
	case ofLeader:
	case c.LeaderOnly:
		if a.reached && ctx.Err() != nil && !errors.Is(a.err, ErrNotServing) {
			a.err = fmt.Errorf("%w: %w", ErrUnconfirmed, a.err)
		}
	default:
		a = ask(ctx, false)
		if a.err == nil && c.target.chosen() != chosenBefore { // The leader's time went on choosing the cluster.
			if better := askLeader(); better.err == nil {
				a, ofLeader = better, true
			}
		}
	}
	if a.err == nil {
		a.err = json.Unmarshal([]byte(a.value.GetJson()), &decoded)
	}
	return decoded, answerer{a.from, ofLeader && a.err == nil, late}, a.err
}
