package admin

import (
	"context"
	"errors"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// submitAbove is submit for a change that puts tenants above a value. It leaves a note, to which a restore on this machine is held.
func (c *Client) submitAbove(ctx context.Context, req *tsov1.ChangeRequest, tenants []tso.TenantID, to tso.Timestamp) (*tsov1.ChangeResponse, error) {
	if to == 0 || c.plan != nil {
		return c.submit(ctx, req)
	}
	store, withdraw, err := c.noteAdvance(ctx, tenants, to)
	if err != nil {
		return nil, err
	}
	cluster, err := ids.ParseCluster(store.Store.Cluster)
	if err != nil {
		return nil, err
	}
	done, err := callLeader(ctx, c, func(client hedged.Client) (*tsov1.ChangeResponse, error) {
		return client.Only(cluster).ChangeInSteps(ctx, req) // Another cluster's refusal would say nothing of an earlier try.
	})
	if errors.Is(err, ErrRefused) || errors.Is(err, ErrNotServing) && store.WhyNotServing() != "" {
		withdraw()
	}
	return done, err
}

// noteAdvance also returns the status of the cluster that the note names.
func (c *Client) noteAdvance(ctx context.Context, tenants []tso.TenantID, to tso.Timestamp) (_ report.Status, withdraw func(), _ error) {
	// A member that has groups knows its cluster's ancestors. An empty one does not even know the cluster.
	status, err := c.storeOutline(ctx, func(seen report.Status) bool { return seen.Whole != nil && seen.Whole.Groups > 0 })
	if err != nil {
		return status, nil, err
	}
	return status, restore.OwnNotes().NoteAdvance(status.Store, convert.IDs[ids.TenantID](tenants), stamp.Timestamp(to)), nil
}
