package upgrades

import (
	"sync"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Commands that come at once share an entry, and a released member stops at a field that it does not know.
func TestReleasedMembersReadTheEntriesOfManyCommandsAtOnce(t *testing.T) {
	released, _ := rig.BuildRelease(t, floorRelease)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released}, Idle: true})
	old := r.Members()[0]
	for _, p := range r.Members()[1:] {
		r.RestartAs(rig.Binary, p)
	}
	for r.Leader() == old {
		r.RestartAs(released, old)
	}
	c := assert.Must(admin.New(r.Store()))
	defer c.Close()
	ctx, above := rig.Deadline(t, rig.Patience), tso.Timestamp(r.Get(1)+rig.Hour)
	var working sync.WaitGroup
	for i := range 64 {
		working.Go(func() {
			tenant := tso.TenantID(1000 + i)
			if _, err := c.CreateTenants(ctx, admin.CreateOptions{Above: above * tso.Timestamp(i%2)}, tenant); err != nil {
				t.Error(err)
			}
			if _, err := c.DeleteTenants(ctx, admin.DeleteOptions{}, tenant); err != nil {
				t.Error(err)
			}
		})
	}
	working.Wait()
	r.RestartAs(released, old)
	r.HasVoters(4)
}
