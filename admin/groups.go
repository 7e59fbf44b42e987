package admin

import (
	"context"

	"github.com/ledgerline/tso"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// GroupID names a group of tenants, from 1.
type GroupID uint64

// Init makes a new cluster's groups and tenants, each numbered from 1. Start the servers first.
func (c *Client) Init(ctx context.Context, groups, tenants uint64) error {
	op := &tsov1.Init{Groups: groups, Tenants: tenants}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_Init{Init: op}})
}

// MergeGroups moves all tenants of some groups into another, and removes those groups.
func (c *Client) MergeGroups(ctx context.Context, into GroupID, sources ...GroupID) error {
	op := &tsov1.MergeGroups{Sources: numbers(sources), Into: uint64(into)}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_MergeGroups{MergeGroups: op}})
}

// SplitGroup moves some of a group's tenants to a new group, and returns that. A dry run returns zero.
func (c *Client) SplitGroup(ctx context.Context, group GroupID, leaving ...tso.TenantID) (GroupID, error) {
	op := &tsov1.SplitGroup{Group: uint64(group), Tenants: numbers(leaving)}
	done, err := c.submit(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_SplitGroup{SplitGroup: op}})
	return GroupID(done.GetGroup()), err
}

// HandOverGroups makes a server the primary of groups. It joins each of them if it must.
func (c *Client) HandOverGroups(ctx context.Context, server string, groups ...GroupID) error {
	op := &tsov1.HandOverGroups{Groups: numbers(groups), To: server}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_HandOverGroups{HandOverGroups: op}})
}

// PinGroups keeps the balancer away from groups. Failovers and changes still affect them.
func (c *Client) PinGroups(ctx context.Context, groups ...GroupID) error {
	op := &tsov1.PinGroups{Groups: numbers(groups)}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_PinGroups{PinGroups: op}})
}

// UnpinGroups lets the balancer change groups again.
func (c *Client) UnpinGroups(ctx context.Context, groups ...GroupID) error {
	op := &tsov1.UnpinGroups{Groups: numbers(groups)}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_UnpinGroups{UnpinGroups: op}})
}

// PauseBalancer stops all automatic placement, the replacing of lost standbys included. Failovers go on.
func (c *Client) PauseBalancer(ctx context.Context) error {
	op := &tsov1.PauseBalancer{}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_PauseBalancer{PauseBalancer: op}})
}

// ResumeBalancer starts automatic placement again.
func (c *Client) ResumeBalancer(ctx context.Context) error {
	op := &tsov1.ResumeBalancer{}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_ResumeBalancer{ResumeBalancer: op}})
}

// Rebalance does now all that the balancer would do in time, even while it is paused.
func (c *Client) Rebalance(ctx context.Context) error {
	op := &tsov1.Rebalance{}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_Rebalance{Rebalance: op}})
}
