package admin

import (
	"context"
	"errors"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// submitAbove is submit for a change that puts tenants above a value. It leaves a note, to which a restore on this machine is held.
func (c *Client) submitAbove(ctx context.Context, req *tsov1.ChangeRequest, tenants []tso.TenantID, to tso.Timestamp) (*tsov1.ChangeResponse, error) {
	if to == 0 || c.plan != nil {
		return c.submit(ctx, req)
	}
	withdraw, err := c.noteAdvance(ctx, tenants, to)
	if err != nil {
		return nil, err
	}
	done, err := c.submit(ctx, req)
	if errors.Is(err, ErrRefused) || errors.Is(err, ErrNotServing) {
		withdraw()
	}
	return done, err
}

func (c *Client) noteAdvance(ctx context.Context, tenants []tso.TenantID, to tso.Timestamp) (withdraw func(), _ error) {
	status, err := c.storeOutline(ctx)
	if err != nil {
		return nil, err
	}
	return restore.OwnNotes().NoteAdvance(status.Store, convert.IDs[ids.TenantID](tenants), stamp.Timestamp(to)), nil
}
