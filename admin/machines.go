package admin

import (
	"context"
	"crypto/x509"

	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// DrainServer hands over all of a server's primaries, and keeps new ones away, even if it restarts. Give its address
// as Status does.
func (c *Client) DrainServer(ctx context.Context, server string) error {
	op := &tsov1.DrainServer{Address: server}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_DrainServer{DrainServer: op}})
}

// UndrainServer lets a drained server be given primaries again.
func (c *Client) UndrainServer(ctx context.Context, server string) error {
	op := &tsov1.UndrainServer{Address: server}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_UndrainServer{UndrainServer: op}})
}

// RemoveServer forgets a server that has stopped.
func (c *Client) RemoveServer(ctx context.Context, server string) error {
	op := &tsov1.RemoveServer{Address: server}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_RemoveServer{RemoveServer: op}})
}

// MemberOptions are the flags of the commands that change the store's members. After any such change, destroy every
// earlier copy of a member's disk: a majority that started from those could run as a second store.
type MemberOptions struct {
	// Destroyed lists members that are down and whose disks you have destroyed, so that the change does not wait for them.
	Destroyed []string
}

// AddMembers makes running store processes members, each once it has caught up. Start each first, on an empty
// directory, with --peers naming the present members and itself. End with four or six.
func (c *Client) AddMembers(ctx context.Context, options MemberOptions, addresses ...string) error {
	return c.changeMembers(ctx, options, addresses, hedged.MemberChange.Addition)
}

// RemoveMembers takes members out of the store. Afterwards stop them, and destroy their disks. An address that is no
// member's is no error, so take the addresses from Status.
func (c *Client) RemoveMembers(ctx context.Context, options MemberOptions, addresses ...string) error {
	return c.changeMembers(ctx, options, addresses, hedged.MemberChange.Removal)
}

// ReplaceMember swaps a member, running or dead, for a newcomer that was started as for AddMembers. Afterwards stop the old
// one, and destroy its disk.
func (c *Client) ReplaceMember(ctx context.Context, options MemberOptions, old, newcomer string) error {
	return c.changeMembers(ctx, options, []string{old, newcomer}, func(change hedged.MemberChange) ([]*tsov1.ChangeRequest, error) {
		return change.Replacement(), nil
	})
}

func (c *Client) changeMembers(ctx context.Context, options MemberOptions, addresses []string, plan func(hedged.MemberChange) ([]*tsov1.ChangeRequest, error)) error {
	_, err := callLeader(ctx, c, func(store hedged.Client) (*tsov1.ChangeResponse, error) {
		change, before, err := store.PrepareMemberChange(ctx, addresses, options.Destroyed)
		if err != nil {
			return nil, err
		}
		c.sessions.learn(before.Store, !before.Unconfirmed)
		steps, err := plan(change)
		if err != nil {
			return nil, err
		}
		return store.ChangeInSteps(ctx, steps...)
	})
	return err
}

// ForgetReplaced stops a restored cluster's calls to the members of the one that it has replaced. Destroy their disks first.
func (c *Client) ForgetReplaced(ctx context.Context) error {
	op := &tsov1.ForgetReplaced{}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_ForgetReplaced{ForgetReplaced: op}})
}

// FinalizeUpgrade raises the cluster's version to the newest that all its processes can run. No older build can join
// afterwards, and nothing can undo it.
func (c *Client) FinalizeUpgrade(ctx context.Context) error {
	status, err := c.storeOutline(ctx, func(seen report.Status) bool { return seen.Store.ClusterVersion != 0 })
	if err == nil {
		_, err = call(c, func(store hedged.Client) (none struct{}, _ error) {
			return none, store.CheckNoUnwrapped(ctx, status.Store)
		})
	}
	if err != nil {
		return err
	}
	op := &tsov1.FinalizeUpgrade{}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_FinalizeUpgrade{FinalizeUpgrade: op}})
}

// RevokeCertificate makes every process refuse a certificate's key within 10 s. Nothing can undo it. Also append the
// certificate to each member's and server's revoked.crt, so that the revocation outlives lost disks.
func (c *Client) RevokeCertificate(ctx context.Context, certificate *x509.Certificate) error {
	op := &tsov1.RevokeCertificate{Der: certificate.Raw}
	return c.change(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_RevokeCertificate{RevokeCertificate: op}})
}

// Backup returns the contents of a file for `tso restore`.
func (c *Client) Backup(ctx context.Context) ([]byte, error) {
	return call(c, func(store hedged.Client) ([]byte, error) { return store.Backup(ctx) })
}
