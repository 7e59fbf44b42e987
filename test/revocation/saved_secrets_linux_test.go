package revocation

import (
	"bytes"
	"os"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/test/rig"
)

func TestMemberSavesNewSecretsOnAFullVolume(t *testing.T) {
	rig.LongTest(t)
	if !faulty.OwnNetwork(t) {
		return
	}
	volumes := map[*cluster.Process]faulty.Volume{}
	config := cluster.Config{Secure: true, MemberFlags: []string{"--ticket-life", "2s"}, Prepare: func(p *cluster.Process) {
		if p.DataDir != "" {
			volumes[p] = faulty.NewVolume(t, p.DataDir)
		}
	}}
	member := rig.Start(t, rig.Shape{Config: config, Idle: true}).Members()[0]
	var last []byte
	changes := func() bool {
		before := last
		last, _ = os.ReadFile(secretsOf(member))
		return len(last) > 0 && !bytes.Equal(last, before)
	}
	rig.Eventually(t, "the member has saved its secrets", changes)
	volumes[member].Fill()
	for range 3 { // The first changes may be from before.
		rig.Eventually(t, "the member saves new secrets", changes)
	}
}
