package upgrades

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The list follows a datagram's replies. A client that could not parse it would repeat its requests, or fall back on streams.
func TestReleasedClientTakesRepliesThatNameOustedServers(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		_, asker := rig.BuildRelease(t, dir)
		for name, config := range map[string]cluster.Config{"plain": {}, "TLS": rig.Secure} {
			t.Run(name, func(t *testing.T) {
				r := rig.Start(t, rig.Shape{Config: config, Idle: true})
				victim := r.Primary(1)
				victim.Kill()
				r.ServesAll()
				if !config.Secure {
					want := wire.Ousted("").With(wire.ZoneTag(victim.Address))
					rig.Eventually(t, "values name the dead server", func() bool {
						reply := rig.Exchange(rig.Deadline(t, rig.Patience), r.Primary(1), wire.Request{Tenant: 1, Count: 1})
						return reply.Verdict == wire.Issued && reply.Ousted == want
					})
				}
				expectOneDatagramForEachCall(r, startAsker(r, asker), victim)
			})
		}
	})
}
