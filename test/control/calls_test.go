package control

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func equal[T any](t *testing.T, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v; want %+v", got, want)
	}
}

func fails(t *testing.T, err, want error, mention string) {
	t.Helper()
	if !errors.Is(err, want) || !strings.Contains(err.Error(), mention) {
		t.Errorf("got %v; want %q, with a mention of %q", err, want, mention)
	}
}

// The commands make their changes through the same package, so their tests cover the rest of its changes.
func TestAProgramTakesTenantsThroughTheirLives(t *testing.T) {
	const huge = 1<<63 + 1
	r := rig.Start(t, rig.Shape{Idle: true})
	c, ctx := newClient(r), rig.Deadline(t, 2*rig.Patience)

	made, err := c.CreateTenants(ctx, admin.CreateOptions{Group: 2}, huge, 100, 2, 100)
	r.Must(err)
	equal(t, made, admin.Creation{Created: []tso.TenantID{100, huge}, Existed: []tso.TenantID{2}, Compared: true})
	_, err = c.CreateTenants(ctx, admin.CreateOptions{MustBeNew: true}, 100, 101)
	fails(t, err, admin.ErrRefused, "100")
	_, err = c.Tenant(ctx, 101)
	fails(t, err, admin.ErrNotFound, "tenant 101")

	plan, err := c.DryRun(func(dry *admin.Client) error { return dry.MoveTenants(ctx, 3, huge) })
	r.Must(err)
	equal(t, plan, []admin.Transfer{{Kind: "move", Source: 2, Target: 3, Tenants: []tso.TenantID{huge}}})
	equal(t, assert.Must(c.Tenant(ctx, huge)).Group, 2)

	ahead, limit := tso.Timestamp(stamp.At(time.Now().Add(time.Hour))), admin.Limit{Requests: 1000, Values: 50000}
	r.Must(errors.Join(c.MoveTenants(ctx, 3, huge), c.AdvanceTenant(ctx, admin.AdvanceOptions{}, huge, ahead), c.LimitTenants(ctx, limit, huge)))
	last := assert.Must(r.Library.Next(ctx, huge))
	if seen := assert.Must(c.Tenant(ctx, huge)); seen.Group != 3 || seen.Limit != limit || seen.Ceiling < last || last <= ahead {
		t.Errorf("after %d, the tenant is %+v, and has got %d", ahead, seen, last)
	}

	split := assert.Must(c.SplitGroup(ctx, 3, huge))
	group := assert.Must(c.Group(ctx, split))
	if group.ID != 4 || group.Tenants != 1 || !group.Pinned || len(group.Standbys) != 2 {
		t.Errorf("the new group is %+v", group)
	}
	var listed []tso.TenantID
	for tenant, err := range c.Tenants(ctx) {
		r.Must(err)
		listed = append(listed, tenant.ID)
	}
	equal(t, listed[len(r.Tenants):], []tso.TenantID{100, huge})
	r.Must(c.MergeGroups(ctx, 1, split))
	_, err = c.Group(ctx, split)
	fails(t, err, admin.ErrNotFound, "group 4")
	groups := assert.Must(c.Groups(ctx))
	equal(t, []int{len(groups), groups[0].Tenants}, []int{3, rig.TenantsPerGroup + 1})

	gone := assert.Must(c.DeleteTenants(ctx, admin.DeleteOptions{}, huge, huge))
	if !slices.Equal(gone.Deleted, []tso.TenantID{huge}) || gone.Bound < last {
		t.Errorf("after %d, the deletion is %+v", last, gone)
	}
	gone, err = c.DeleteTenants(ctx, admin.DeleteOptions{}, 100, huge, 555)
	fails(t, err, admin.ErrRefused, "tenant 555")
	fails(t, err, admin.ErrNotFound, "tenant 555")
	equal(t, gone, admin.Deletion{Unknown: []tso.TenantID{555}})
	gone = assert.Must(c.DeleteTenants(ctx, admin.DeleteOptions{}, 100, huge))
	equal(t, [][]tso.TenantID{gone.Deleted, gone.DeletedBefore}, [][]tso.TenantID{{100}, {huge}})

	r.Must(c.PauseBalancer(ctx))
	status := assert.Must(c.Status(ctx))
	equal(t, []any{status.Groups, status.Tenants, len(status.Members), len(status.Servers), status.BalancerPaused}, []any{3, len(r.Tenants), 4, 3, true})
	if events := assert.Must(c.Events(ctx)); !slices.ContainsFunc(events, func(e admin.Event) bool { return strings.Contains(e.What, "balancer") }) {
		t.Errorf("the events are %+v", events)
	}
	equal(t, uint64(assert.Must(backup.Decode(assert.Must(c.Backup(ctx)))).Cluster), status.Cluster)

	fails(t, newClient(r, admin.WithCluster(status.Cluster+1)).ResumeBalancer(ctx), admin.ErrUnreachable, "cluster")
	c.Close()
	fails(t, c.ResumeBalancer(ctx), admin.ErrClosed, "")
}

func TestAChangeOfTooManyTenantsIsRefusedWithTheLimit(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	c, ctx := newClient(r), rig.Deadline(t, rig.Patience)
	var tenants []tso.TenantID
	for i := range tso.TenantID(200_000) {
		tenants = append(tenants, 1<<63+i)
	}
	_, err := c.CreateTenants(ctx, admin.CreateOptions{}, tenants...)
	fails(t, err, admin.ErrRefused, "100000 tenants")

	assert.Must(c.CreateTenants(ctx, admin.CreateOptions{}, 500))
	equal(t, assert.Must(c.DeleteTenants(ctx, admin.DeleteOptions{}, 500)).FirstDeleted, 0)
}

func TestAProgramHasOnlyItsCertificatesRights(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Idle: true})
	ctx, dir := rig.Deadline(t, 2*rig.Patience), assert.Must(r.Certify(trust.Identity{Role: trust.Viewer, Name: "dashboard"}))
	viewer := newClient(r, admin.WithCertificates(dir))
	equal(t, assert.Must(viewer.Tenant(ctx, 2)).Group, 2)
	fails(t, viewer.PauseBalancer(ctx), admin.ErrRefused, "")

	r.Must(newClient(r).RevokeCertificate(ctx, assert.Must(trust.ReadCertificates(rig.CertificateIn(dir)))[0].X509))
	rig.Eventually(t, "the viewer is rejected", func() bool {
		_, err := viewer.Status(ctx)
		return errors.Is(err, admin.ErrRejected)
	})
	_, err := admin.New(r.Store(), admin.WithCertificates(filepath.Join(dir, "absent")))
	fails(t, err, os.ErrNotExist, "absent")
}
