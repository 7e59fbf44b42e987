package thieves

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestTwoLyingServersRevokeNoKeyInAnEmptyStore(t *testing.T) {
	if knownbug.Expect(t, `the store has revoked a key that no operator did`) {
		return
	}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: 4}, Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli, Sync: sim.Milli, Files: true,
	}), T: t}
	invented := []ids.RevokedKey{{Key: 7, Until: sim.Origin.Add(time.Hour).UnixMilli()}}
	s.Until("all have registered", func() bool { return len(s.Catalog().Servers) == len(s.Servers) })
	for _, liar := range s.Servers[:2] {
		liar.PowerOff()
		liar.AddFile(server.Memory{Cluster: 77, Mark: s.Catalog().Mark(), Membership: s.Catalog().Membership, RevokedKeys: invented})
		liar.Start()
	}
	s.Run(5 * time.Second)
	s.Expect(len(s.Catalog().RevokedKeys.Keys) == 0, "the store has revoked a key that no operator did")
}
