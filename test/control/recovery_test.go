package control

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestAProgramRestoresAClusterAndOverrulesItsWitnesses(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true})
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	ctx, file := rig.Deadline(t, 4*rig.Patience), filepath.Join(t.TempDir(), "tso.backup")
	ofOld, ofNext := newClient(old), newClient(next)
	old.Must(os.WriteFile(file, assert.Must(ofOld.Backup(ctx)), 0o600))
	target := tso.Timestamp(assert.Must(old.PushAhead(ctx, 1)))
	before := old.Get(1)

	options := admin.RestoreOptions{OldClusterStopped: true}
	_, err := ofNext.Restore(ctx, options, file)
	fails(t, err, admin.ErrRefused, "AdvancedTo")
	options.AdvancedTo = &admin.Advances{Tenants: map[tso.TenantID]tso.Timestamp{1: target}}
	if _, err := ofNext.Restore(ctx, options, file); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Fatalf("a restore beside the running cluster got %v", err)
	}

	rig.KillAll(old.Processes())
	assert.Must(ofNext.DryRun(func(dry *admin.Client) error {
		_, err := dry.Restore(ctx, options, file)
		return err
	}))
	equal(t, assert.Must(ofNext.Status(ctx)).Groups, 0)
	restored := assert.Must(ofNext.Restore(ctx, options, file))
	if restored.Tenants != len(old.Tenants) || restored.After.Tenants[1] <= target || restored.Unrecorded != nil {
		t.Errorf("after an advance to %d, the restoration is %+v", target, restored)
	}
	next.GetsAbove(before)

	// The old cluster is halted by its successor, which is then lost in turn.
	for _, p := range slices.Concat(old.Servers(), old.Members()) {
		old.Must(p.Start())
	}
	old.StatusSays("was restored in place of this one")
	var witnesses []string
	rig.Eventually(t, "every new member is a witness", func() bool {
		status, _ := ofOld.Status(ctx)
		witnesses = status.Witnesses
		return len(witnesses) >= len(next.Members())
	})
	rig.KillAll(next.Processes())
	equal(t, len(assert.Must(ofOld.Overrule(ctx, witnesses...))), 0)
	old.ServesAll()
}

func TestAProgramSeesWhoIsBusy(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	c, ctx := newClient(r), rig.Deadline(t, 2*rig.Patience)
	rig.Eventually(t, "it has two of each, and one tenant by itself", func() bool {
		all, one := assert.Must(c.Top(ctx, admin.TopOptions{Rows: 2})), assert.Must(c.Top(ctx, admin.TopOptions{Tenant: 2}))
		listed := len(all.Tenants) == 2 && len(all.Groups) == 2 && len(all.Servers) == 2 && all.Servers[1].Rate > 0
		return listed && len(one.Tenants) == 1 && one.Tenants[0].Tenant == 2 && one.Tenants[0].Group == 2 && one.Tenants[0].Rate > 0
	})
	_, err := c.Top(ctx, admin.TopOptions{Tenant: 2, Group: 1})
	fails(t, err, admin.ErrRefused, "only one")
}
