package control

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Each of these is sent in parts, planned on a clone, applied outside the members' locks and prepared outside the servers'. So
// this is where the race detector sees all that beside a load.
func TestLargeCommandsTakeEffectWholeBesideALoad(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}})
	c, ctx := newClient(r), rig.Deadline(t, 8*rig.Patience)
	draw := func() []tso.TenantID {
		tenants := make([]tso.TenantID, 9000)
		for i := range tenants {
			tenants[i] = tso.TenantID(rand.Uint64() | 1<<63)
		}
		slices.Sort(tenants)
		return tenants
	}
	plain, advanced, ahead := draw(), draw(), tso.Timestamp(stamp.At(time.Now().Add(time.Hour)))
	equal(t, assert.Must(c.CreateTenants(ctx, admin.CreateOptions{MustBeNew: true}, plain...)).Created, plain)
	equal(t, assert.Must(c.CreateTenants(ctx, admin.CreateOptions{Above: ahead}, advanced...)).Created, advanced)
	var last tso.Timestamp
	for _, tenant := range []tso.TenantID{advanced[0], advanced[4500], advanced[8999]} {
		if last = assert.Must(r.Library.Next(ctx, tenant)); last <= ahead {
			t.Errorf("tenant %d was created above %d, and has got %d", tenant, ahead, last)
		}
	}

	refused := append(draw(), plain[0])
	_, err := c.CreateTenants(ctx, admin.CreateOptions{MustBeNew: true}, refused...)
	fails(t, err, admin.ErrRefused, "exists")
	_, err = c.Tenant(ctx, refused[0])
	fails(t, err, admin.ErrNotFound, "tenant")

	if bound := assert.Must(c.DeleteTenants(ctx, admin.DeleteOptions{MustExist: true}, advanced...)).Bound; bound < last {
		t.Errorf("the bound is %d, and a tenant has got %d", bound, last)
	}
	equal(t, assert.Must(c.CreateTenants(ctx, admin.CreateOptions{}, slices.Concat(plain, advanced)...)).Existed, plain)
}
