package upgrades

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// The tenant leaves at version 2, which keeps no record of that, and the command is answered at a version that demands one.
func TestDeleteThatSpansTheRaiseToTheFloorGivesItsBound(t *testing.T) {
	released, _ := rig.BuildRelease(t, firstRelease)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released}, Idle: true})
	const tenant, stranger = 1000, 1001
	r.Insist("tenant create %d --above %d", tenant, r.Get(1)+rig.Hour)
	last := r.Get(tenant)
	attemptDelete(r, tenant) // This answer is lost.
	r.RestartAllAs(rig.Binary)

	if answer := attemptDelete(r, tenant); answer.Bound < last || len(answer.Unknown) > 0 {
		t.Errorf("the tenant had %d, and its delete answers %v", last, answer)
	}
	if answer := attemptDelete(r, stranger); answer.Bound != 0 {
		t.Errorf("the delete of a tenant that the cluster never had answers %v", answer)
	}
}

// attemptDelete returns the leader's answer to a delete. All the attempts for one tenant are of the same command.
func attemptDelete(r *rig.Rig, tenant uint64) (answer *tsov1.ChangeResponse) {
	rig.Eventually(r.T, "a leader answers the delete", func() bool {
		leader, ctx := tsov1.NewAdminClient(r.DialGRPC(r.Leader())), rig.Deadline(r.T, rig.Patience)
		answer, _ = leader.Change(ctx, &tsov1.ChangeRequest{
			Id: tenant, BasedOn: assert.Must(leader.Position(ctx, &tsov1.PositionRequest{})).Position,
			Operation: &tsov1.ChangeRequest_DeleteTenants{DeleteTenants: &tsov1.DeleteTenants{Tenants: []uint64{tenant}}},
		})
		return answer != nil
	})
	return answer
}
