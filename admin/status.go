package admin

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/listing"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// leaderPause is the time between two reads that no leader has answered.
const leaderPause = 100 * time.Millisecond

// Status is the state of a cluster, in a size that does not grow with its tenants.
type Status struct {
	// Unconfirmed says that no leader answered, so that this is only what one member last knew.
	Unconfirmed bool
	Problems    []string // What is wrong, and what to do about it.
	Witnesses   []string // The processes that hold the store up, because they remember what its disks lack. See Overrule.

	Cluster         uint64 // The ID that WithCluster takes.
	ClusterVersion  int
	Members         []Member
	Servers         []Server
	Groups, Tenants int
	Transfers       int // Those that have not ended.
	BalancerPaused  bool
}

// Member is a member of the store.
type Member struct {
	Address string
	State   string // "leader", "voter", "unproven", "unreachable", "joining" or "leaving".
	Build   string
	Zone    string
}

// Server is a timestamp server.
type Server struct {
	Address, Zone string
	State         string // "alive", "drained", "unready" or "down".
	Build         string
	Primaries     int
	Rate          uint64 // Requests a second.
}

// Group is a group of tenants.
type Group struct {
	ID       GroupID
	Primary  string // Empty while there is none.
	Standbys []string
	Tenants  int
	Pinned   bool
	Rate     uint64 // Requests a second.
}

// Tenant is where a tenant is served.
type Tenant struct {
	ID      tso.TenantID
	Group   GroupID
	Primary string
}

// TenantDetail is all that the store knows of a tenant.
type TenantDetail struct {
	Tenant
	Ceiling tso.Timestamp // No timestamp that the tenant has had so far exceeds it.
	Limit   Limit
}

// Transfer is one group's part in a change that gives tenants a new issuer.
type Transfer struct {
	Kind           string // Such as "move", "merge", "split", "handover" or "drain".
	Source, Target GroupID
	Tenants        []tso.TenantID // Empty means all those of Source.
	Server         string         // The one that a handover goes to, or that a drain empties.
}

// Event is an entry of the cluster's history, as `tso events` shows it.
type Event struct {
	Number                         uint64
	Time                           time.Time
	Kind, What, Result, Reason, By string
}

// Status works without a leader too, since it is needed most when the store is broken. Every other read waits for a leader.
func (c *Client) Status(ctx context.Context) (Status, error) {
	seen, err := call(c, func(store hedged.Client) (report.Status, error) { return store.Summary(ctx, "") })
	if err != nil {
		return Status{}, err
	}
	cluster, _ := ids.ParseCluster(seen.Store.Cluster) // A store that has not formed has none.
	totals := seen.Totals()
	return Status{
		Unconfirmed: seen.Unconfirmed, Problems: seen.Problems, Cluster: uint64(cluster), ClusterVersion: int(seen.Store.ClusterVersion),
		Members: report.List(seen.Store.Members, func(m report.Member) Member { return Member{string(m.Address), m.State, m.Name, m.Zone} }),
		Servers: report.List(seen.Servers, func(s report.Server) Server {
			return Server{string(s.Address), s.Zone, s.State(), s.Name, s.Primaries, s.Rate}
		}),
		Witnesses: convert.Strings[string](slices.Sorted(maps.Keys(seen.Store.Witnesses))),
		Groups:    totals.Groups, Tenants: totals.Tenants, Transfers: totals.Transfers, BalancerPaused: seen.BalancerPaused,
	}, nil
}

// Tenant describes a tenant, or fails with ErrNotFound. The error says when the tenant was deleted, if it was.
func (c *Client) Tenant(ctx context.Context, id tso.TenantID) (TenantDetail, error) {
	seen, err := c.outline(ctx, report.Focus{Tenant: ids.TenantID(id)})
	if err != nil {
		return TenantDetail{}, err
	}
	d, err := seen.Tenant(ids.TenantID(id))
	if err != nil && seen.Elsewhere != "" {
		return TenantDetail{}, fmt.Errorf("%w: %w", ErrNotFound, hedged.Refusal(seen.Elsewhere)) // It matches ErrMoved, if the tenant has left.
	}
	if err != nil {
		return TenantDetail{}, fmt.Errorf("%w: %v", ErrNotFound, err)
	}
	limit := seen.LimitOf(d.Tenant)
	return TenantDetail{Tenant{id, GroupID(d.Group.ID), string(d.Group.Primary)}, tso.Timestamp(d.Ceiling), Limit{limit.Requests, limit.Values}}, nil
}

// Group describes a group, or fails with ErrNotFound.
func (c *Client) Group(ctx context.Context, id GroupID) (Group, error) {
	seen, err := c.outline(ctx, report.Focus{Group: ids.GroupID(id)})
	if err != nil {
		return Group{}, err
	}
	d, err := seen.Group(ids.GroupID(id))
	if err != nil {
		return Group{}, fmt.Errorf("group %d: %w", id, ErrNotFound)
	}
	return groupOf(*d.Group), nil
}

// Groups returns every group, in order.
func (c *Client) Groups(ctx context.Context) ([]Group, error) {
	l, err := c.list(ctx, false)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	return report.List(l.Groups, groupOf), nil
}

// Tenants yields the tenants of one moment, in order, and stops after an error. It holds few of them in memory.
func (c *Client) Tenants(ctx context.Context) iter.Seq2[Tenant, error] {
	return func(yield func(Tenant, error) bool) {
		l, err := c.list(ctx, true)
		if err != nil {
			yield(Tenant{}, err)
			return
		}
		defer l.Close()
		for t, err := range l.Tenants() {
			if !yield(Tenant{tso.TenantID(t.ID), GroupID(t.Group), string(t.Primary)}, err) {
				return
			}
		}
	}
}

// Events returns the cluster's recent history, newest first.
func (c *Client) Events(ctx context.Context) ([]Event, error) {
	seen, err := ofLeader(ctx, c, func(store hedged.Client) (report.Activity, bool, error) {
		seen, err := store.Activity(ctx, report.Subject{})
		return seen, !seen.Unconfirmed, err
	})
	return report.List(seen.Events, func(e report.Event) Event { return Event{e.Number, e.Time, e.Kind, e.What, e.Result, e.Reason, e.By} }), err
}

func (c *Client) outline(ctx context.Context, focus report.Focus) (report.Status, error) {
	return callLeader(ctx, c, func(store hedged.Client) (report.Status, error) {
		store.LeaderOnly = true
		seen, err := store.Outline(ctx, focus)
		if err == nil && seen.Withholding { // A leader of release 0.4.0 answers all the same.
			err = fmt.Errorf("%w: %s", ErrNotServing, seen.WhyNotServing())
		}
		return seen, err
	})
}

// storeOutline is outline for a change that reads nothing of the tenants, and so may ask a store that does not serve them yet. It
// does without a leader's word if another member's has enough, since on slow disks a store can commit and confirm no status.
func (c *Client) storeOutline(ctx context.Context, enough func(report.Status) bool) (report.Status, error) {
	return ofLeader(ctx, c, func(store hedged.Client) (report.Status, bool, error) {
		seen, err := store.PatientOutline(ctx, report.Focus{})
		return seen, !seen.Unconfirmed || enough(seen), err
	})
}

func (c *Client) list(ctx context.Context, withTenants bool) (*listing.Listing, error) {
	return callLeader(ctx, c, func(store hedged.Client) (*listing.Listing, error) {
		store.LeaderOnly = true
		return store.ListKnown(ctx, report.Subject{}, withTenants)
	})
}

// ofLeader repeats a read until a leader has confirmed it. Any other member may lack a change that is complete.
func ofLeader[T any](ctx context.Context, c *Client, read func(hedged.Client) (_ T, confirmed bool, _ error)) (T, error) {
	return callLeader(ctx, c, func(store hedged.Client) (none T, _ error) {
		for {
			seen, confirmed, err := read(store)
			if err != nil || confirmed {
				return seen, err
			}
			if !dial.Sleep(ctx, leaderPause) {
				return none, fmt.Errorf("the store's leader did not answer: %w", ctx.Err())
			}
		}
	})
}

func groupOf(g report.Group) Group {
	return Group{GroupID(g.ID), string(g.Primary), convert.Strings[string](g.Standbys()), len(g.Tenants) + g.Unlisted, g.Pinned, g.Rate}
}

func transferOf(t report.Transfer) Transfer {
	return Transfer{t.Kind, GroupID(t.Source), GroupID(t.Target), convert.IDs[tso.TenantID](t.Tenants), string(t.Server)}
}
