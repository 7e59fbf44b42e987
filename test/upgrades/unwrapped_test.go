package upgrades

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/proto/pd/tsopb"
	"github.com/ledgerline/tso/test/rig"
)

// askUnwrapped asks as TiKV's client does with the wrapper of release 0.4.0, or with none.
func askUnwrapped(r *rig.Rig, p *cluster.Process) error {
	conn := r.DialGRPC(p)
	defer conn.Close()
	stream := assert.Must(tsopb.NewTSOClient(conn).Tso(rig.Deadline(r.T, rig.Patience)))
	_ = stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // If it fails, so does Recv.
	_, err := stream.Recv()
	return err
}

func TestUnwrappedPDClientsAreServedUntilTheUpgradeIsFinalizedAndHoldThatUp(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: olderBuild(t)}, Idle: true})
	agent := assert.Must(r.NewAgent())
	agent.Binary = rig.Binary
	r.Restart(agent)
	served := func(p *cluster.Process) {
		rig.Eventually(t, p.Name+" serves the client", func() bool { return askUnwrapped(r, p) == nil })
	}
	served(agent)
	r.Roll(rig.Binary, func() {})
	served(r.Servers()[0])

	operator := assert.Must(admin.New(r.Store()))
	defer operator.Close()
	for p, name := range map[*cluster.Process]string{agent: "the agent on 127.", r.Members()[0]: "TiKV's client at 127."} {
		rig.Eventually(t, "finalize names the caller of "+p.Name, func() bool {
			served(p)
			_, err := operator.DryRun(func(dry *admin.Client) error { return dry.FinalizeUpgrade(rig.Deadline(t, rig.Patience)) })
			return err != nil && strings.Contains(err.Error(), name)
		})
	}

	rig.Eventually(t, "finalize goes ahead once they are gone", func() bool {
		return operator.FinalizeUpgrade(rig.Deadline(t, rig.Patience)) == nil
	})
	for _, p := range []*cluster.Process{agent, r.Members()[0], r.Servers()[0]} {
		rig.Eventually(t, p.Name+" refuses the client", func() bool {
			err := askUnwrapped(r, p)
			return err != nil && strings.Contains(err.Error(), "safepd.Announce")
		})
	}
}
